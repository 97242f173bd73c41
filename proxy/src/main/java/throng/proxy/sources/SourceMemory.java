package throng.proxy.sources;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.primitives.ImmutableIntArray;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import throng.client.wire.Shedding;
import throng.model.Catalog;
import throng.model.Parameters;
import throng.model.Source;
import throng.model.SourceNames;
import throng.proxy.sources.Sender.Group;
import throng.proxy.sources.SourceNoise.Counted;
import throng.proxy.wire.Doubts;
import throng.proxy.wire.Doubts.Doubt;
import throng.proxy.wire.SenderCount;

/**
 * What the ledger remembers of the sources from one epoch to the next. Only the newest decision
 * keeps it.
 *
 * @param sources as {@link OldSources} reads them; none from cluster version 7
 * @param entering the names of those that enter the catalog with this decision, or whose
 *     certificate changes there
 * @param shed the recent epochs that shed more than any since, oldest first
 * @param shedMillis the reports that were shed in about the last carry, as time of the whole flow
 * @param states from cluster version 7, in order of their names
 * @param lapsing some {@linkplain throng.model.Grid#globalTile tiles} with too many lapsed phones
 * @param census null until cluster version 7
 * @param towns those that are awaited
 * @param retired the senders that are of no source, while the tables have phones of theirs
 */
public record SourceMemory(
    List<ObjectNode> sources,
    List<String> entering,
    List<Shed> shed,
    double shedMillis,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<SourceState> states,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Long> lapsing,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Census census,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<ShortTown> towns,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Integer> retired) {
  public static final SourceMemory NONE = awaiting(List.of());

  /**
   * By identity. Every guess at a scan's terms asks for them, and they take a look at each sender.
   */
  private static final LoadingCache<SourceMemory, Doubts> DOUBTS =
      CacheBuilder.newBuilder()
          .weakKeys()
          .maximumSize(4)
          .concurrencyLevel(1)
          .build(CacheLoader.from(SourceMemory::findDoubts));

  /** In place of the memory of a release that had no sources, and last counted so many phones. */
  public static SourceMemory after(long phones) {
    return awaiting(List.of(ShortTown.everywhere(phones)));
  }

  private static SourceMemory awaiting(List<ShortTown> towns) {
    return new SourceMemory(
        List.of(), List.of(), List.of(), 0, List.of(), List.of(), null, towns, List.of());
  }

  /** The towns that are awaited, with those that release 0.6.0 remembered. */
  List<ShortTown> townsIn(EpochFacts facts) {
    return Stream.concat(
            towns.stream(), sources.stream().flatMap(old -> OldSources.towns(old, facts)))
        .toList();
  }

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
  private double vitalShare(EpochFacts facts, SourceNoise noise) {
    Stream<SenderCount> bySource =
        states.stream()
            .map(
                each ->
                    SenderCount.sum(
                        each.number(),
                        Lists.transform(each.senders(), sender -> facts.countOf(sender.id()))));
    return Stream.concat(bySource, Stream.of(SenderCount.sum(0, facts.counts().senders())))
        .mapToDouble(
            count ->
                (double)
                        noise.shown(
                            Counted.NEWCOMERS, count.sender(), count.newcomers() + count.seldom())
                    / (double) Math.max(1, count.phones()))
        .max()
        .orElse(0);
  }

  /** What the next epoch's scan is told. */
  public Doubts doubts() {
    return DOUBTS.getUnchecked(this);
  }

  private Doubts findDoubts() {
    List<Doubt> doubts = new ArrayList<>();
    for (int source = 0; source < states.size(); source++) {
      for (Sender each : states.get(source).senders()) {
        if (isDoubted(each)) {
          int group = Grounds.number(source, each.group());
          doubts.add(new Doubt(each.id(), each.throughMillis(), group, each.group().locates()));
        }
      }
    }
    retired.forEach(each -> doubts.add(Doubt.retired(each)));
    return new Doubts(doubts);
  }

  static boolean isDoubted(Sender sender) {
    return sender.throughMillis() != Long.MAX_VALUE || sender.group() != Group.RUNNING;
  }

  /** The numbers of the sources that have a sender whose recording has not ended. */
  public Set<Integer> open() {
    return Stream.concat(
            sources.stream().filter(OldSources::isOpen).map(OldSources::name),
            states.stream()
                .filter(source -> source.senders().stream().anyMatch(each -> !each.closed()))
                .map(SourceState::name))
        .map(SourceNames::number)
        .collect(Collectors.toSet());
  }

  /** The numbers of those that have a fault; rising. */
  public ImmutableIntArray failing() {
    return ImmutableIntArray.copyOf(
        states.stream().filter(SourceState::faulty).mapToInt(SourceState::number).sorted());
  }

  /** With the recordings of some sources at their end. */
  public SourceMemory ending(Set<Integer> numbers) {
    return new SourceMemory(
        sources.stream()
            .map(
                each ->
                    numbers.contains(OldSources.state(each).number())
                        ? OldSources.ended(each)
                        : each)
            .toList(),
        entering,
        shed,
        shedMillis,
        states.stream().map(each -> numbers.contains(each.number()) ? each.ended() : each).toList(),
        lapsing,
        census,
        towns,
        retired);
  }

  /** The next version of a catalog, if some sources enter it; else the same. */
  public Catalog enterInto(Catalog catalog) {
    Catalog next = catalog;
    for (SourceState state :
        Iterables.concat(Lists.transform(sources, OldSources::state), states)) {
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
}
