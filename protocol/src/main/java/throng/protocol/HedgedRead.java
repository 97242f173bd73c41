package throng.protocol;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import throng.model.Node;
import throng.model.Placement;
import throng.net.CallException;
import throng.net.loop.Loop;

/**
 * One {@link ReplicaReader#gather}. Each server has one call under way at a time, so a long
 * question can't flood it. Hedged answers may overlap and a sum can't be split, so an answer is
 * used only if all that it covers is still missing; otherwise its server is asked again for what
 * is.
 */
final class HedgedRead<R> {
  /** One slice, on its way down its ranking. */
  private static final class Search {
    Slice missing;
    final List<Node> order;
    int tried;

    /** The lanes where it is queued or under way. */
    int open;

    /** Those of them that are not overdue. */
    int hopeful;

    Search(Slice missing, List<Node> order) {
      this.missing = missing;
      this.order = order;
    }
  }

  /** The work for one server. */
  private static final class Lane {
    final Deque<Search> queued = new ArrayDeque<>();
    List<Search> asked = List.of();
    boolean overdue;
    boolean failed;
  }

  private final Loop loop;
  private final ReplicaReader replicas;
  private final ReplicaReader.Timeouts timeouts;
  private final ReplicaReader.Source<R> source;
  private final Consumer<SliceResult<R>> sink;
  private final Map<Node, Lane> lanes = new LinkedHashMap<>();
  private final CompletableFuture<Void> result = new CompletableFuture<>();
  private final List<Search> named = new ArrayList<>();
  private int unfinished;
  private int lost;
  private String cause = "";

  HedgedRead(
      Loop loop,
      ReplicaReader replicas,
      ReplicaReader.Timeouts timeouts,
      ReplicaReader.Source<R> source,
      Consumer<SliceResult<R>> sink) {
    this.loop = loop;
    this.replicas = replicas;
    this.timeouts = timeouts;
    this.source = source;
    this.sink = sink;
  }

  /** A failure names the hours that it is for, unless the slices are a mere token. */
  CompletableFuture<Void> start(
      List<Slice> slices, Function<Slice, List<Node>> order, boolean token) {
    for (Slice slice : slices) {
      if (!slice.isEmpty()) {
        unfinished++;
        Search search = new Search(slice, order.apply(slice));
        if (!token) {
          named.add(search);
        }
        widen(search);
      }
    }
    Loop.Timer deadline =
        loop.schedule(timeouts.deadlineMillis(), () -> fail("storage did not answer in time"));
    advance();
    return result.whenComplete((done, failure) -> deadline.cancel());
  }

  /** Queues a search for its next server, unless one may yet answer in good time. */
  private void widen(Search search) {
    if (search.missing.isEmpty()) {
      return;
    }
    while (search.hopeful == 0 && search.tried < search.order.size()) {
      Lane lane = lanes.computeIfAbsent(search.order.get(search.tried++), server -> new Lane());
      if (!lane.failed) {
        lane.queued.add(search);
        search.open++;
        search.hopeful += lane.overdue ? 0 : 1;
      }
    }
    if (search.open == 0) {
      lost++;
    }
  }

  private void advance() {
    if (unfinished == 0) {
      result.complete(null);
    } else if (unfinished == lost) {
      fail("no storage server that answers holds all that is needed");
    } else {
      lanes.forEach(this::send);
    }
  }

  private void send(Node server, Lane lane) {
    if (!lane.asked.isEmpty()) {
      return;
    }
    List<Search> searches = new ArrayList<>();
    List<Slice> slices = new ArrayList<>();
    while (!lane.queued.isEmpty() && slices.size() < ReadProtocol.MAX_SLICES) {
      Search search = lane.queued.remove();
      if (!search.missing.isEmpty()) {
        searches.add(search);
        slices.add(search.missing);
      }
    }
    if (slices.isEmpty()) {
      return;
    }
    lane.asked = searches;
    loop.hedged(source.ask(server, slices), timeouts.hedgeMillis(), () -> hedge(server, lane))
        .handleAsync(
            (answers, failure) -> {
              ended(server, lane, answers, failure);
              return true;
            },
            loop)
        .exceptionally(result::completeExceptionally);
  }

  private void hedge(Node server, Lane lane) {
    replicas.suspect(server);
    if (!result.isDone()) {
      lane.overdue = true;
      for (Search search : searchesIn(lane)) {
        search.hopeful--;
        widen(search);
      }
      advance();
    }
  }

  private void ended(
      Node server, Lane lane, @Nullable List<SliceResult<R>> answers, @Nullable Throwable failure) {
    if (failure != null) {
      replicas.suspect(server);
      cause = " (" + server.name() + ": " + CallException.of(failure).getMessage() + ")";
    } else if (!lane.overdue) {
      replicas.trust(server);
    }
    if (result.isDone()) {
      return;
    }
    if (lane.overdue) {
      lane.overdue = false;
      searchesIn(lane).forEach(search -> search.hopeful++);
    }
    if (answers == null || answers.size() != lane.asked.size()) {
      lane.failed = true;
      searchesIn(lane).forEach(this::leave);
      lane.queued.clear();
    } else {
      take(lane, answers);
    }
    lane.asked = List.of();
    advance();
  }

  private void take(Lane lane, List<SliceResult<R>> answers) {
    // A server that cuts a long answer short says nothing of the slices that it left out.
    boolean progress = answers.stream().anyMatch(answer -> !answer.slice().isEmpty());
    for (int i = 0; i < answers.size(); i++) {
      Search search = lane.asked.get(i);
      SliceResult<R> answer = answers.get(i);
      if (!answer.slice().isEmpty() && answer.slice().without(search.missing.epochs()).isEmpty()) {
        search.missing = search.missing.without(answer.slice().epochs());
        unfinished -= search.missing.isEmpty() ? 1 : 0;
        sink.accept(answer);
      }
      if (progress) {
        lane.queued.add(search);
      } else {
        leaveEmptyHanded(search);
      }
    }
  }

  private void leave(Search search) {
    search.open--;
    search.hopeful--;
    widen(search);
  }

  /**
   * Once the likely holders have been asked, waits for those that are merely slow. Running through
   * all the empty servers would only add to the load that is slowing them.
   */
  private void leaveEmptyHanded(Search search) {
    search.open--;
    search.hopeful--;
    if (search.open == 0 || search.tried < ReplicaReader.LIKELY_HOLDERS) {
      widen(search);
    }
  }

  private static List<Search> searchesIn(Lane lane) {
    List<Search> searches = new ArrayList<>(lane.asked);
    searches.addAll(lane.queued);
    return searches;
  }

  private void fail(String why) {
    List<Long> spans =
        named.stream()
            .filter(search -> !search.missing.isEmpty())
            .map(search -> search.missing.span())
            .distinct()
            .toList();
    String hours = spans.isEmpty() ? "" : " for " + Placement.hours(spans);
    result.completeExceptionally(
        new CallException(CallException.Code.UNAVAILABLE, why + hours + cause));
  }
}
