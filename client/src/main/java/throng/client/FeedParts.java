package throng.client;

import com.google.common.base.Preconditions;
import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import throng.client.wire.Account.Reread;

/**
 * For a feed that reads a partitioned log, whose parts come and go. Its source is {@link
 * FeedSource#shared}, and one thread sends all its reports.
 */
public final class FeedParts {
  private final FeedSession session;

  FeedParts(FeedSession session) {
    this.session = session;
  }

  /** Says which parts the feed holds from now on, and how many there are. */
  public void hold(Set<Integer> parts, int count) {
    session.accumulator.changeParts(held -> held.assign(parts, count));
  }

  /**
   * Names the log, before the first {@link #hold}. A source may have several logs, and the parts of
   * each are then expected on their own.
   */
  public void nameLog(String name) {
    int log = Hashing.sha256().hashString(name, StandardCharsets.UTF_8).asInt() & Integer.MAX_VALUE;
    session.accumulator.changeParts(held -> held.nameLog(log));
  }

  /**
   * Says what the silence of a held part means, until the next such call.
   *
   * @param behind it may have records that can't be read yet
   * @param scattered its producers write to any part, so it is often idle while nobody is missing
   */
  public void describe(int part, boolean behind, boolean scattered) {
    session.accumulator.changeParts(held -> held.of(part).describe(behind, scattered));
  }

  /**
   * Says that a held part has had records, so that a cluster which has lost its ledger expects it.
   */
  public void noteUsed(int part) {
    session.accumulator.changeParts(held -> held.of(part).noteUsed());
  }

  /**
   * Says that so many records of a held part may have been lost before the feed could read them.
   */
  public void noteGap(int part, long records) {
    Preconditions.checkArgument(records >= 0, "the number of records is negative");
    session.accumulator.addGap(part, records);
  }

  /** Says which part the next reports and notes belong to. It must follow each {@link #hold}. */
  public void turnTo(int part) {
    session.accumulator.changeParts(held -> held.turnTo(part));
  }

  /**
   * 0 unless the proxies have lost the tables of this source's phones. Each loss has a greater
   * number. The reports of the last carry should then be sent again.
   */
  public long lostTables() {
    return session.proxies.lostTables;
  }

  /**
   * As {@link #turnTo}, for reports that are sent again. They say nothing of how the part's reports
   * come now.
   */
  public void turnToPastOf(int part) {
    session.accumulator.changeParts(held -> held.turnToPastOf(part));
  }

  /** Says what was sent again of a held part, once all of it has been counted; null for nothing. */
  public void noteReread(int part, @Nullable Reread whole) {
    session.accumulator.changeParts(held -> held.of(part).noteReread(whole));
  }

  /**
   * Says how many records a second the held parts get, and all parts. Until then, {@link
   * #isTooFast} takes the parts to be equally busy.
   */
  public void inflow(double held, double all) {
    session.room.inflow = new ProxyRoom.Inflow(held, all);
  }

  /**
   * Whether the feed is ahead of the pace at which its parts' share of the proxies' room lasts for
   * the open epoch. More rows may be shed, so a backlog should wait in the log.
   */
  public boolean isTooFast() {
    return session.accumulator.rowsOfFirstOpen() > session.room.rows();
  }

  /** The time of the oldest report that could still count; empty while no proxy answers. */
  public OptionalLong oldestUsefulMillis() {
    return session.oldestUseful;
  }
}
