package throng.proxy.sources;

import java.util.List;
import java.util.stream.Stream;
import throng.model.Catalog;
import throng.model.Source;
import throng.model.SourceRule;
import throng.model.SourceStatus;
import throng.model.SourceStatus.Failure;

/** Tells feeds and the operator how the sources stood in the newest decided epoch. */
public final class SourceStatuses {
  private SourceStatuses() {}

  /** Leaves out those that have been retired since. */
  public static List<SourceStatus> of(SourceMemory memory, long epoch, Catalog catalog) {
    return memory.states().stream()
        .filter(state -> !state.listed() || catalog.source(state.name()).isPresent())
        .map(
            state ->
                new SourceStatus(
                    state.name(),
                    epoch,
                    state.complete(),
                    state.phones(),
                    Math.max(state.marks().parts(), (int) running(state).count()),
                    catalog
                        .source(state.name())
                        .map(Source::maxDelayMillis)
                        .orElse(Source.DEFAULT_MAX_DELAY_MILLIS),
                    state.fails(SourceRule.CARRY_TOO_SHORT)
                        ? state.absences().neededCarryMillis()
                        : 0,
                    state.failures(),
                    (int)
                        running(state).filter(each -> each.name().part() == Failure.WHOLE).count()))
        .toList();
  }

  private static Stream<Sender> running(SourceState state) {
    return state.senders().stream().filter(each -> !each.closed() && each.handover() == null);
  }
}
