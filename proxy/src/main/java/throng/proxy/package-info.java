/**
 * Trusted: turns feeds' reports into cloaked releases. A report passes through the packages {@code
 * intake}, {@code holding}, {@code phones}, {@code sealing}, {@code decisions} and {@code
 * publishing}, and {@code verdicts} tells its feed. Start at {@link ProxyService}, which wires them
 * up.
 */
@NullMarked
package throng.proxy;

import org.jspecify.annotations.NullMarked;
