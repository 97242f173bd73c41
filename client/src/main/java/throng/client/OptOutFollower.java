package throng.client;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import throng.client.wire.FeedProtocol.View;
import throng.client.wire.OptOutProtocol;
import throng.client.wire.OptOutProtocol.Page;
import throng.client.wire.OptOutProtocol.PageRequest;
import throng.model.Node;
import throng.net.loop.Loop;
import throng.net.rpc.Network;

/**
 * Keeps a feed's copy of the cluster's opt-out list, so that no listed phone leaves the feed. Each
 * proxy reads a file of its own, and a phone is left out if any of them lists it. The proxies take
 * no parcel that has such a phone, so a copy that is behind costs reports, and never an opt-out. A
 * feed that has no room for the list would stay behind for good, so it sends nothing.
 */
final class OptOutFollower {
  private static final Logger LOG = LoggerFactory.getLogger(OptOutFollower.class);

  private static final long CALL_MILLIS = 10_000;
  private static final long WARN_MILLIS = 20_000;
  private static final long NEVER = Long.MAX_VALUE;

  /** A proxy answers each second. One that has been silent for so long has no say. */
  private static final long SILENT_MILLIS = 5000;

  private static final String UNFETCHED = "the cluster's opt-out list can't be fetched: ";
  private static final String MORE_HEAP = "give this feed 1 GB of heap for each ten million phones";
  private static final String NO_ROOM = UNFETCHED + MORE_HEAP;

  private final Loop loop;
  private final Network network;
  private final FeedIds ids;

  /** A JSON request's feed is handed its proxy's own list. */
  private final boolean fetches;

  private final Map<String, Heard> heard = new HashMap<>();
  private final Map<Long, PhoneSet> byVersion = new HashMap<>();
  private final CompletableFuture<Void> loaded = new CompletableFuture<>();
  private volatile PhoneSet[] lists = new PhoneSet[0];
  private volatile String problem = "";
  private volatile boolean noRoom;
  private boolean fetching;
  private long behindSince = NEVER;

  private record Heard(Node proxy, long version, long atMillis) {
    boolean hasVersionOf(Heard other) {
      return version == other.version;
    }
  }

  OptOutFollower(FeedIds ids, boolean fetches, Loop loop, Network network) {
    this.ids = ids;
    this.fetches = fetches;
    this.loop = loop;
    this.network = network;
  }

  /** Completes once the feed has the list, or has heard that there is none. */
  CompletableFuture<Void> loaded() {
    return loaded;
  }

  /** Why it is not {@link #loaded}; empty if no proxy has been heard. Any thread may ask. */
  String problem() {
    return problem;
  }

  /** Any thread may ask. Throws an {@link UncheckedIOException} while the list has no room. */
  boolean excludes(long phone) {
    if (noRoom) {
      throw new UncheckedIOException(NO_ROOM, new IOException(NO_ROOM));
    }
    for (PhoneSet list : lists) {
      if (list.contains(phone)) {
        return true;
      }
    }
    return false;
  }

  void hear(Node proxy, View view) {
    if (view.ids() != null) {
      ids.follow(view.catalog(), view.ids());
    }
    long version = fetches ? view.optOuts() : OptOutProtocol.NO_LIST;
    heard.put(proxy.name(), new Heard(proxy, version, loop.runningMillis()));
  }

  /** Acts on what was heard. */
  void review() {
    if (heard.values().stream().anyMatch(each -> !isSilent(each))) {
      heard.values().removeIf(this::isSilent);
    }
    List<Heard> lacking =
        heard.values().stream()
            .filter(each -> OptOutProtocol.isList(each.version))
            .filter(each -> !byVersion.containsKey(each.version))
            .toList();
    if (!lacking.isEmpty()) {
      fetchOne(lacking.get(0));
      warnIfLasting("reports may be lost");
    } else if (heard.values().stream().anyMatch(each -> OptOutProtocol.isList(each.version))
        || !isGiven(OptOutProtocol.UNREAD)) {
      if (byVersion.keySet().removeIf(version -> !isGiven(version))) {
        lists = byVersion.values().toArray(PhoneSet[]::new);
      }
      loaded.complete(null);
      noRoom = false;
      behindSince = NEVER;
    } else {
      problem = "no proxy has read the cluster's opt-out list; 'throng status' says why";
      warnIfLasting("no report is taken");
    }
  }

  private void warnIfLasting(String effect) {
    behindSince = Math.min(behindSince, loop.runningMillis());
    if (loaded.isDone() && loop.runningMillis() - behindSince > WARN_MILLIS) {
      LOG.warn("{}, since {}", effect, problem);
      behindSince = NEVER;
    }
  }

  private boolean isSilent(Heard last) {
    return loop.runningMillis() - last.atMillis > SILENT_MILLIS;
  }

  private boolean isGiven(long version) {
    return heard.values().stream().anyMatch(each -> each.version == version);
  }

  private void fetchOne(Heard from) {
    if (!fetching) {
      fetching = true;
      problem = behindSince == NEVER ? "the cluster's opt-out list has yet to arrive" : problem;
      fetch(from, new ArrayList<>(), 0);
    }
  }

  private void fetch(Heard from, List<long[]> pages, int have) {
    loop.when(
        network.call(
            from.proxy, OptOutProtocol.PAGE, new PageRequest(from.version, have), CALL_MILLIS),
        page -> take(from, pages, have, page),
        failure -> giveUp(from, String.valueOf(failure.getMessage())));
  }

  private void take(Heard from, List<long[]> pages, int had, Page page) {
    pages.add(page.phones());
    int have = had + page.phones().length;
    if (page.total() > OptOutList.MAX_NAMES) {
      noRoom = true;
      giveUp(from, MORE_HEAP);
    } else if (have < page.total() && have > had) {
      fetch(from, pages, have);
    } else {
      loop.when(
          loop.offload(() -> new PhoneSet(pages)),
          phones -> {
            fetching = false;
            behindSince = NEVER;
            byVersion.put(from.version, phones);
            lists = byVersion.values().toArray(PhoneSet[]::new);
            review();
          },
          failure -> giveUp(from, String.valueOf(failure.getMessage())));
    }
  }

  /** The next view starts another try, from another proxy if one has that list. */
  private void giveUp(Heard from, String why) {
    fetching = false;
    problem = UNFETCHED + why;
    if (heard.values().stream().filter(from::hasVersionOf).count() > 1) {
      heard.remove(from.proxy.name());
    }
  }
}
