package throng.proxy.sources;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import throng.client.wire.FeedProtocol.Progress;
import throng.model.Catalog;
import throng.model.Source;
import throng.model.SourceNames;
import throng.proxy.wire.SourceCount;

/** Every source's standing in one epoch. It is a pure function of its arguments. */
public final class Judgement {
  private final EpochFacts facts;
  private final Patches patches;
  private final List<SourceMemory.Shed> shed;
  private final double shedMillis;
  private final List<Judged> judged = new ArrayList<>();
  private final List<String> entering = new ArrayList<>();

  /** A source, before and after. */
  record Judged(Subject subject, SourceState state) {}

  public Judgement(SourceMemory memory, EpochFacts facts, Patches patches) {
    this.facts = facts;
    this.patches = patches;
    shed = memory.shedThrough(facts, patches.noise());
    shedMillis = memory.shedMillisThrough(facts, patches.noise());
    Catalog catalog = facts.catalog();
    SortedMap<String, List<Progress>> runs = Declarations.runsBySource(facts);
    Map<String, SourceState> remembered = Maps.uniqueIndex(memory.sources(), SourceState::name);
    ListMultimap<Integer, SourceCount> counts =
        Multimaps.index(facts.counts(), SourceCount::source);
    SortedSet<String> names = new TreeSet<>(Sets.union(remembered.keySet(), runs.keySet()));
    catalog.sources().forEach(source -> names.add(source.name()));
    for (String name : names) {
      Declarations declared = new Declarations(facts, name, runs.getOrDefault(name, List.of()));
      Source limits = catalog.source(name).orElse(Source.named(name, null));
      int number = SourceNames.number(name);
      start(name, remembered.get(name), declared)
          .map(
              before ->
                  new Subject(
                      facts,
                      patches.noise(),
                      before,
                      limits,
                      declared,
                      SourceCount.sum(number, counts.get(number))))
          .ifPresent(this::judge);
    }
  }

  /** What the next epoch starts from. */
  public SourceMemory memory() {
    return new SourceMemory(
        judged.stream().map(Judged::state).toList(), List.copyOf(entering), shed, shedMillis);
  }

  EpochFacts facts() {
    return facts;
  }

  Patches patches() {
    return patches;
  }

  List<Judged> judged() {
    return judged;
  }

  /** The state that a source is judged from; nothing if there is no such source. */
  private Optional<SourceState> start(
      String name, @Nullable SourceState last, Declarations declared) {
    Optional<Source> listed = facts.catalog().source(name);
    boolean sends = !declared.withRows().isEmpty();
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

  private void judge(Subject subject) {
    Optional<Source> listed = facts.catalog().source(subject.before().name());
    boolean room = facts.catalog().sources().size() + entering.size() < Source.MAX_SOURCES;
    NextState next = new NextState(subject, new SourceJudge(subject));
    next.state(listed.isPresent(), room, patches)
        .ifPresent(
            state -> {
              judged.add(new Judged(subject, state));
              boolean same =
                  listed
                      .filter(each -> Objects.equals(each.certificate(), state.certificate()))
                      .isPresent();
              if (state.listed() && !same) {
                entering.add(state.name());
              }
            });
  }

  private boolean revoked(@Nullable String certificate) {
    return certificate != null && facts.catalog().revoked().contains(certificate);
  }
}
