/**
 * Decides whether each source of reports is complete in an epoch, and estimates what it lacks.
 * {@link Judgement} is a pure function of the ledger's last {@link SourceMemory} and the {@link
 * EpochFacts}, so any proxy comes to the same result. {@link CompletenessBuilder} turns that into
 * what storage is told. See {@code journal/named-sources.md}.
 */
@NullMarked
package throng.proxy.sources;

import org.jspecify.annotations.NullMarked;
