package throng.ledger.ratis;

import java.util.function.Predicate;
import throng.ledger.log.MemberConfiguration;

/**
 * The members with which an empty log begins. They are those of the settings, unless one of their
 * voters has since been revoked, and so could never answer. Then they are the newest catalog's.
 */
final class Founders {
  private final String self;
  private final MemberConfiguration inSettings;
  private final Predicate<String> revoked;
  private volatile MemberConfiguration inCatalog;

  Founders(String self, MemberConfiguration inSettings, Predicate<String> revoked) {
    this.self = self;
    this.inSettings = inSettings;
    this.revoked = revoked;
    this.inCatalog = inSettings;
  }

  /** Storage's catalog and an old log's come in any order. The older has more revoked voters. */
  synchronized void hearOf(MemberConfiguration members) {
    if (members.everyone().containsKey(self) && revokedIn(members) <= revokedIn(inCatalog)) {
      inCatalog = members;
    }
  }

  MemberConfiguration get() {
    return revokedIn(inSettings) > 0 ? inCatalog : inSettings;
  }

  private long revokedIn(MemberConfiguration members) {
    return members.voters().keySet().stream().filter(revoked).count();
  }
}
