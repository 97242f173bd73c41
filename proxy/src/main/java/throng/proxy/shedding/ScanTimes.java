package throng.proxy.shedding;

import com.google.common.collect.Iterables;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Times each epoch's scans for the {@link Pace}. Each moment in which the proxy is scanning counts
 * once, split among the epochs that it is at, so a backlog makes no epoch seem dearer than it is.
 */
final class ScanTimes {
  /** As many as the default carry reaches. */
  private static final int RECENT_EPOCHS = 3;

  private static final int MAX_ENDING = 16;

  private static final Logger LOG = LoggerFactory.getLogger(ScanTimes.class);

  private final Pace pace;
  private final NewPhones newPhones;
  private final Takeovers takeovers;
  private final LongSupplier elapsedMillis;
  private final Set<EpochLoad> busy = new LinkedHashSet<>();

  /** Decided epochs that the pace has yet to be given, oldest first. */
  private final Deque<EpochLoad> ending = new ArrayDeque<>();

  /** The last that it has been given, newest first. */
  private final Deque<EpochLoad> ended = new ArrayDeque<>();

  private long countedThrough;

  ScanTimes(Pace pace, NewPhones newPhones, Takeovers takeovers, LongSupplier elapsedMillis) {
    this.takeovers = takeovers;
    this.pace = pace;
    this.newPhones = newPhones;
    this.elapsedMillis = elapsedMillis;
  }

  <T> CompletableFuture<T> timing(EpochLoad load, boolean tally, CompletableFuture<T> scan) {
    change(load, tally, 1);
    return scan.whenComplete((result, failure) -> change(load, tally, -1));
  }

  /** Takes the next epoch that is decided, once its last scan has been asked for. */
  void decided(EpochLoad load) {
    ending.add(load);
    passOn();
  }

  /** Whether an epoch that is decided still has scans under way. */
  boolean isEnding() {
    return !ending.isEmpty();
  }

  /** The pace, given the epochs that are not decided, oldest first. */
  long pace(Collection<EpochLoad> undecided) {
    count();
    Deque<EpochLoad> before = new ArrayDeque<>(ended);
    List<Pace.Work> underWay = new ArrayList<>();
    for (EpochLoad load : Iterables.concat(ending, undecided)) {
      underWay.add(load.work(Iterables.limit(before, RECENT_EPOCHS)));
      before.addFirst(load);
    }
    return pace.reports(underWay);
  }

  private void change(EpochLoad load, boolean tally, int scans) {
    count();
    load.scans += scans;
    load.tallies += tally ? scans : 0;
    busy.add(load);
    busy.removeIf(each -> each.scans == 0);
    passOn();
  }

  private void count() {
    long now = elapsedMillis.getAsLong();
    busy.forEach(load -> load.spend((double) (now - countedThrough) / busy.size()));
    countedThrough = now;
  }

  private void passOn() {
    while (ending.size() > MAX_ENDING || (!ending.isEmpty() && ending.getFirst().scans == 0)) {
      EpochLoad load = ending.removeFirst();
      LOG.debug(
          "scans of {} reports, {} new and {} rested for, took {} ms, {} in tallies; reserve {}",
          (long) load.held(),
          (long) load.newPhones(),
          load.rested,
          (long) load.busyMillis(),
          (long) load.tallyMillis(),
          (float) load.reserve);
      pace.add(load.work(ended));
      newPhones.scanned(load);
      takeovers.scanned(load);
      ended.addFirst(load);
      if (ended.size() > RECENT_EPOCHS) {
        ended.removeLast();
      }
    }
  }
}
