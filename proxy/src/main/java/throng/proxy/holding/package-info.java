/**
 * Keeps the reports from {@code intake} in memory, by epoch and shard, and keeps each shard's phone
 * table. When {@code sealing} asks, {@link Tallier} has {@code phones} scan both into a
 * <em>tally</em>: the exact number of phones in each cell. Start at {@link ReportHolder}.
 */
@NullMarked
package throng.proxy.holding;

import org.jspecify.annotations.NullMarked;
