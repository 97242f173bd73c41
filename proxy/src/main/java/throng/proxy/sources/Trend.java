package throng.proxy.sources;

import com.google.common.primitives.Doubles;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/**
 * A source's phones over about the last two carries. A phone that switches off is counted for one
 * more carry, so this tells how many were already going when something happened to a feed.
 *
 * @param counts one for each epoch, oldest first
 */
public record Trend(List<Count> counts) {
  static final Trend NONE = new Trend(List.of());

  /**
   * An epoch's phones, and those of them that had a new report, as held back.
   *
   * @param leftOut its rows that were opted out or outside
   * @param behindMillis for how long before its end the rows had yet to come
   */
  public record Count(
      long phones, long reporting, double leftOut, double leftOutShare, double behindMillis) {}

  Trend plus(Subject subject, Collection<Part> parts) {
    int most = 2 * subject.facts().probationEpochs() + 2;
    return new Trend(
        Stream.concat(
                counts.stream().skip(Math.max(0, counts.size() + 1 - most)),
                Stream.of(
                    new Count(
                        subject.heldPhones(),
                        subject.heldReporting(),
                        subject.leftOut(),
                        subject.leftOutShare(),
                        subject.behindMillis(parts))))
            .toList());
  }

  Trend withoutLast(long epochs) {
    return new Trend(counts.subList(0, (int) Math.max(0, counts.size() - epochs)));
  }

  /** Those of the last epoch. */
  long phones() {
    return counts.isEmpty() ? 0 : counts.get(counts.size() - 1).phones;
  }

  /** How many of the counted phones have stopped, by the share that reported a carry before. */
  long leaving(EpochFacts facts) {
    double least =
        counts.stream()
            .limit(Math.max(0, counts.size() - facts.carryEpochs()))
            .mapToDouble(each -> (double) each.reporting / (double) Math.max(1, each.phones))
            .min()
            .orElse(0);
    // Phones may report in rounds, and only a whole carry is sure to have the emptiest epoch.
    if (least == 0 || counts.size() < 2 * facts.carryEpochs()) {
      return 0;
    }
    Count last = counts.get(counts.size() - 1);
    // Rows that are held up thin an epoch too.
    double usual =
        counts.stream()
            .mapToDouble(Count::behindMillis)
            .sorted()
            .skip(counts.size() / 2)
            .findFirst()
            .orElseThrow();
    double heldUp = Math.max(0, last.behindMillis - usual) / (double) facts.epochMillis();
    return Math.max(
        0, Math.round((1 - heldUp) * (double) last.phones - (double) last.reporting / least));
  }

  /** How many of some rows would be left out before the last probation, by number and by share. */
  double leastLeftOut(EpochFacts facts, double rows) {
    return counts.stream()
        .limit(Math.max(0, counts.size() - facts.probationEpochs()))
        .mapToDouble(each -> Math.min(each.leftOut, each.leftOutShare * rows))
        .min()
        .orElse(0);
  }

  /** By how many the phones fell in an epoch, before the last probation. */
  long steadyFall(EpochFacts facts) {
    int last = counts.size() - facts.probationEpochs() - 1;
    return last < 1 ? 0 : fall(counts.get(0).phones, counts.get(last).phones, last, facts);
  }

  /** The same of those that report. They may do so in rounds, so the fullest epochs count. */
  long steadyFallOfReporting(EpochFacts facts) {
    int half = (counts.size() - facts.probationEpochs()) / 2;
    return half < 1 ? 0 : fall(mostReporting(0, half), mostReporting(half, 2 * half), half, facts);
  }

  private long mostReporting(int from, int to) {
    return counts.subList(from, to).stream().mapToLong(Count::reporting).max().orElseThrow();
  }

  /** More than a night's is a crowd. */
  private static long fall(long from, long to, int epochs, EpochFacts facts) {
    double most = Fall.DRIFT_A_MINUTE * (double) to * (double) facts.epochMillis() / 60_000;
    return (long) Math.ceil(Doubles.constrainToRange((double) (from - to) / epochs, 0, most));
  }
}
