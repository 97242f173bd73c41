/**
 * Asks a gateway as a partner does, for the command line and the benchmarks. Start at {@link
 * GatewayClient}.
 */
@NullMarked
package throng.cluster.partner;

import org.jspecify.annotations.NullMarked;
