/**
 * Keeps the reports from {@code intake} in memory, by epoch and shard, and tallies them when {@code
 * sealing} asks. Start at {@link ReportHolder}.
 */
@NullMarked
package throng.proxy.holding;

import org.jspecify.annotations.NullMarked;
