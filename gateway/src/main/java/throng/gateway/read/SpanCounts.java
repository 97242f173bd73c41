package throng.gateway.read;

import java.util.List;
import java.util.function.Supplier;
import throng.index.area.Area;
import throng.index.counts.Counts;
import throng.protocol.EpochSummary;

/**
 * What storage holds in an area during some epochs of one span, all but the rest objects.
 *
 * @param area in the frame of those epochs, which have the same rules
 * @param present the summary of each epoch that is not a gap
 * @param counts getting them may be the work of making them, on any thread
 */
public record SpanCounts(Area area, List<EpochSummary> present, Supplier<Counts> counts) {}
