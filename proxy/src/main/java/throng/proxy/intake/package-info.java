/**
 * Takes parcels of reports from feeds, and hands them to {@code holding}, here and on one other
 * proxy. Their positions are still exact. Start at {@link ReportIntake}.
 */
@NullMarked
package throng.proxy.intake;

import org.jspecify.annotations.NullMarked;
