package throng.gateway.read;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import throng.index.history.PlaceRows;
import throng.index.places.PlaceHistory;
import throng.index.places.PlaceSample;
import throng.index.places.PresenceRun;
import throng.index.places.Stretch;
import throng.model.Epochs;
import throng.model.Place;

/**
 * The hours of one place that a question has read. Only a few are unpacked at a time, so a year
 * takes under 50 MB. One thread may use it at a time.
 */
public final class PlaceHours implements PlaceHistory {
  /** All that the visitors of a day need. */
  private static final int MAX_UNPACKED = 28;

  private record Unpacked(PlaceHour hour, long first, PlaceRows rows) {}

  private final Place place;
  private final Epochs epochs;
  private final int epochsPerSpan;
  private final NavigableMap<Long, PlaceHour> hours;
  private final Map<Long, Unpacked> unpacked;

  /** The span that was used last. Epochs are nearly always asked for in order. */
  private @Nullable Unpacked current;

  PlaceHours(Place place, Epochs epochs, int epochsPerSpan) {
    this(place, epochs, epochsPerSpan, new TreeMap<>(), new LinkedHashMap<>());
  }

  private PlaceHours(
      Place place,
      Epochs epochs,
      int epochsPerSpan,
      NavigableMap<Long, PlaceHour> hours,
      Map<Long, Unpacked> unpacked) {
    this.unpacked = unpacked;
    this.hours = hours;
    this.epochs = epochs;
    this.place = place;
    this.epochsPerSpan = epochsPerSpan;
  }

  /** The same hours. While that is in use, this must not be. */
  public PlaceHours forAnotherThread() {
    return with(hours);
  }

  /** The hours that it has so far. */
  public PlaceHours copy() {
    return with(new TreeMap<>(hours));
  }

  /** If all fit, each is unpacked only once for all threads. */
  private PlaceHours with(NavigableMap<Long, PlaceHour> same) {
    return new PlaceHours(
        place,
        epochs,
        epochsPerSpan,
        same,
        same.size() < MAX_UNPACKED ? unpacked : new LinkedHashMap<>());
  }

  public Place place() {
    return place;
  }

  @Override
  public long firstEpoch() {
    return place.fromSlot() * epochs.perSlot();
  }

  /** An epoch's sample, if the place was counted in it. */
  public @Nullable PlaceSample at(long epoch) {
    Unpacked own = unpacked(epoch);
    return own != null && own.rows.has(epoch) ? sample(own, epoch) : null;
  }

  /** Whether it has that sample. */
  public boolean has(long epoch) {
    Unpacked own = unpacked(epoch);
    return own != null && own.rows.has(epoch);
  }

  /**
   * The phones present from a sample on, while its conditions last. There must be a sample for each
   * epoch up to {@code before}, all in one span.
   */
  public PresenceRun presence(PlaceSample from, long before) {
    Unpacked own = requireNonNull(unpacked(from.epoch()));
    long end = from.noted() ? own.hour.nextChange(from.epoch()) : from.epoch() + 1;
    // With no notes, a sample goes by the epochs before it too.
    while (end < before && !from.noted() && isLike(from, sample(own, end))) {
      end++;
    }
    return own.rows.presence(from, Math.min(end, before));
  }

  @Override
  public int[] presentFrom(PlaceSample first, long before) {
    Unpacked own = requireNonNull(unpacked(first.epoch()));
    return own.rows.present(first.epoch(), Math.min(before, own.hour.nextChange(first.epoch())));
  }

  private static boolean isLike(PlaceSample one, PlaceSample other) {
    return other.hasConditionsOf(one) && other.settled() == one.settled();
  }

  @Override
  public @Nullable Stretch between(PlaceSample after, PlaceSample before) {
    PlaceSample next = at(after.epoch() + 1);
    if (next == null || next.epoch() == before.epoch() || !next.hasConditionsOf(after)) {
      return null;
    }
    Unpacked own = requireNonNull(unpacked(next.epoch()));
    return own.hour.isSteady(next, before.epoch())
        ? own.rows.between(next.epoch(), before.epoch(), epoch -> sample(own, epoch))
        : null;
  }

  @Override
  public @Nullable PlaceSample first(long from, long to) {
    if (from < to && has(from)) {
      return at(from);
    }
    for (Long span = hours.ceilingKey(span(from));
        span != null && span * epochsPerSpan < to;
        span = hours.higherKey(span)) {
      for (long epoch = start(span, from); epoch < end(span, to); epoch++) {
        PlaceSample sample = at(epoch);
        if (sample != null) {
          return sample;
        }
      }
    }
    return null;
  }

  @Override
  public @Nullable PlaceSample last(long from, long to) {
    if (from < to && has(to - 1)) {
      return at(to - 1);
    }
    for (Long span = hours.floorKey(span(to - 1));
        span != null && span >= span(from);
        span = hours.lowerKey(span)) {
      for (long epoch = end(span, to) - 1; epoch >= start(span, from); epoch--) {
        PlaceSample sample = at(epoch);
        if (sample != null) {
          return sample;
        }
      }
    }
    return null;
  }

  /** Takes an hour, unless more of it is here already. */
  void add(PlaceHour hour) {
    long span = hour.slice().span();
    hours.merge(
        span, hour, (a, b) -> a.slice().epochs().length() < b.slice().epochs().length() ? b : a);
    synchronized (unpacked) {
      unpacked.remove(span);
    }
    current = null;
  }

  private PlaceSample sample(Unpacked own, long epoch) {
    return own.hour.sample(
        place, epochs, own.first, epoch, own.rows.since(epoch), own.rows.entry(epoch));
  }

  private @Nullable Unpacked unpacked(long epoch) {
    if (current == null || epoch < current.first || epoch >= current.first + epochsPerSpan) {
      current = unpack(span(epoch));
    }
    return current;
  }

  private @Nullable Unpacked unpack(long span) {
    synchronized (unpacked) {
      Unpacked known = unpacked.get(span);
      PlaceHour hour = known == null ? hours.get(span) : null;
      if (hour != null) {
        if (unpacked.size() == MAX_UNPACKED) {
          unpacked.remove(unpacked.keySet().iterator().next());
        }
        known =
            new Unpacked(hour, span * epochsPerSpan, hour.unpack(place.id(), span * epochsPerSpan));
        unpacked.put(span, known);
      }
      return known;
    }
  }

  private long span(long epoch) {
    return Math.floorDiv(epoch, epochsPerSpan);
  }

  private long start(long span, long from) {
    return Math.max(from, span * epochsPerSpan);
  }

  private long end(long span, long to) {
    return Math.min(to, (span + 1) * epochsPerSpan);
  }
}
