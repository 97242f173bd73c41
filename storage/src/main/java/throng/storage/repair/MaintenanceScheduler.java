package throng.storage.repair;

import com.google.common.collect.Sets;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import throng.model.Node;
import throng.model.Placement;
import throng.net.loop.Loop;
import throng.storage.store.LocalStore;
import throng.storage.store.ManifestChain;

/**
 * Decides which spans need a {@link SpanMaintenance}, and runs one at a time, with expiry in
 * between. A span is looked at when something in it or in the layout has changed, and again each
 * round until it has settled, so a long history costs nothing while all is well.
 *
 * <p>It also knows whether the server holds its share. Whatever could make a span short marks it as
 * unchecked at once, and an unchecked span is a problem just as a short one is.
 */
public final class MaintenanceScheduler {
  /** How long to leave it after a search for blocks has failed. */
  private static final long SEARCH_AGAIN_MILLIS = 10_000;

  /** So many unchecked spans are checked on the spot, when the server is asked how it is. */
  private static final int CHECKED_WHEN_ASKED = 32;

  private final SpanMaintenance.Tools tools;
  private final Loop loop;
  private final LocalStore store;
  private final Supplier<ReplicaAssignment> assignment;
  private final NavigableSet<Long> due = new TreeSet<>();
  private final Set<Long> nextRound = new HashSet<>();
  private final Set<Long> unfinished = new HashSet<>();

  /** The blocks that each span lacked when it was last checked. */
  private final NavigableMap<Long, Integer> shortages = new TreeMap<>();

  /** Spans whose last search failed, and when to search again. */
  private final NavigableMap<Long, Long> searchAt = new TreeMap<>();

  /** Spans in which this server may hold a block that is not on three others. */
  private final Set<Long> needed = new HashSet<>();

  /** Spans that may have become short since they were last checked. */
  private final NavigableSet<Long> unchecked = new TreeSet<>();

  private boolean hadEveryManifest;
  private long expiredBefore = Long.MIN_VALUE;
  private boolean running;
  private boolean newestFirst;

  public MaintenanceScheduler(SpanMaintenance.Tools tools, Supplier<ReplicaAssignment> assignment) {
    this.tools = tools;
    this.loop = tools.context().loop();
    this.store = tools.store();
    this.assignment = assignment;
    store
        .chain()
        .onChange(
            span -> {
              // A manifest can finish the spans before it too.
              nextRound.add(span);
              unchecked.add(span);
              nextRound.addAll(unfinished);
              unfinished.clear();
            });
    store
        .blockStore()
        .onChange(
            span -> {
              nextRound.add(span);
              unchecked.add(span);
              needed.add(span);
            });
  }

  /**
   * Has every span looked at in the next round.
   *
   * @param shareMayGrow whether the server may have become a keeper of more
   */
  public void layoutChanged(boolean shareMayGrow) {
    NavigableSet<Long> held = store.blockStore().spans();
    needed.addAll(held);
    nextRound.addAll(held);
    nextRound.addAll(store.chain().files().spans());
    nextRound.addAll(shortages.keySet());
    searchAt.clear();
    if (shareMayGrow) {
      unchecked.addAll(store.chain().files().spans());
    }
  }

  /** Searches that failed while the server lacked manifests need not wait to be tried again. */
  public void takeStock() {
    ManifestChain chain = store.chain();
    if (!hadEveryManifest && chain.holeBefore(chain.newest()) == null) {
      hadEveryManifest = true;
      layoutChanged(false);
    }
  }

  public void round() {
    takeStock();
    due.addAll(nextRound);
    nextRound.clear();
    if (!running) {
      next();
    }
  }

  public int blocksShort() {
    return shortages.values().stream().mapToInt(Integer::intValue).sum();
  }

  int spansUnchecked() {
    checkSome();
    return unchecked.size();
  }

  List<Long> spansShort() {
    return List.copyOf(shortages.keySet());
  }

