/**
 * Takes reports from feeds, drops their exact positions, and hands them to {@code holding}, here
 * and on one other proxy. Start at {@link ReportIntake}.
 */
@NullMarked
package throng.proxy.intake;

import org.jspecify.annotations.NullMarked;
