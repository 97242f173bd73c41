package throng.proxy.sources;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import throng.client.wire.Shedding;
import throng.model.Completeness;
import throng.model.Epochs;
import throng.model.Rules;
import throng.proxy.sources.Patches.Level;
import throng.proxy.sources.SourceNoise.Kind;

/**
 * Where a source's phones were in one epoch in which it was complete. They are held back before
 * they enter the ledger, and are as if none had been shed.
 *
 * @param rules those of the grid that the patches are numbered in
 * @param patches the largest first
 */
public record Shares(long epoch, Rules rules, List<Share> patches) {
  private static final int MAX_PATCHES = Completeness.MAX_SQUARES + Completeness.MAX_TILES;

  private static final double MOST_CHANGE = 0.05;

  /** A patch's phones: the source's own, and all other sources' together. */
  public record Share(Level level, int id, long own, long others) {}

  /** {@code all} are the exact sums over every source. */
  static Shares take(Subject subject, Patches patches, Map<Patches.Key, Double> all) {
    EpochFacts facts = subject.facts();
    Map<Patches.Key, Double> exact = patches.sum(subject.count().census());
    Map<Patches.Key, Double> own = patches.hold(Kind.PHONES, subject.number(), exact).shown();
    Map<Patches.Key, Double> beside = new HashMap<>();
    own.keySet()
        .forEach(key -> beside.put(key, all.getOrDefault(key, 0.0) - exact.getOrDefault(key, 0.0)));
    Map<Patches.Key, Double> others = patches.hold(Kind.OTHERS, subject.number(), beside).shown();
    double scale = (double) Shedding.ALL / Math.max(1, facts.admitted());
    // A patch that is cut off here is still in its parent's count.
    List<Share> largest =
        own.keySet().stream()
            .map(
                key ->
                    new Share(
                        key.level(),
                        key.id(),
                        Math.round(scale * own.getOrDefault(key, 0.0)),
                        Math.round(scale * others.getOrDefault(key, 0.0))))
            .sorted(
                Comparator.comparing(Share::level)
                    .thenComparingLong(Share::own)
                    .thenComparingInt(Share::id)
                    .reversed())
            .limit(MAX_PATCHES)
            .toList();
    return new Shares(facts.epoch(), facts.rules(), largest);
  }

  /** Whether they are of an earlier slot of five minutes, or of a source of another size. */
  boolean stale(long later, long epochMillis, long phones) {
    long then = patches.isEmpty() ? 0 : patches.get(0).own;
    return later * epochMillis / Epochs.SLOT_MILLIS > epoch * epochMillis / Epochs.SLOT_MILLIS
        || Math.abs(phones - then) > Math.max(NextState.MANY_PHONES, MOST_CHANGE * then);
  }

  /** One of each patch's numbers, on an epoch's grid. */
  Map<Patches.Key, Double> on(Patches now, EpochFacts facts, ToLongFunction<Share> number) {
    boolean same = rules.bounds().equals(facts.rules().bounds());
    Patches then = same ? now : new Patches(facts.parameters().grid(rules), now.noise());
    Map<Patches.Key, Double> counts = new HashMap<>();
    for (Share share : patches) {
      Patches.Key key = new Patches.Key(share.level, share.id);
      (same ? Map.of(key, 1.0) : now.moved(key, then))
          .forEach(
              (each, part) -> counts.merge(each, part * number.applyAsLong(share), Double::sum));
    }
    return counts;
  }
}