  /** How many spans are unchecked or short. */
  public int spansPending() {
    checkSome();
    return Sets.union(unchecked, shortages.keySet()).size();
  }

  public boolean isDrained() {
    return isDraining() && needed.isEmpty();
  }

  public Optional<String> problem() {
    int pending = spansPending();
    if (!searchAt.isEmpty()) {
      return Optional.of(
          "lacks blocks of %s, and no other server has given them; see 'throng gap list'"
              .formatted(Placement.hours(searchAt.keySet())));
    }
    return pending == 0
        ? Optional.empty()
        : Optional.of(
            "checking and refilling its share of history, with " + pending + " h to go through");
  }

  /** So that a new epoch, or a change to a short history, is no problem unless blocks are short. */
  private void checkSome() {
    unchecked.descendingSet().stream().limit(CHECKED_WHEN_ASKED).toList().forEach(this::check);
  }

  /** Only the end of a span's turn ends its shortage. */
  private void check(long span) {
    unchecked.remove(span);
    int lacking =
        new SpanAssignment(
                store.blockStore(), assignment.get(), tools.context().self().name(), span)
            .blocksLacking();
    if (lacking > 0) {
      shortages.put(span, lacking);
    }
  }

  private boolean isDraining() {
    return assignment
        .get()
        .catalog()
        .node(tools.context().self().name())
        .map(Node::draining)
        .orElse(true);
  }

  private void next() {
    expire();
    // From both ends in turn, so that neither the present nor a long repair holds up the other.
    newestFirst = !newestFirst;
    Long span = newestFirst ? due.pollLast() : due.pollFirst();
    running = span != null;
    if (span == null) {
      return;
    }
    if (span < expiredBefore) {
      forget(span);
      loop.execute(this::next);
      return;
    }
    ReplicaAssignment now = assignment.get();
    boolean search = loop.elapsedMillis() >= searchAt.getOrDefault(span, Long.MIN_VALUE);
    BooleanSupplier layoutStands = () -> now.equals(assignment.get());
    loop.when(
        new SpanMaintenance(tools, now, layoutStands, span).run(search, isDraining()),
        outcome -> {
          recheck(span, search && layoutStands.getAsBoolean());
          record(span, outcome);
          next();
        },
        bug -> {
          throw new IllegalStateException("the upkeep of span " + span + " failed", bug);
        });
    tools.refill().prefetch(now, upNext());
  }

  private List<Long> upNext() {
    return Stream.concat(due.stream().limit(2), due.descendingSet().stream().limit(2))
        .filter(span -> span >= expiredBefore && !searchAt.containsKey(span))
        .toList();
  }

  /** By the layout as it is now, which may have changed during the span's turn. */
  private void recheck(long span, boolean searched) {
    shortages.remove(span);
    check(span);
    if (!shortages.containsKey(span)) {
      searchAt.remove(span);
    } else if (searched) {
      searchAt.put(span, loop.elapsedMillis() + SEARCH_AGAIN_MILLIS);
    }
  }

  private void record(long span, SpanMaintenance.Outcome outcome) {
    if (outcome.needed()) {
      needed.add(span);
    } else {
      needed.remove(span);
    }
    if (!outcome.settled() || (outcome.unfinished() && store.chain().isWhole(span))) {
      nextRound.add(span);
    } else if (outcome.unfinished()) {
      unfinished.add(span);
    }
  }

  /** Deletes what has expired, unless a span is being worked on: that does it when it is done. */
  public void freeRoom() {
    if (!running) {
      expire();
    }
  }

  private void expire() {
    long firstKept = store.chain().firstKeptSpan();
    if (firstKept > expiredBefore) {
      expiredBefore = firstKept;
      store.chain().expire();
      store.quarantine().deleteBefore(firstKept);
      List.copyOf(store.blockStore().spans().headSet(firstKept)).forEach(this::forget);
    }
  }

  private void forget(long span) {
    store.blockStore().expire(span);
    shortages.remove(span);
    needed.remove(span);
    searchAt.remove(span);
    unchecked.remove(span);
  }
}
