package throng.proxy.sources;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import throng.client.wire.Account;
import throng.client.wire.FeedProtocol.Progress;
import throng.model.Catalog;
import throng.model.Completeness;
import throng.model.Completeness.State;
import throng.model.Source;
import throng.model.SourceNames;
import throng.proxy.sources.Declarations.Declared;
import throng.proxy.wire.SenderCount;

/**
 * One epoch's word on its sources. It is a pure function of its arguments, and its work grows with
 * the map, so it is not for a node's loop.
 *
 * @param completeness what storage is told
 * @param memory what the next epoch starts from
 */
public record Judgement(Completeness completeness, SourceMemory memory) {
  public static Judgement of(SourceMemory memory, EpochFacts facts, Patches patches) {
    List<SourceMemory.Shed> shed = memory.shedThrough(facts, patches.noise());
    double shedMillis = memory.shedMillisThrough(facts, patches.noise());
    if (!facts.namesSenders()) {
      State state = facts.shed() ? State.UNKNOWN : State.FALLEN;
      return new Judgement(
          Completeness.unlisted(facts.admitted(), Completeness.WHOLE, state),
          new SourceMemory(
              memory.sources(),
              List.of(),
              shed,
              shedMillis,
              List.of(),
              List.of(),
              null,
              memory.towns(),
              List.of()));
    }
    Grounds grounds = new Grounds(memory, facts, patches);
    List<SourceJudge> judges = new Sources(memory, facts, patches).judge(grounds);
    Completeness completeness = Completeness.everywhere(State.UNKNOWN);
    List<Long> lapsing = memory.lapsing();
    Census census = memory.census();
    List<ShortTown> awaited = memory.townsIn(facts);
    if (!facts.gap()) {
      ShortTowns towns = new ShortTowns(memory, grounds, judges);
      Shortfall shortfall = new Shortfall(grounds, judges, towns, lapsing);
      census = towns.nextCensus();
      awaited = towns.awaited();
      completeness = shortfall.state();
      lapsing = shortfall.lapsing;
    }
    State overall = completeness.whole().state();
    boolean somewhere =
        Stream.of(completeness.districts(), completeness.squares(), completeness.tiles())
            .flatMap(List::stream)
            .anyMatch(
                each ->
                    each.loss() > Completeness.MOST_MISSING
                        || each.spread() > 0
                        || each.state() != overall);
    Catalog catalog = facts.catalog();
    List<SourceState> states = new ArrayList<>();
    List<String> entering = new ArrayList<>();
    for (SourceJudge judge : judges) {
      judge.explain(somewhere);
      Optional<Source> listed = catalog.source(judge.subject.before().name());
      boolean room = catalog.sources().size() + entering.size() < Source.MAX_SOURCES;
      judge
          .next(listed.isPresent(), room)
          .ifPresent(
              state -> {
                states.add(state);
                if (state.listed()
                    && listed
                        .filter(each -> Objects.equals(each.certificate(), state.certificate()))
                        .isEmpty()) {
                  entering.add(state.name());
                }
              });
    }
    return new Judgement(
        completeness,
        new SourceMemory(
            List.of(),
            entering,
            shed,
            shedMillis,
            states,
            lapsing,
            census,
            awaited,
            retired(memory, facts, states)));
  }

  /** A sender with new reports may only have yet to declare them. */
  private static List<Integer> retired(
      SourceMemory memory, EpochFacts facts, List<SourceState> states) {
    Set<Integer> known = new HashSet<>();
    states.forEach(source -> source.senders().forEach(each -> known.add(each.id())));
    Stream<Integer> silent =
        facts.counts().senders().stream()
            .filter(
                each -> each.reporting() == 0 && each.phones() + each.missing() + each.lapsed() > 0)
            .sorted(Comparator.comparingLong(each -> -each.lapsed()))
            .map(SenderCount::sender);
    return (facts.gap() ? memory.retired().stream() : silent)
        .filter(each -> !known.contains(each))
        .limit(SourceJudge.MAX_SENDERS)
        .toList();
  }

  /** Finds the sources that there are, and what each is judged from. */
  private static final class Sources {
    private final EpochFacts facts;
    private final Patches patches;
    private final Map<String, ObjectNode> old;
    private final Map<String, SourceState> remembered;
    private final SortedMap<String, List<Progress>> runs;
    private final long everybody;

    Sources(SourceMemory memory, EpochFacts facts, Patches patches) {
      this.facts = facts;
      this.patches = patches;
      old = Maps.uniqueIndex(memory.sources(), OldSources::name);
      remembered = new HashMap<>(Maps.transformValues(old, OldSources::state));
      memory.states().forEach(each -> remembered.put(each.name(), each));
      runs = Declarations.runsBySource(facts);
      everybody =
          facts.counts().senders().stream()
              .mapToLong(each -> each.phones() + each.missing() + each.marked())
              .sum();
    }

    List<SourceJudge> judge(Grounds grounds) {
      SortedSet<String> names = new TreeSet<>(Sets.union(remembered.keySet(), runs.keySet()));
      facts.catalog().sources().forEach(source -> names.add(source.name()));
      List<Subject> subjects =
          names.parallelStream().flatMap(name -> subject(name).stream()).toList();
      double nameless =
          subjects.stream()
              .mapToDouble(each -> (double) each.declared().all().sum(Account::nameless))
              .sum();
      double placed = Math.min(1, (double) facts.counts().placedNameless() / Math.max(1, nameless));
      return subjects.parallelStream()
          .map(each -> new SourceJudge(each, senders(each), grounds, placed))
          .toList();
    }

    private List<Sender> senders(Subject subject) {
      ObjectNode before = old.get(subject.before().name());
      if (before == null || !subject.before().listed() || facts.replay()) {
        return subject.before().senders();
      }
      long unnamed =
          subject.declared().all().all().stream()
              .map(Declared::run)
              .filter(run -> run.origin().parts() == 0)
              .map(run -> run.origin().sender(run.feed(), 0))
              .distinct()
              .count();
      return List.of(OldSources.sender(before, facts, unnamed));
    }

    private Optional<Subject> subject(String name) {
      Declarations declared = new Declarations(facts, runs.getOrDefault(name, List.of()));
      Source limits = facts.catalog().source(name).orElse(Source.named(name, null));
      return start(name, declared)
          .map(
              before -> {
                int number = SourceNames.number(name);
                Set<Integer> ids = new HashSet<>(declared.senders());
                ids.add(number);
                before.senders().forEach(each -> ids.add(each.id()));
                SenderCount count =
                    SenderCount.sum(number, ids.stream().map(facts::countOf).toList());
                return new Subject(
                    facts, patches.noise().copy(), before, limits, declared, count, everybody);
              });
    }

    /** The state that a source is judged from; nothing if there is no such source. */
    private Optional<SourceState> start(String name, Declarations declared) {
      SourceState last = remembered.get(name);
      Optional<Source> listed = facts.catalog().source(name);
      boolean sends = declared.all().arrivals().findAny().isPresent();
      if (last != null
          && (listed.isPresent() || !last.listed())
          && (sends || !revoked(last.certificate()))) {
        return Optional.of(last);
      }
      String certificate = listed.map(Source::certificate).orElse(null);
      // Recordings are run by hand, so none is waited for before it has begun.
      boolean awaited = listed.isPresent() && !facts.replay() && !revoked(certificate);
      return sends || awaited
          ? Optional.of(SourceState.unheard(name, certificate, listed.isPresent()))
          : Optional.empty();
    }

    private boolean revoked(@Nullable String certificate) {
      return certificate != null && facts.catalog().revoked().contains(certificate);
    }
  }
}
