package throng.checker.promise;

import java.util.NavigableMap;
import java.util.stream.IntStream;
import throng.checker.evidence.EpochPhones;
import throng.checker.evidence.EpochPhones.Presence;
import throng.checker.evidence.FaultTimes;
import throng.checker.evidence.TimeInterval;
import throng.checker.scan.StoredObjects;
import throng.model.Epochs;

/** Checks that within the budget nearly every phone that is on is counted. */
public final class CountedCheck {
  /** No service is promised in the first epochs of a run. */
  public static final int WARM_UP_EPOCHS = 2;

  private static final double LEAST_SHARE_COUNTED = 0.99;

  private final StoredObjects history;
  private final Epochs epochs;
  private final FaultTimes times;
  private final Findings findings;

  /** Which phones are on, and so ought to be counted. */
  public interface DuePhones {
    int phones();

    boolean isDue(int phone, long millis);
  }

  public CountedCheck(StoredObjects history, FaultTimes times, Findings findings) {
    this.history = history;
    this.times = times;
    this.findings = findings;
    epochs = history.parameters().epochs();
  }

  /**
   * Starts once the run is as old as the carry. After the last epoch in which the feeds sent, no
   * phone is on, though the proxies carry them for a while.
   */
  public void check(NavigableMap<Long, EpochPhones> phones, DuePhones population, long lastSent) {
    phones
        .headMap(lastSent, true)
        .forEach(
            (epoch, rows) -> {
              long oldest = CarryModel.oldestMillis(history.parameters(), epoch);
              // An epoch is sealed during the next.
              if (oldest >= epochs.startMillis(phones.firstKey())
                  && !TimeInterval.anyOverlaps(
                      times.beyondBudget(), oldest, epochs.endMillis(epoch + 1))
                  && history.weight(epoch) > 0) {
                checkEpoch(population, epoch, rows);
              }
            });
  }

  private void checkEpoch(DuePhones population, long epoch, EpochPhones rows) {
    long middle = epochs.referenceMillis(epoch);
    long on =
        IntStream.range(0, population.phones())
            .filter(phone -> population.isDue(phone, middle))
            .count();
    long counted =
        IntStream.range(0, rows.rows())
            .filter(row -> rows.is(EpochPhones.FIRST, row) && rows.presence(row) == Presence.SURE)
            .filter(row -> population.isDue(rows.phone(row), middle))
            .count();
    findings.count("phones_on_within_budget", on);
    findings.count("phones_counted_within_budget", counted);
    if (counted < LEAST_SHARE_COUNTED * on) {
      findings.add(
          Promise.AVAILABLE, "epoch %d counts %d of %d phones that are on", epoch, counted, on);
    }
  }
}
