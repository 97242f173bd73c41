/**
 * Turns a watch into alerts on the partner's side. Start with {@link throng.cli.alerts.Pager},
 * which hands them to a {@link throng.cli.alerts.Webhook}.
 */
@NullMarked
package throng.cli.alerts;

import org.jspecify.annotations.NullMarked;
