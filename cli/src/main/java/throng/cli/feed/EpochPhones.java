package throng.cli.feed;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Collection;
import java.util.LongSummaryStatistics;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.function.LongPredicate;

/**
 * Which phones each epoch of a recording has. A large epoch keeps a sample, chosen by hash, so that
 * epochs can still be compared phone by phone. That tells shares of a crowd; {@link PhoneEpochs} is
 * for small numbers. A stretch {@code (after, last]} is open at its start.
 */
final class EpochPhones {
  private static final int MAX_SAMPLE = 2048;

  private static final class Sample {
    final LongSet phones = new LongOpenHashSet(1);

    /** Up to k of the phones that are in the service area. */
    final LongSet placed = new LongOpenHashSet(1);

    /** It holds one phone in two to this power. */
    int level;
  }

  private final int k;
  private final NavigableMap<Long, Sample> samples = new TreeMap<>();

  EpochPhones(int k) {
    this.k = k;
  }

  void add(Row row, long epoch) {
    Sample sample = samples.computeIfAbsent(epoch, unused -> new Sample());
    if (row.placed() && sample.placed.size() < k) {
      sample.placed.add(row.phone());
    }
    if (isSampled(row.phone(), sample.level)
        && sample.phones.add(row.phone())
        && sample.phones.size() > MAX_SAMPLE) {
      sample.level++;
      sample.phones.removeIf((long phone) -> !isSampled(phone, sample.level));
    }
  }

  /** The epochs that have rows. Removing one forgets its phones. */
  NavigableSet<Long> epochs() {
    return samples.navigableKeySet();
  }

  /** Whether a stretch has k phones in the service area. */
  boolean hasCrowd(long after, long last) {
    LongSet placed = new LongOpenHashSet();
    for (Sample sample : in(after, last)) {
      placed.addAll(sample.placed);
      if (placed.size() >= k) {
        return true;
      }
    }
    return false;
  }

  /** The finest level of sampling that all epochs of a stretch can give. */
  int level(long after, long last) {
    return in(after, last).stream().mapToInt(sample -> sample.level).max().orElse(0);
  }

  /** The phones of a stretch, sampled at its {@link #level} or a higher one. */
  LongSet phones(long after, long last, int level) {
    LongSet phones = new LongOpenHashSet();
    in(after, last).forEach(sample -> phones.addAll(sample.phones));
    phones.removeIf((long phone) -> !isSampled(phone, level));
    return phones;
  }

  /** Takes a phone and an epoch that it is in. */
  interface Visitor {
    void visit(long phone, long epoch);
  }

  /** Visits the sampled phones of a stretch, in time order. */
  void forEach(long after, long last, int level, Visitor visitor) {
    samples
        .subMap(after, false, last, true)
        .forEach(
            (epoch, sample) ->
                sample
                    .phones
                    .longStream()
                    .filter(phone -> isSampled(phone, level))
                    .forEach(phone -> visitor.visit(phone, epoch)));
  }

  /** Counts each of some sampled phones once for each epoch of a stretch that it is in. */
  long reports(long after, long last, int level, LongPredicate counts) {
    return in(after, last).stream()
        .flatMapToLong(sample -> sample.phones.longStream())
        .filter(phone -> isSampled(phone, level) && counts.test(phone))
        .count();
  }

  /**
   * As {@link #reports}, but a phone also counts between its reports, and for one such step more.
   */
  long presence(long after, long last, int level, LongPredicate counts) {
    Long2ObjectMap<LongSummaryStatistics> epochsOf = new Long2ObjectOpenHashMap<>();
    samples
        .subMap(after, false, last, true)
        .forEach(
            (epoch, sample) ->
                sample
                    .phones
                    .longStream()
                    .filter(phone -> isSampled(phone, level) && counts.test(phone))
                    .forEach(
                        phone ->
                            epochsOf
                                .computeIfAbsent(phone, any -> new LongSummaryStatistics())
                                .accept(epoch.longValue())));
    return epochsOf.values().stream().mapToLong(at -> Math.min(last - after, stay(at))).sum();
  }

  private static long stay(LongSummaryStatistics epochs) {
    long reports = epochs.getCount();
    return reports == 1 ? 1 : (epochs.getMax() - epochs.getMin()) * reports / (reports - 1);
  }

  private Collection<Sample> in(long after, long last) {
    return samples.subMap(after, false, last, true).values();
  }

  private static boolean isSampled(long phone, int level) {
    return Long.numberOfTrailingZeros(HashCommon.murmurHash3(phone)) >= level;
  }
}
