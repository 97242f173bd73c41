package throng.proxy.wire;

import com.google.common.collect.Iterables;
import com.google.common.math.LongMath;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import throng.client.wire.Account;
import throng.client.wire.FeedProtocol.Progress;
import throng.client.wire.Origin;
import throng.client.wire.Parcel;

/**
 * What one proxy has heard from feeds.
 *
 * @param runs what each last declared
 * @param refusals what each part declared for the decided epochs of the last carry
 * @param turnedAway the sources some of whose requests it has refused unread since the last
 *     decision
 */
public record SourceNews(List<Progress> runs, List<Refusals> refusals, List<Integer> turnedAway) {
  /**
   * Names a part of a source.
   *
   * @param id its log and index if it is named, and else its run's number
   */
  public record PartId(int source, boolean named, long id) {
    /** Each JSON request is a run. Those that name no part are one part together. */
    public static final long REQUESTS = -1;

    public static PartId of(Progress run, Account account) {
      Origin origin = run.origin();
      long unnamed = origin.request() ? REQUESTS : Integer.toUnsignedLong((int) run.feed());
      int source = Parcel.source(run.feed());
      return origin.parts() > 0
          ? of(source, origin, account.part())
          : new PartId(source, false, unnamed);
    }

    public static PartId of(int source, Origin origin, int index) {
      return new PartId(source, true, (long) origin.log() << Integer.SIZE | index);
    }
  }

  /**
   * A part's rows of some epochs.
   *
   * @param refused those that were refused or skipped
   * @param tiles where the refused ones were, if they said
   */
  public record Refusals(PartId part, long received, long refused, List<Account.Tile> tiles) {
    public static Refusals of(Progress run, Account account) {
      return new Refusals(
          PartId.of(run, account),
          account.received(),
          LongMath.saturatedAdd(account.refused(), account.skipped()),
          account.tiles());
    }

    public Refusals plus(Refusals other) {
      Map<List<Integer>, Account.Tile> sums = new LinkedHashMap<>();
      for (Account.Tile tile : Iterables.concat(tiles, other.tiles)) {
        sums.merge(List.of(tile.latitude(), tile.longitude()), tile, Refusals::plus);
      }
      return new Refusals(
          part,
          LongMath.saturatedAdd(received, other.received),
          LongMath.saturatedAdd(refused, other.refused),
          List.copyOf(sums.values()));
    }

    /** A backlog keeps nobody out once it has been worked off, so later epochs leave it out. */
    public Refusals withoutBacklog() {
      List<Account.Tile> left =
          tiles.stream()
              .filter(tile -> tile.refused() > 0)
              .map(tile -> new Account.Tile(tile.latitude(), tile.longitude(), tile.refused(), 0))
              .toList();
      return new Refusals(part, received, refused, left);
    }

    private static Account.Tile plus(Account.Tile one, Account.Tile other) {
      return new Account.Tile(
          one.latitude(),
          one.longitude(),
          LongMath.saturatedAdd(one.refused(), other.refused()),
          LongMath.saturatedAdd(one.backlog(), other.backlog()));
    }
  }
}
