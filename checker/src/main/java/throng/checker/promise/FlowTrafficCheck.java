package throng.checker.promise;

import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.TreeRangeMap;
import java.util.HashMap;
import java.util.Map;
import throng.model.Epochs;
import throng.model.Parameters;
import throng.model.flows.FlowBlock;
import throng.model.flows.FlowPeriod;

/** Checks each block of flows that storage receives, whether or not it keeps it: P5 and P6. */
final class FlowTrafficCheck {
  private static final long WAIT_MILLIS = 20 * 60_000;

  private final Parameters parameters;
  private final Findings findings;

  /** For each partition, the epoch that released each slot. */
  private final Map<Integer, RangeMap<Long, Long>> released = new HashMap<>();

  FlowTrafficCheck(Parameters parameters, Findings findings) {
    this.parameters = parameters;
    this.findings = findings;
  }

  /** Takes each different block once. */
  void onBlock(FlowBlock block) {
    findings.count("flow_blocks_received", 1);
    FlowPeriod period = block.period();
    Range<Long> slots = Range.closedOpen(period.fromSlot(), period.untilSlot());
    RangeMap<Long, Long> known =
        released.computeIfAbsent(block.partition(), unused -> TreeRangeMap.create());
    if (!known.subRangeMap(slots).asMapOfRanges().isEmpty()) {
      findings.add(Promise.P6, "storage received two releases of the flows of %s", period);
    }
    known.put(slots, block.epoch());
    if (parameters.epochs().startMillis(block.epoch())
        < period.untilSlot() * Epochs.SLOT_MILLIS + WAIT_MILLIS) {
      findings.add(Promise.P4, "the flows of %s were released before they had closed", period);
    }
    // A phone may be twice in a number.
    if (block.rows().stream().anyMatch(row -> row.stored() < 2 * parameters.k())) {
      findings.add(Promise.P5, "a number of the flows of %s does not prove k phones", period);
    }
  }
}
