package throng.cli.feed;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import throng.model.Epochs;

/**
 * Marks the phones of a recording that run out between two of their rows. The cluster would take
 * them to have switched off, but the recording shows that they have not: rows were lost, or had a
 * wrong clock. It hears of each row twice, as it is read and as it is sent, so the input's order
 * does not matter. See {@code journal/bug-feed-53-a-spell-of-wrong-clocks-reads-complete.md}.
 */
final class Silences {
  /** At about 220 bytes each, so many take a quarter of the heap. */
  static final long MAX_PHONES = Runtime.getRuntime().maxMemory() / 880;

  /** Takes a phone that is on at some time, and where it last was. */
  interface Marker {
    void mark(long phone, long timeMillis, double latitude, double longitude, double accuracy);
  }

  private final Epochs epochs;
  private final long maxPhones;

  /** A phone whose rows are no further apart is in every epoch. */
  private final long shortMillis;

  private final Marker marker;
  private final Long2ObjectMap<Phone> phones = new Long2ObjectOpenHashMap<>();

  /** By the epoch in which each may have run out. */
  private final NavigableMap<Long, List<Phone>> due = new TreeMap<>();

  /** One phone in two to this power is followed, and stands for the others. */
  private int thinning;

  /** Empty unless it is known. */
  private Span span = Span.EMPTY;

  private long forgottenAt = Epochs.NONE;
  private long silent;

  private static final class Phone {
    final long id;
    final Stays stays = new Stays();

    /** The time of the newest row that was sent. */
    long heard = Long.MIN_VALUE;

    /** Of that row; until there is one, of its first. NaN if it has left the service area. */
    double latitude;

    double longitude;
    double accuracy;

    /** The time of the last row that was read. */
    long read = Long.MIN_VALUE;

    /**
     * The time in its short steps from row to row, less the longest such for each long step. It is
     * summed in the order of reading, and again in that of time, which a shuffled file needs.
     */
    long steadyAsRead;

    long steadySoFar;

    boolean queued;
    boolean marked;

    Phone(Row row) {
      id = row.phone();
      moveTo(row);
    }

    void moveTo(Row row) {
      latitude = row.placed() ? row.latitude() : Double.NaN;
      longitude = row.longitude();
      accuracy = row.accuracy();
    }
  }

  Silences(Epochs epochs, long carryMillis, long maxPhones, Marker marker) {
    shortMillis = Math.max(carryMillis, epochs.lengthMillis());
    this.epochs = epochs;
    this.maxPhones = maxPhones;
    this.marker = marker;
  }

  /** Takes each row ahead of its sending: all of a file's, and a stream's as far as it has come. */
  void read(Row row) {
    if (!row.placed() || !Survey.isSampled(row.phone(), thinning)) {
      return;
    }
    Phone phone = phones.computeIfAbsent(row.phone(), id -> new Phone(row));
    Stays stays = phone.stays;
    phone.steadyAsRead += steadiness(phone.read, row.timeMillis());
    phone.read = row.timeMillis();
    if (span.isEmpty() || span.contains(epochs.at(row.timeMillis()))) {
      stays.add(row.timeMillis());
    } else {
      stays.addStray();
    }
    if (phones.size() > maxPhones) {
      thinning++;
      phones.keySet().removeIf((long id) -> !Survey.isSampled(id, thinning));
    }
  }

  /** Forgets what it has read, to be given a file again now that its span is known. */
  void startOver(Span known) {
    span = known;
    phones.clear();
  }

  /** Says that all of a file has been read again, before any of it is sent. */
  void allowForStrays() {
    for (Phone phone : phones.values()) {
      long first = phone.stays.allowForStrays();
      if (first != Long.MAX_VALUE) {
        queue(phone, epochs.at(first + epochs.lengthMillis() / 2));
      }
    }
  }

  void sent(Row row) {
    Phone phone = phones.get(row.phone());
    if (phone != null && row.timeMillis() > phone.heard) {
      phone.steadySoFar += steadiness(phone.heard, row.timeMillis());
      phone.heard = row.timeMillis();
      if (row.hasPosition()) {
        phone.moveTo(row);
      }
      if (!phone.queued) {
        queue(phone, epochs.at(phone.heard) + 1);
      }
    }
  }

  /** Marks the phones that an epoch lacks, once its rows have been sent. */
  void end(long epoch, long carryMillis) {
    long middle = epochs.referenceMillis(epoch);
    long stands = Math.max(carryMillis, epochs.lengthMillis() / 2);
    while (!due.isEmpty() && due.firstKey() <= epoch) {
      for (Phone phone : due.pollFirstEntry().getValue()) {
        phone.queued = false;
        if (phone.heard >= middle - stands) {
          queue(phone, Math.max(epoch + 1, epochs.at(phone.heard + stands)));
        } else if (isMissing(phone, middle, stands)) {
          mark(phone, middle);
          queue(phone, epoch + 1);
        }
      }
    }
    if (epoch - forgottenAt > Stays.OFF_MILLIS / epochs.lengthMillis()) {
      forgottenAt = epoch;
      phones.values().removeIf(phone -> phone.stays.forgetBefore(middle - Stays.OFF_MILLIS));
    }
  }

  /** About how many phones it has marked. */
  long silent() {
    return silent;
  }

  private long steadiness(long last, long time) {
    long step = last == Long.MIN_VALUE ? 0 : Math.abs(time - last);
    return step <= shortMillis ? step : -shortMillis;
  }

  /** A phone that is not steady and has too few rows just reports seldom, as the cluster finds. */
  private boolean isMissing(Phone phone, long time, long carryMillis) {
    boolean steady = phone.steadyAsRead > 0 || phone.steadySoFar > shortMillis;
    return !Double.isNaN(phone.latitude)
        && Survey.isSampled(phone.id, thinning)
        && (steady ? phone.stays.isOnAt(time) : phone.stays.shouldStandAt(time, carryMillis));
  }

  private void mark(Phone phone, long time) {
    silent += phone.marked ? 0 : 1L << thinning;
    phone.marked = true;
    for (long other = 0; other < 1L << thinning; other++) {
      long id = phone.id ^ HashCommon.murmurHash3(other);
      marker.mark(id, time, phone.latitude, phone.longitude, phone.accuracy);
    }
  }

  private void queue(Phone phone, long epoch) {
    phone.queued = true;
    due.computeIfAbsent(epoch, none -> new ArrayList<>()).add(phone);
  }
}
