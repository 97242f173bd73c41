package throng.client;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import throng.client.wire.FeedProtocol.View;
import throng.client.wire.OptOutProtocol;
import throng.model.Build;
import throng.model.Node;
import throng.net.loop.Loop;
import throng.net.rpc.Network;

/**
 * Keeps a feed's {@link ListCopies} up to date, so that no listed phone leaves the feed. The
 * proxies take no parcel that has such a phone, so a copy that is behind costs a second send, and
 * never an opt-out. A feed that has no room for a list stays behind for good. It goes on if the
 * proxies name a parcel's listed phones, and otherwise sends nothing.
 */
final class OptOutFollower {
  private static final Logger LOG = LoggerFactory.getLogger(OptOutFollower.class);
  private static final long WARN_MILLIS = 20_000;
  private static final long NEVER = Long.MAX_VALUE;

  private static final String UNFETCHED = "the cluster's opt-out list can't be fetched: ";
  private static final String NO_ROOM =
      UNFETCHED + "give this feed 1 GB of heap for each ten million phones";

  /** The feed's own lists. */
  final List<OptOutList> files = new CopyOnWriteArrayList<>();

  private final Loop loop;
  private final FeedIds ids;
  private final ListCopies copies;

  /** A JSON request's feed is handed the lists that its proxy has. */
  private final boolean fetches;

  private final CompletableFuture<Void> loaded = new CompletableFuture<>();
  private volatile String problem = "";

  /**
   * Whether the proxies name the listed phones of a parcel, so that its other rows are not lost.
   */
  private volatile boolean screened;

  private boolean heardOfList;
  private long behindSince = NEVER;

  OptOutFollower(FeedIds ids, boolean fetches, Loop loop, Network network) {
    this.ids = ids;
    this.fetches = fetches;
    this.loop = loop;
    copies = new ListCopies(loop, network, OptOutProtocol.PAGE, this::review);
  }

  /** Completes once the feed has the list, or has heard that there is none. */
  CompletableFuture<Void> loaded() {
    return loaded;
  }

  /** Why it is not {@link #loaded}; empty if no proxy has been heard. Any thread may ask. */
  String problem() {
    return copies.noRoom() ? NO_ROOM : problem;
  }

  /** Whether a proxy has ever told this feed of a list. */
  boolean heardOfList() {
    return heardOfList;
  }

  /**
   * Any thread may ask. Throws an {@link UncheckedIOException} while the feed must send nothing.
   */
  boolean excludes(long phone) {
    if (copies.noRoom() && !screened) {
      throw new UncheckedIOException(NO_ROOM, new IOException(NO_ROOM));
    }
    return PhoneSet.anyContains(copies.lists(), phone);
  }

  /** Whether any list in hand has a phone, the feed's own too. It neither waits nor throws. */
  boolean lists(long phone) {
    for (OptOutList file : files) {
      if (file.lastSound().filter(names -> names.excludes(phone)).isPresent()) {
        return true;
      }
    }
    return PhoneSet.anyContains(copies.lists(), phone);
  }

  void hear(Node proxy, View view) {
    if (view.ids() != null) {
      ids.follow(view.catalog(), view.ids());
    }
    if (view.version() >= Build.VERSION_8) {
      screened = true;
    }
    heardOfList |= view.optOuts() != OptOutProtocol.NO_LIST;
    if (fetches) {
      copies.hear(proxy, view.optOuts(), loop.elapsedMillis());
    }
  }

  /** Acts on what was heard. */
  void review() {
    copies.review();
    if (copies.isBehind()) {
      copies.fetch();
      problem =
          copies.failure().isEmpty()
              ? "the cluster's opt-out list has yet to arrive"
              : UNFETCHED + copies.failure();
      warnIfLasting("listed phones may be sent to the proxies, which refuse them");
      if (screened && !copies.awaitsAny()) {
        loaded.complete(null);
      }
    } else if (copies.isUnread()) {
      problem = "no proxy has read the cluster's opt-out list; 'throng status' says why";
      warnIfLasting("no report is taken");
    } else {
      loaded.complete(null);
      behindSince = NEVER;
    }
  }

  private void warnIfLasting(String effect) {
    behindSince = Math.min(behindSince, loop.runningMillis());
    if (loaded.isDone() && loop.runningMillis() - behindSince > WARN_MILLIS) {
      LOG.warn("{}, since {}", effect, problem());
      behindSince = NEVER;
    }
  }
}
