package throng.cli.feed;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * When each phone of a stretch of a recording came, and when it stopped. A phone stands from each
 * report until its next is due, by its own pace. It has stopped if the stretch goes on past that.
 * Counts are scaled up from the sample that {@link EpochPhones} keeps.
 */
final class Departures {
  private static final class Phone {
    final long first;
    long last;
    long steps;
    long stepSum;
    long longestStep;
    long shortestSilence = Long.MAX_VALUE;

    /** For how many epochs its last report stands, and after how many the next is overdue. */
    long pace;

    long patience;

    Phone(long first) {
      this.first = first;
      last = first;
    }

    void report(long epoch, long maxStep) {
      long step = epoch - last;
      last = epoch;
      if (step > maxStep) {
        shortestSilence = Math.min(shortestSilence, step);
      } else if (step > 0) {
        steps++;
        stepSum += step;
        longestStep = Math.max(longestStep, step);
      }
    }

    void expect(long mean, long longest) {
      pace = mean;
      patience = longest + longest / 4;
    }
  }

  private final int level;
  private final long meanStep;
  private final List<Phone> stopped;
  private final long[] firstReports;
  private final long[] lastReports;
  private final long[] arrivals;
  private final long[] exits;
  private final long[] stops;
  private final long[] stoppedExits;

  /**
   * Reads the stretch {@code (after, last]}.
   *
   * @param maxStep a longer time between two reports is a silence, if the phone has shorter ones
   * @param usualStep the step of a phone that has reported only once
   */
  Departures(EpochPhones seen, long after, long last, long maxStep, long usualStep) {
    level = seen.level(after, last);
    Long2ObjectMap<Phone> byName = new Long2ObjectOpenHashMap<>();
    seen.forEach(
        after,
        last,
        level,
        (name, epoch) ->
            byName.computeIfAbsent(name, any -> new Phone(epoch)).report(epoch, maxStep));
    Collection<Phone> phones = byName.values();
    long steps = phones.stream().mapToLong(phone -> phone.steps).sum();
    long stepSum = phones.stream().mapToLong(phone -> phone.stepSum).sum();
    meanStep = steps == 0 ? usualStep : mean(stepSum, steps);
    for (Phone phone : phones) {
      if (phone.steps > 0) {
        phone.expect(mean(phone.stepSum, phone.steps), phone.longestStep);
      } else {
        long step = phone.first == phone.last ? usualStep : phone.shortestSilence;
        phone.expect(step, step);
      }
    }
    stopped = phones.stream().filter(phone -> phone.last + phone.patience <= last).toList();
    firstReports = sorted(phones, phone -> phone.first);
    lastReports = sorted(phones, phone -> phone.last);
    arrivals = sorted(phones, phone -> phone.first - phone.pace + 1);
    exits = sorted(phones, phone -> phone.last + 1);
    stops = sorted(stopped, phone -> phone.last);
    stoppedExits = sorted(stopped, phone -> phone.last + phone.pace);
  }

  long meanStep() {
    return meanStep;
  }

  /** How many sampled phones a count rests on. */
  double sampleOf(long count) {
    return (double) (count >> level);
  }

  /** How many phones the recording has at an epoch, whether or not they report in it. */
  long crowdAt(long epoch) {
    return between(arrivals, exits, epoch);
  }

  /** How many phones stand at an epoch by their last report. */
  long stoppingAt(long epoch) {
    return between(stops, stoppedExits, epoch);
  }

  /** How many phones report both by an epoch and after it. */
  long crossing(long epoch) {
    return between(firstReports, lastReports, epoch);
  }

  /** A crowd's last reports are spread over one step. This is where those from an epoch on end. */
  long endOfStop(long from) {
    double pace =
        stopped.stream()
            .filter(phone -> phone.last <= from && from < phone.last + phone.pace)
            .mapToLong(phone -> phone.pace)
            .average()
            .orElse(1);
    long end = from;
    for (long epoch = from + 1; epoch < from + Math.round(pace); epoch++) {
      end = stoppingAt(epoch) >= stoppingAt(end) ? epoch : end;
    }
    return end;
  }

  private long between(long[] starts, long[] ends, long epoch) {
    return (countThrough(starts, epoch) - countThrough(ends, epoch)) << level;
  }

  /** Epochs are kept doubled, so that a search for an odd number lands after all equal ones. */
  private static long countThrough(long[] doubled, long epoch) {
    return -1L - Arrays.binarySearch(doubled, 2 * epoch + 1);
  }

  private static long[] sorted(Collection<Phone> phones, ToLongFunction<Phone> epoch) {
    return phones.stream().mapToLong(epoch).map(at -> 2 * at).sorted().toArray();
  }

  private static long mean(long sum, long count) {
    return Math.round((double) sum / count);
  }
}
