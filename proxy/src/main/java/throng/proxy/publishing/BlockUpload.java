package throng.proxy.publishing;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import throng.model.Node;
import throng.model.Placement;
import throng.net.CallException;
import throng.net.loop.Loop;
import throng.protocol.PublishProtocol;
import throng.proxy.decisions.LedgerEntry.Release;
import throng.proxy.storage.StorageClient;

/**
 * One try at putting each of a release's blocks on three servers. It walks each block's ranking,
 * and adds the next server in line for any that fails or is slow. A server is slow only beside the
 * first to answer, since more copies are no cure when every disk is.
 */
final class BlockUpload {
  private static final long HEDGE_MILLIS = 300;

  /** The patience if no server answers. A small release may have gone to just those that hang. */
  private static final long ALONE_MILLIS = 1000;

  private enum State {
    SENT,
    SLOW,
    STORED,
    FAILED
  }

  @SuppressWarnings("ArrayRecordComponent")
  private record Target(byte[] block, List<Node> ranking, Map<Node, State> states) {
    long count(State state) {
      return states.values().stream().filter(state::equals).count();
    }
  }

  private final Loop loop;
  private final StorageClient storage;
  private final List<Target> targets = new ArrayList<>();
  private final CompletableFuture<Void> done = new CompletableFuture<>();
  private final long startedAt;

  /** How long each server is given, once the first has answered. */
  private final CompletableFuture<Long> patience = new CompletableFuture<>();

  private String lastFailure = "";

  private BlockUpload(Loop loop, StorageClient storage) {
    this.loop = loop;
    this.storage = storage;
    startedAt = loop.elapsedMillis();
  }

  /** Suspects come last in each ranking, and so do the servers that seem {@code lost}. */
  static CompletableFuture<Void> start(
      Loop loop,
      StorageClient storage,
      Placement placement,
      Release release,
      Predicate<Node> lost) {
    BlockUpload upload = new BlockUpload(loop, storage);
    long span = placement.span(release.decision().epoch());
    for (int partition : release.decision().manifest().blocks().keySet()) {
      List<Node> ranking = new ArrayList<>(placement.rank(partition, span));
      ranking.sort(Comparator.comparing(lost.or(storage::suspect)::test));
      upload.targets.add(
          new Target(release.blocks().get(upload.targets.size()), ranking, new HashMap<>()));
    }
    Loop.Timer alone = loop.schedule(ALONE_MILLIS, () -> upload.patience.complete(ALONE_MILLIS));
    upload.advance();
    return upload.done.whenComplete((done, failure) -> alone.cancel());
  }

  private void advance() {
    if (done.isDone()) {
      return;
    }
    Map<Node, List<Target>> shares = new LinkedHashMap<>();
    for (Target target : targets) {
      long missing = Placement.COPIES - target.count(State.STORED) - target.count(State.SENT);
      for (Node server : target.ranking) {
        if (missing > 0 && target.states.putIfAbsent(server, State.SENT) == null) {
          shares.computeIfAbsent(server, unused -> new ArrayList<>()).add(target);
          missing--;
        }
      }
      if (missing > target.count(State.SLOW)) {
        done.completeExceptionally(
            new CallException(
                CallException.Code.UNAVAILABLE,
                "fewer than three storage servers take blocks (" + lastFailure + ")"));
        return;
      }
    }
    shares.forEach(this::send);
    if (targets.stream().allMatch(target -> target.count(State.STORED) >= Placement.COPIES)) {
      done.complete(null);
    }
  }

  private void send(Node server, List<Target> sent) {
    long sentAt = loop.elapsedMillis();
    PublishProtocol.Blocks blocks =
        new PublishProtocol.Blocks(sent.stream().map(Target::block).toList());
    CompletableFuture<?> call = storage.call(server, PublishProtocol.BLOCKS, blocks);
    Runnable onSlow =
        () -> {
          storage.slow(server);
          mark(server, sent, State.SLOW);
        };
    loop.when(
        patience,
        millis -> loop.hedged(call, Math.max(0, sentAt + millis - loop.elapsedMillis()), onSlow),
        never -> {});
    loop.when(
        call,
        stored -> {
          patience.complete(Math.max(HEDGE_MILLIS, 2 * (loop.elapsedMillis() - startedAt)));
          mark(server, sent, State.STORED);
        },
        failure -> {
          lastFailure = server.name() + ": " + failure.getMessage();
          mark(server, sent, State.FAILED);
        });
  }

  private void mark(Node server, List<Target> sent, State state) {
    sent.forEach(target -> target.states.put(server, state));
    advance();
  }
}
