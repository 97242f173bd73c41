/**
 * Trusted: the feed library. A report enters at {@link Feed}, is packed by {@link
 * ReportAccumulator} and goes to a proxy through {@link Sender}; {@link VerdictFetcher} learns what
 * became of it.
 */
@NullMarked
package throng.client;

import org.jspecify.annotations.NullMarked;
