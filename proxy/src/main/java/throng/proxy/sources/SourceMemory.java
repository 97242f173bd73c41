package throng.proxy.sources;

import com.google.common.collect.Multimaps;
import com.google.common.primitives.ImmutableIntArray;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import throng.client.wire.Shedding;
import throng.model.Catalog;
import throng.model.Parameters;
import throng.model.Source;
import throng.model.SourceNames;
import throng.proxy.sources.SourceNoise.Counted;
import throng.proxy.wire.SourceCount;

/**
 * What the ledger remembers of the sources from one epoch to the next. Only the newest decision
 * keeps it.
 *
 * @param sources in order of their names
 * @param entering the names of those that enter the catalog with this decision, or whose
 *     certificate changes there
 * @param shed the recent epochs that shed more than any since, oldest first
 * @param shedMillis the reports that were shed in about the last carry, as time of the whole flow
 */
public record SourceMemory(
    List<SourceState> sources, List<String> entering, List<Shed> shed, double shedMillis) {
  public static final SourceMemory NONE = new SourceMemory(List.of(), List.of(), List.of(), 0);

  /** An epoch, and the share of phones that it took. */
  public record Shed(long epoch, int admitted) {}

  /** The least share that was admitted after some epoch. */
  public int leastAdmittedAfter(long epoch) {
    return shed.stream()
        .filter(each -> each.epoch > epoch)
        .mapToInt(Shed::admitted)
        .reduce(Shedding.ALL, Math::min);
  }

  /** What {@link #shed} is after one more epoch. It reaches as far back as any carry can. */
  List<Shed> shedThrough(EpochFacts facts, SourceNoise noise) {
    // Phones that were kept lack only the reports that were shed.
    boolean harmless =
        facts.gap() || (facts.keptShed() && !facts.matters(shedMillisThrough(facts, noise)));
    int admitted = harmless ? Shedding.ALL : facts.admitted();
    Stream<Shed> earlier =
        shed.stream()
            .filter(each -> each.admitted < admitted)
            .filter(each -> facts.millisSince(each.epoch) < Parameters.MAX_CARRY_MILLIS);
    return Stream.concat(earlier, Stream.of(new Shed(facts.epoch(), admitted)))
        .filter(each -> each.admitted < Shedding.ALL)
        .toList();
  }

  /** An epoch in which many new or idle phones report counts for as much more of the carry. */
  double shedMillisThrough(EpochFacts facts, SourceNoise noise) {
    double share = facts.gap() ? 0 : 1 - (double) facts.admitted() / Shedding.ALL;
    double vital = share == 0 ? 0 : vitalShare(facts, noise) * (double) facts.rules().carryMillis();
    return facts.faded(shedMillis) + share * Math.max(vital, (double) facts.epochMillis());
  }

  /** The greatest share of any source's phones that would be out without this epoch's reports. */
  private static double vitalShare(EpochFacts facts, SourceNoise noise) {
    return Multimaps.asMap(Multimaps.index(facts.counts(), SourceCount::source)).entrySet().stream()
        .map(each -> SourceCount.sum(each.getKey(), each.getValue()))
        .mapToDouble(
            count ->
                (double)
                        noise.shown(
                            Counted.NEWCOMERS, count.source(), count.newcomers() + count.seldom())
                    / (double) Math.max(1, count.phones()))
        .max()
        .orElse(0);
  }

  /** With one source's state replaced. */
  SourceMemory with(SourceState state) {
    return new SourceMemory(
        sources.stream().map(each -> each.name().equals(state.name()) ? state : each).toList(),
        entering,
        shed,
        shedMillis);
  }

  /** The numbers of the sources that have a part whose recording has not ended. */
  public Set<Integer> open() {
    return numbers(source -> source.parts().stream().anyMatch(part -> !part.ended()));
  }

  /** The numbers of those whose silent phones may be missing, and not switched off; rising. */
  public ImmutableIntArray failing() {
    return ImmutableIntArray.copyOf(numbers(SourceState::failing).stream().sorted().toList());
  }

  /** With the recordings of some sources at their end. */
  public SourceMemory ending(Set<Integer> numbers) {
    return new SourceMemory(
        sources.stream()
            .map(each -> numbers.contains(SourceNames.number(each.name())) ? each.ended() : each)
            .toList(),
        entering,
        shed,
        shedMillis);
  }

  /** The next version of a catalog, if some sources enter it; else the same. */
  public Catalog enterInto(Catalog catalog) {
    Catalog next = catalog;
    for (SourceState state : sources) {
      if (entering.contains(state.name())) {
        Source known = catalog.source(state.name()).orElse(Source.named(state.name(), null));
        next =
            next.withSource(
                new Source(
                    known.name(),
                    state.certificate(),
                    known.maxDelayMillis(),
                    known.minPhones(),
                    known.area()));
      }
    }
    return next.equals(catalog) ? catalog : next.withVersion(catalog.version() + 1);
  }

  /** Whether the next epoch should count each source's phones by tile. */
  public boolean wantsCensus(long epoch, long epochMillis) {
    long phones = sources.stream().mapToLong(SourceState::phones).sum();
    return sources.stream().anyMatch(each -> each.wantsCensus(epoch, epochMillis, phones));
  }

  private Set<Integer> numbers(Predicate<SourceState> test) {
    return sources.stream()
        .filter(test)
        .map(each -> SourceNames.number(each.name()))
        .collect(Collectors.toSet());
  }
}
