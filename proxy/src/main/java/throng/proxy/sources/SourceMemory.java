package throng.proxy.sources;

import com.google.common.primitives.ImmutableIntArray;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import throng.model.Catalog;
import throng.model.Source;
import throng.model.SourceNames;

/**
 * What the ledger remembers of the sources from one epoch to the next. Only the newest decision
 * keeps it.
 *
 * @param sources in order of their names
 * @param entering the names of those that enter the catalog with this decision, or whose
 *     certificate changes there
 */
public record SourceMemory(List<SourceState> sources, List<String> entering) {
  public static final SourceMemory NONE = new SourceMemory(List.of(), List.of());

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
        entering);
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
    return sources.stream().anyMatch(each -> each.wantsCensus(epoch, epochMillis));
  }

  private Set<Integer> numbers(Predicate<SourceState> test) {
    return sources.stream()
        .filter(test)
        .map(each -> SourceNames.number(each.name()))
        .collect(Collectors.toSet());
  }
}
