package throng.storage;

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
import throng.model.Node;
import throng.model.Placement;
import throng.net.Loop;

/**
 * Decides which spans need a {@link SpanUpkeep}, and runs one at a time, with expiry in between. A
 * span is looked at when something in it or in the layout has changed, and again each round until
 * it has settled, so a long history costs nothing while all is well.
 *
 * <p>It also knows whether the server holds its share. Whatever could make a span short marks it as
 * unchecked at once, and an unchecked span is a problem just as a short one is.
 */
final class Upkeep {
  /** How long to leave it after a search for blocks has failed. */
  private static final long SEARCH_AGAIN_MILLIS = 10_000;

  /** So many unchecked spans are checked on the spot, when the server is asked how it is. */
  private static final int CHECKED_WHEN_ASKED = 32;

  private final SpanUpkeep.Tools tools;
  private final Loop loop;
  private final Store store;
  private final Supplier<Layout> layout;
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

  Upkeep(SpanUpkeep.Tools tools, Supplier<Layout> layout) {
    this.tools = tools;
    this.loop = tools.context().loop();
    this.store = tools.store();
    this.layout = layout;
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
        .shelf()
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
  void layoutChanged(boolean shareMayGrow) {
    NavigableSet<Long> held = store.shelf().spans();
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
  void takeStock() {
    Chain chain = store.chain();
    if (!hadEveryManifest && chain.holeBefore(chain.newest()) == null) {
      hadEveryManifest = true;
      layoutChanged(false);
    }
  }

  void round() {
    takeStock();
    due.addAll(nextRound);
    nextRound.clear();
    if (!running) {
      next();
    }
  }

  int blocksShort() {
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
  int spansPending() {
    checkSome();
    return Sets.union(unchecked, shortages.keySet()).size();
  }

  boolean isDrained() {
    return isDraining() && needed.isEmpty();
  }

  Optional<String> problem() {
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
        new Share(store.shelf(), layout.get(), tools.context().self().name(), span).blocksLacking();
    if (lacking > 0) {
      shortages.put(span, lacking);
    }
  }

  private boolean isDraining() {
    return layout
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
    Layout now = layout.get();
    boolean search = loop.elapsedMillis() >= searchAt.getOrDefault(span, Long.MIN_VALUE);
    BooleanSupplier layoutStands = () -> now.equals(layout.get());
    loop.when(
        new SpanUpkeep(tools, now, layoutStands, span).run(search, isDraining()),
        outcome -> {
          recheck(span, search && layoutStands.getAsBoolean());
          record(span, outcome);
          next();
        },
        bug -> {
          throw new IllegalStateException("the upkeep of span " + span + " failed", bug);
        });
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

  private void record(long span, SpanUpkeep.Outcome outcome) {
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

  private void expire() {
    long firstKept = store.chain().firstKeptSpan();
    if (firstKept > expiredBefore) {
      expiredBefore = firstKept;
      store.chain().expire();
      store.quarantine().deleteBefore(firstKept);
      List.copyOf(store.shelf().spans().headSet(firstKept)).forEach(this::forget);
    }
  }

  private void forget(long span) {
    store.shelf().expire(span);
    shortages.remove(span);
    needed.remove(span);
    searchAt.remove(span);
    unchecked.remove(span);
  }
}
