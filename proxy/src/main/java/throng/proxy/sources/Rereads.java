package throng.proxy.sources;

import throng.client.wire.Account.Reread;
import throng.proxy.sources.Declarations.Accounts;
import throng.proxy.sources.EpochFacts.Tally;

/** Whether a log that was read again has given the tables back all of a sender's phones. */
final class Rereads {
  private Rereads() {}

  /** It must be of the last loss, reach back a carry, and be as whole as a backlog must be. */
  static boolean refilled(Subject source, Accounts accounts, Rhythm rhythm) {
    EpochFacts facts = source.facts();
    long loss = source.before().marks().lostTables();
    return loss != 0
        && facts.tally() == Tally.WHOLE
        && !facts.gap()
        && rhythm.known()
        && accounts.any(
            account -> {
              Reread reread = account.reread();
              return reread != null && reread.loss() == loss && isWhole(reread, facts, rhythm);
            });
  }

  private static boolean isWhole(Reread reread, EpochFacts facts, Rhythm rhythm) {
    long first = reread.times().first();
    long pause = facts.harmless(reread.pauseMillis()) ? 0 : reread.pauseMillis();
    return first <= facts.middleMillis() - facts.carryMillis()
        && new Backlog(first, reread.rows(), pause, 0).wasWhole(rhythm, reread.times().last());
  }
}
