package throng.checker.evidence;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import throng.client.Verdict;
import throng.model.Epochs;
import throng.model.Source;

/** What one feed was given, and what came of it, by epoch. */
public final class Deliveries {
  /** A feed's idea of the time may differ from the checker's by this much. */
  public static final long CLOCK_DOUBT_MILLIS = 500;

  /** Arrivals are kept to this precision, so that a run of any size needs little memory. */
  private static final long SLOT_MILLIS = 20;

  private static final Counts NONE = new Counts();

  private final Epochs epochs;
  private final long maxDelayMillis;
  private final NavigableMap<Long, Counts> counts = new TreeMap<>();

  /** The times of the reports that arrived in each slot. */
  private final Map<Long, LongSummaryStatistics> slots = new HashMap<>();

  /** One epoch's reports. The numbers go by arrival, and the phones by the verdict's epoch. */
  public static final class Counts {
    public int received;

    /** Too late or too early to be sent. */
    public int refused;

    /** Those that may have been older on arrival than their source's {@code max-delay}. */
    public int old;

    /** Those that a fault kept out of every epoch, or may have. */
    public int lost;

    /** Those that a fault kept for a later epoch. */
    public int postponed;

    /** The phones that had a report taken. */
    public final BitSet reported = new BitSet();

    /** Those of them whose newest report this was. */
    public final BitSet won = new BitSet();

    /** The phones that said that they had no fix, by arrival. */
    public final BitSet noFix = new BitSet();

    /** The phones that reported from outside the service area. */
    public final BitSet outside = new BitSet();
  }

  /**
   * The time between two arrivals, and how far the newest report's time jumped with the second.
   *
   * @param toMillis {@link Long#MAX_VALUE} after the last arrival
   */
  public record Pause(long fromMillis, long toMillis, long jump) {}

  private Deliveries(Epochs epochs, long maxDelayMillis) {
    this.epochs = epochs;
    this.maxDelayMillis = maxDelayMillis;
  }

  /** Those of each feed that was given anything. */
  public static Map<FeedSpec, Deliveries> of(
      Reports reports, Epochs epochs, Function<String, Source> limits) {
    Map<FeedSpec, Deliveries> all = new HashMap<>();
    for (ReportSheet sheet : reports.sheets()) {
      Deliveries feed =
          all.computeIfAbsent(
              sheet.lane(),
              lane -> new Deliveries(epochs, limits.apply(lane.source()).maxDelayMillis()));
      for (int phone = sheet.lane().firstPhone(); phone < sheet.lane().endPhone(); phone++) {
        if (sheet.received(phone)) {
          feed.add(sheet, phone);
        }
      }
    }
    all.values().removeIf(feed -> feed.counts.isEmpty());
    return all;
  }

  private void add(ReportSheet sheet, int phone) {
    long sent = sheet.sentMillis(phone);
    long time = sheet.timeMillis(phone);
    slots
        .computeIfAbsent(sent / SLOT_MILLIS, slot -> new LongSummaryStatistics())
        .accept(Math.min(time, sent));
    Counts arrived = counts.computeIfAbsent(epochs.at(sent), epoch -> new Counts());
    arrived.received++;
    arrived.old += sent - time > maxDelayMillis - CLOCK_DOUBT_MILLIS ? 1 : 0;
    if (sheet.noFix(phone)) {
      arrived.noFix.set(phone);
      return;
    }
    Verdict verdict = sheet.verdict(phone);
    switch (verdict == null ? Verdict.UNKNOWN : verdict) {
      case LATE, FUTURE, INVALID -> arrived.refused++;
      case UNKNOWN, UNAVAILABLE, OVERLOADED -> arrived.lost++;
      case COUNTED, SPARSE, DUPLICATE, INACCURATE -> {
        arrived.postponed += sheet.epoch(phone) > epochs.at(Math.max(sent, time)) ? 1 : 0;
        Counts taken = counts.computeIfAbsent(sheet.epoch(phone), epoch -> new Counts());
        taken.reported.set(phone);
        if (verdict == Verdict.COUNTED || verdict == Verdict.SPARSE) {
          taken.won.set(phone);
        }
      }
      case OUTSIDE ->
          counts.computeIfAbsent(sheet.epoch(phone), epoch -> new Counts()).outside.set(phone);
      default -> {}
    }
  }

  public Counts in(long epoch) {
    return counts.getOrDefault(epoch, NONE);
  }

  /** The first epoch in which it had a report. */
  public long firstEpoch() {
    return counts.firstKey();
  }

  /** When its first report arrived, at the earliest. */
  public long firstMillis() {
    return Collections.min(slots.keySet()) * SLOT_MILLIS;
  }

  /** Every pause at whose end the newest report so far may be older than some time, in order. */
  public List<Pause> pausesOver(long millis) {
    List<Pause> pauses = new ArrayList<>();
    NavigableMap<Long, LongSummaryStatistics> inOrder = new TreeMap<>(slots);
    long from = inOrder.firstKey() * SLOT_MILLIS;
    long newest = inOrder.firstEntry().getValue().getMax();
    for (Map.Entry<Long, LongSummaryStatistics> slot : inOrder.entrySet()) {
      long to = (slot.getKey() + 1) * SLOT_MILLIS;
      LongSummaryStatistics times = slot.getValue();
      if (to - newest > millis) {
        pauses.add(new Pause(from, to, times.getMax() - newest));
      }
      from = to - SLOT_MILLIS;
      newest = Math.max(newest, times.getMax());
    }
    pauses.add(new Pause(from, Long.MAX_VALUE, 0));
    return pauses;
  }
}
