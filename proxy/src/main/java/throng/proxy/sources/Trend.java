package throng.proxy.sources;

import java.util.List;
import java.util.stream.IntStream;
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
   * @param leftOut the share of its rows that were opted out or outside
   */
  public record Count(long phones, long reporting, double leftOut) {}

  Trend plus(Subject subject) {
    int most = 2 * subject.facts().probationEpochs() + 1;
    return new Trend(
        Stream.concat(
                counts.stream().skip(Math.max(0, counts.size() + 1 - most)),
                Stream.of(
                    new Count(
                        subject.heldPhones(), subject.heldReporting(), subject.leftOutShare())))
            .toList());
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
    return Math.max(0, last.phones - Math.round((double) last.reporting / least));
  }

  /** The least share of rows that was left out, in the epochs before the last probation. */
  double leastLeftOut(EpochFacts facts) {
    return counts.stream()
        .limit(Math.max(0, counts.size() - facts.probationEpochs()))
        .mapToDouble(Count::leftOut)
        .min()
        .orElse(0);
  }

  /** By how many the phones fell in two epochs of three. A sudden loss is over in fewer. */
  long steadyFall() {
    return IntStream.range(1, counts.size())
        .mapToLong(at -> Math.max(0, counts.get(at - 1).phones - counts.get(at).phones))
        .sorted()
        .skip(Math.max(0, counts.size() - 2) / 3)
        .findFirst()
        .orElse(0);
  }
}
