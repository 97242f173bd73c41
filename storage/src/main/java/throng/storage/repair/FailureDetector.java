package throng.storage.repair;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import throng.model.Node;
import throng.model.Quorum;
import throng.model.Role;
import throng.net.loop.Loop;
import throng.net.node.NodeContext;
import throng.protocol.ReadProtocol;
import throng.protocol.RepairProtocol;
import throng.storage.store.LocalStore;

/**
 * Finds out which servers are gone, and spreads any manifest or catalog that a server missed, over
 * one connection a server. Each checks in with the first server before it in the catalog that
 * answers; one that finds none keeps the list of absent servers itself. No agreement is needed: a
 * wrong list can only cause a spare copy, or delay a wanted one.
 */
public final class FailureDetector {
  private static final long ROUND_MILLIS = 3000;

  /** While the first server answers. Any more often, and check-ins would be most of its work. */
  private static final long CHECK_IN_MILLIS = 3 * ROUND_MILLIS;

  /** Rounds, not time, so that a server that was paused does not find everybody absent. */
  private static final int ROUNDS_UNTIL_ABSENT = 7;

  private static final long CALL_MILLIS = 1000;
  private static final Logger LOG = LoggerFactory.getLogger(FailureDetector.class);

  private final NodeContext context;
  private final Loop loop;
  private final LocalStore store;
  private final ForkResolver forks;
  private final Runnable onChange;
  private final Map<String, Integer> silentRounds = new HashMap<>();
  private Set<String> absent = Set.of();
  private boolean fetching;

  public FailureDetector(
      NodeContext context, LocalStore store, ForkResolver forks, Runnable onChange) {
    this.context = context;
    this.loop = context.loop();
    this.store = store;
    this.forks = forks;
    this.onChange = onChange;
  }

  public void start() {
    checkInAfter(ROUND_MILLIS);
  }

  /** The servers that have long been silent, or unable to write. */
  public Set<String> absent() {
    return absent;
  }

  public RepairProtocol.Liveness answer(RepairProtocol.CheckIn call) {
    store
        .catalogs()
        .current()
        .node(call.server())
        .ifPresent(
            server -> {
              if (call.writable()) {
                silentRounds.remove(server.name());
              }
              fetchIfAhead(server, call.seen());
            });
    return new RepairProtocol.Liveness(List.copyOf(absent), forks.newsSince(call.seen()));
  }

  private void checkInAfter(long millis) {
    loop.schedule(millis, () -> checkIn(servers(), 0));
  }

  private void checkIn(List<Node> servers, int next) {
    String self = context.self().name();
    if (next == servers.size() || servers.get(next).name().equals(self)) {
      keepLiveness(servers);
      checkInAfter(ROUND_MILLIS);
      return;
    }
    RepairProtocol.CheckIn call = new RepairProtocol.CheckIn(self, store.seen(), isWritable());
    loop.when(
        context.network().call(servers.get(next), RepairProtocol.CHECK_IN, call, CALL_MILLIS),
        liveness -> {
          follow(servers, liveness);
          fetch(servers.get(next), call.seen(), CompletableFuture.completedFuture(liveness.news()));
          checkInAfter(next == 0 ? CHECK_IN_MILLIS : ROUND_MILLIS);
        },
        failure -> checkIn(servers, next + 1));
  }

  private void follow(List<Node> servers, RepairProtocol.Liveness liveness) {
    silentRounds.clear();
    liveness.absent().forEach(name -> silentRounds.put(name, ROUNDS_UNTIL_ABSENT));
    update(servers);
  }

  private void keepLiveness(List<Node> servers) {
    for (Node server : servers) {
      silentRounds.merge(
          server.name(), 1, (rounds, one) -> Math.min(ROUNDS_UNTIL_ABSENT, rounds + one));
    }
    if (isWritable()) {
      silentRounds.remove(context.self().name());
    }
    update(servers);
  }

  private void update(List<Node> servers) {
    Set<String> silent = new TreeSet<>();
    for (Node server : servers) {
      if (silentRounds.getOrDefault(server.name(), 0) >= ROUNDS_UNTIL_ABSENT) {
        silent.add(server.name());
      }
    }
    // Without a majority it is likelier that this server is cut off than that the others are dead.
    if (Quorum.blocked(silent.size(), servers.size())) {
      silent.clear();
    }
    if (!silent.equals(absent)) {
      LOG.info("absent storage servers: {}", silent);
      absent = silent;
      onChange.run();
    }
  }

  private void fetchIfAhead(Node server, ReadProtocol.Seen theirs) {
    ReadProtocol.Seen ours = store.seen();
    if (!fetching && (theirs.epoch() > ours.epoch() || theirs.catalog() > ours.catalog())) {
      fetch(server, ours, context.network().call(server, RepairProtocol.NEWS, ours, CALL_MILLIS));
    }
  }

  private void fetch(
      Node peer, ReadProtocol.Seen asked, CompletableFuture<ReadProtocol.News> news) {
    if (!fetching) {
      fetching = true;
      loop.when(
          news.thenCompose(answer -> forks.adopt(peer, asked, answer)),
          adopted -> fetching = false,
          failure -> fetching = false);
    }
  }

  private boolean isWritable() {
    return store.disk().problem().isEmpty();
  }

  private List<Node> servers() {
    return store.catalogs().current().nodes(Role.STORAGE);
  }
}
