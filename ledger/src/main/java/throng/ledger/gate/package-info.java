/**
 * Decides, from the other members' answers, when one whose disk may be old can join Raft. No I/O:
 * {@code ratis} asks and enforces. Start at {@link StartGate}.
 */
@NullMarked
package throng.ledger.gate;

import org.jspecify.annotations.NullMarked;
