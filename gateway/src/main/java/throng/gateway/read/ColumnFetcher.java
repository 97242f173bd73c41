package throng.gateway.read;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import throng.index.history.PlaceColumn;
import throng.model.Place;
import throng.model.PlaceBlock;
import throng.net.CallException;
import throng.net.rpc.Network;
import throng.protocol.PlaceProtocol;
import throng.protocol.ReplicaReader;
import throng.protocol.Slice;
import throng.protocol.SliceResult;

/**
 * Asks storage for places' columns. A call costs far more than a column does. Use it on the loop.
 */
final class ColumnFetcher {
  private record Waiting(int place, CompletableFuture<List<SliceResult<PlaceColumn>>> columns) {}

  private record Asking(int history, List<Slice> slices) {}

  /** So many places, whose ids follow each other. */
  private record Neighbours(Asking asking, int first, int places) {}

  private final Cache<Asking, Integer> lastAsked =
      CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(8).build();

  /** Those that a batch is leaving, using and coming to. Each is at most one call's worth. */
  private final Cache<Neighbours, CompletableFuture<List<SliceResult<List<PlaceColumn>>>>>
      readAhead = CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(4).build();

  private final Network network;
  private final ManifestFollower follower;

  /** It has a queue for the slices of each shared fetch that is under way. */
  private final Map<List<Slice>, Deque<Waiting>> queues = new HashMap<>();

  ColumnFetcher(Network network, ManifestFollower follower) {
    this.network = network;
    this.follower = follower;
  }

  /** Columns that together cover the slices. */
  CompletableFuture<List<SliceResult<PlaceColumn>>> alone(
      int place, List<Slice> slices, ReplicaReader.Timeouts timeouts) {
    return gather(List.of(place), slices, timeouts).thenApply(all -> ofOne(all, 0));
  }

  /**
   * The same, for what may be one item of a batch. Places that are asked for in the order of their
   * ids are read ahead. Others wait while those slices are being fetched, and then go together.
   */
  CompletableFuture<List<SliceResult<PlaceColumn>>> shared(
      int place, List<Slice> slices, ReplicaReader.Timeouts timeouts) {
    int epochs = slices.stream().mapToInt(slice -> slice.epochs().length()).sum();
    // A power of two, so that neighbours are of one partition.
    int most =
        Integer.highestOneBit(
            Math.min(PlaceProtocol.MAX_PLACES, PlaceProtocol.MAX_EPOCHS / epochs));
    if (most <= 1) {
      return alone(place, slices, timeouts);
    }
    Asking asking = new Asking(follower.history(), slices);
    Integer last = lastAsked.asMap().put(asking, place);
    Neighbours near = new Neighbours(asking, (place - 1) / most * most + 1, most);
    CompletableFuture<List<SliceResult<List<PlaceColumn>>>> all = readAhead.getIfPresent(near);
    if (last != null && place == last + 1) {
      all = neighbours(near, timeouts);
      if (PlaceBlock.partitionOf(near.first + most) == PlaceBlock.partitionOf(place)) {
        neighbours(new Neighbours(asking, near.first + most, most), timeouts);
      }
    }
    return all == null
        ? queued(place, most, slices, timeouts)
        : all.thenApply(columns -> ofOne(columns, place - near.first));
  }

  private CompletableFuture<List<SliceResult<List<PlaceColumn>>>> neighbours(
      Neighbours near, ReplicaReader.Timeouts timeouts) {
    CompletableFuture<List<SliceResult<List<PlaceColumn>>>> known = readAhead.getIfPresent(near);
    if (known != null) {
      return known;
    }
    List<Integer> places =
        IntStream.range(near.first, Math.min(near.first + near.places, Place.MAX_ID + 1))
            .boxed()
            .toList();
    CompletableFuture<List<SliceResult<List<PlaceColumn>>>> read =
        gather(places, near.asking.slices, timeouts);
    readAhead.put(near, read);
    return read.whenComplete(
        (all, failure) -> {
          if (failure != null) {
            readAhead.invalidate(near);
          }
        });
  }

  private CompletableFuture<List<SliceResult<PlaceColumn>>> queued(
      int place, int most, List<Slice> slices, ReplicaReader.Timeouts timeouts) {
    boolean idle = !queues.containsKey(slices);
    Deque<Waiting> queue = queues.computeIfAbsent(slices, none -> new ArrayDeque<>());
    Waiting own = new Waiting(place, new CompletableFuture<>());
    queue.add(own);
    if (idle) {
      next(queue, most, slices, timeouts);
    }
    return own.columns;
  }

  private void next(
      Deque<Waiting> queue, int most, List<Slice> slices, ReplicaReader.Timeouts timeouts) {
    if (queue.isEmpty()) {
      queues.remove(slices);
      return;
    }
    List<Waiting> some =
        Stream.generate(queue::remove).limit(Math.min(most, queue.size())).toList();
    gather(some.stream().map(Waiting::place).toList(), slices, timeouts)
        .whenComplete(
            (all, failure) -> {
              next(queue, most, slices, timeouts);
              for (int i = 0; i < some.size(); i++) {
                if (failure == null) {
                  some.get(i).columns.complete(ofOne(all, i));
                } else {
                  some.get(i).columns.completeExceptionally(failure);
                }
              }
            });
  }

  private CompletableFuture<List<SliceResult<List<PlaceColumn>>>> gather(
      List<Integer> places, List<Slice> slices, ReplicaReader.Timeouts timeouts) {
    List<SliceResult<List<PlaceColumn>>> all = new ArrayList<>();
    return follower
        .replicas()
        .<List<PlaceColumn>>gather(
            slices,
            timeouts,
            (server, some) ->
                network.call(
                    server,
                    PlaceProtocol.COLUMNS,
                    follower.anchored(some, new PlaceProtocol.Question(places, some)),
                    timeouts.deadlineMillis()),
            held -> {
              if (held.value().size() != places.size()) {
                throw new CallException(CallException.Code.UNAVAILABLE, "storage left out a place");
              }
              all.add(held);
            })
        .thenApply(done -> all);
  }

  private static List<SliceResult<PlaceColumn>> ofOne(
      List<SliceResult<List<PlaceColumn>>> all, int index) {
    return all.stream()
        .map(held -> new SliceResult<>(held.slice(), held.value().get(index)))
        .toList();
  }
}
