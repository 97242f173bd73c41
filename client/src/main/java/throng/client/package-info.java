/**
 * Trusted: the feed library. A report enters at {@link Feed}, is packed into a parcel by {@link
 * ReportAccumulator} and goes through {@link Sender} to a proxy's {@code ReportIntake}; {@link
 * VerdictFetcher} learns what became of it.
 */
@NullMarked
package throng.client;

import org.jspecify.annotations.NullMarked;
