package throng.cli.feed;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Arrays;
import java.util.function.LongConsumer;
import throng.model.Epochs;

/**
 * When each phone of a stretch of a recording came, and when it stopped. A phone stands from each
 * report until its next is due, by its own pace. It has stopped if the stretch goes on past that.
 */
final class Departures {
  private static final class Phone implements LongConsumer {
    final long maxStep;
    long first = Epochs.NONE;
    long last;
    long steps;
    long stepSum;
    long longestStep;
    long shortestSilence = Long.MAX_VALUE;

    Phone(long maxStep) {
      this.maxStep = maxStep;
    }

    @Override
    public void accept(long epoch) {
      long step = epoch - last;
      last = epoch;
      if (first == Epochs.NONE) {
        first = epoch;
      } else if (step > maxStep) {
        shortestSilence = Math.min(shortestSilence, step);
      } else {
        steps++;
        stepSum += step;
        longestStep = Math.max(longestStep, step);
      }
    }
  }

  /** Sums the weights of the spans that hold an epoch. All are added before any sum is read. */
  private static final class Spans {
    private final Long2LongOpenHashMap changes = new Long2LongOpenHashMap();
    private long[] epochs = {};
    private long[] sums = {};

    void add(long from, long until, long weight) {
      changes.addTo(from, weight);
      changes.addTo(until, -weight);
    }

    long at(long epoch) {
      if (epochs.length < changes.size()) {
        epochs = changes.keySet().longStream().sorted().toArray();
        sums = Arrays.stream(epochs).map(changes).toArray();
        Arrays.parallelPrefix(sums, Long::sum);
      }
      int found = Arrays.binarySearch(epochs, epoch);
      int floor = found >= 0 ? found : -found - 2;
      return floor < 0 ? 0 : sums[floor];
    }
  }

  private final Spans present = new Spans();
  private final Spans reporting = new Spans();
  private final Spans stopping = new Spans();
  private final Spans stoppingPaces = new Spans();
  private final long last;
  private final long usualStep;
  private long steps;
  private long stepSum;

  /**
   * Reads the stretch {@code (after, last]}.
   *
   * @param maxStep a longer time between two reports is a silence, if the phone has shorter ones
   * @param usualStep the step of a phone that has reported only once
   */
  Departures(PhoneEpochs seen, long after, long last, long maxStep, long usualStep) {
    this.last = last;
    this.usualStep = usualStep;
    seen.read(after, last, () -> new Phone(maxStep), this::add);
  }

  private void add(Phone phone) {
    steps += phone.steps;
    stepSum += phone.stepSum;
    long onlyStep = phone.first == phone.last ? usualStep : phone.shortestSilence;
    long pace = phone.steps > 0 ? mean(phone.stepSum, phone.steps) : onlyStep;
    long longest = phone.steps > 0 ? phone.longestStep : onlyStep;
    present.add(phone.first - pace + 1, phone.last + 1, 1);
    reporting.add(phone.first, phone.last, 1);
    if (phone.last + longest + longest / 4 <= last) {
      stopping.add(phone.last, phone.last + pace, 1);
      stoppingPaces.add(phone.last, phone.last + pace, pace);
    }
  }

  long meanStep() {
    return steps == 0 ? usualStep : mean(stepSum, steps);
  }

  /** How many phones the recording has at an epoch, whether or not they report in it. */
  long crowdAt(long epoch) {
    return present.at(epoch);
  }

  /** How many phones stand at an epoch by their last report. */
  long stoppingAt(long epoch) {
    return stopping.at(epoch);
  }

  /** How many phones report both by an epoch and after it. */
  long crossing(long epoch) {
    return reporting.at(epoch);
  }

  /** A crowd's last reports are spread over one step. This is where those from an epoch on end. */
  long endOfStop(long from) {
    long pace = mean(stoppingPaces.at(from), Math.max(1, stoppingAt(from)));
    long end = from;
    for (long epoch = from + 1; epoch < from + pace; epoch++) {
      end = stoppingAt(epoch) >= stoppingAt(end) ? epoch : end;
    }
    return end;
  }

  private static long mean(long sum, long count) {
    return Math.round((double) sum / count);
  }
}
