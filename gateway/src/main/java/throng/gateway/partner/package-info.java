/**
 * Who is asking: keys, limits, fair shares and the audit log. Start at {@link Partners}; a route
 * sees only the {@link Caller}.
 */
@NullMarked
package throng.gateway.partner;

import org.jspecify.annotations.NullMarked;
