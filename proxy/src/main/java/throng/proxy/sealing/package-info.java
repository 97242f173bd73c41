/**
 * Turns closed epochs into releases. {@link Sealer} says when, on the ledger's leader or a
 * stand-in. {@code Sealing} freezes the holders and chooses the epoch, and {@code TallyRace} has it
 * tallied, and cloaked by each {@link Cloaker}, while {@code Standbys} gives each table its second
 * holder. {@code Proposer} takes the release to the ledger. See {@code journal/racing.md}.
 */
@NullMarked
package throng.proxy.sealing;

import org.jspecify.annotations.NullMarked;
