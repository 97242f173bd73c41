/**
 * Untrusted: the HTTP API that partners call. {@link RequestPipeline} admits a request through
 * {@code partner}, {@link CountRoute} parses it with {@code question}, and {@link CountExecutor}
 * gets its sums from {@code read} and hands them to {@code answer}. {@code service} wires them up.
 */
@NullMarked
package throng.gateway;

import org.jspecify.annotations.NullMarked;
