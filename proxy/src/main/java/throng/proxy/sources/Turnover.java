package throng.proxy.sources;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import throng.proxy.wire.SenderCount;

/**
 * How a source's phones come and go while nothing is wrong.
 *
 * @param runOuts the millionths of them that ran out, in its last epochs with no doubt
 * @param seldom about the share that end a {@linkplain SenderCount#seldom long silence} in an epoch
 */
public record Turnover(List<Integer> runOuts, double seldom) {
  static final Turnover NONE = new Turnover(List.of(), 0);

  private static final int EPOCHS = 31;
  private static final int LATE_EPOCHS = 5;
  private static final int FIRST_EPOCHS = 3;
  private static final int YOUNG_EPOCHS = 8;
  private static final double MILLION = 1e6;

  /** A burst has over so many times the usual share. */
  private static final int BURST = 3;

  /**
   * The share that usually runs out in an epoch. A new source's first samples have all the phones
   * that it heard only once, so a few count for no more than the last.
   */
  double share() {
    double all = median(runOuts);
    double usual = runOuts.size() > LATE_EPOCHS ? all : Math.min(all, ofLast(1));
    return runOuts.size() > YOUNG_EPOCHS ? usual : Math.min(usual, withoutFirstBursts(usual));
  }

  /**
   * Among so few samples they raise the median. The last may be of a fault's first epoch, so this
   * is the lower median of the others.
   */
  private double withoutFirstBursts(double usual) {
    int[] rest =
        IntStream.range(0, runOuts.size())
            .filter(at -> at >= FIRST_EPOCHS || runOuts.get(at) <= BURST * usual * MILLION)
            .map(runOuts::get)
            .sorted()
            .toArray();
    return rest.length == runOuts.size() ? usual : rest[(rest.length - 1) / 2] / MILLION;
  }

  private double ofLast(int epochs) {
    return median(runOuts.subList(Math.max(0, runOuts.size() - epochs), runOuts.size()));
  }

  /** The same, or what it has lately risen to, as in a night's switching off. */
  double ofLate(long epochMillis) {
    return Math.max(share(), Math.min(ofLast(LATE_EPOCHS), Fall.drift(epochMillis)));
  }

  Turnover withRunOuts(long ranOut, long phones) {
    int now = (int) Math.min(MILLION, MILLION * (double) ranOut / (double) Math.max(1, phones));
    return new Turnover(
        Stream.concat(runOuts.stream().skip(runOuts.size() < EPOCHS ? 0 : 1), Stream.of(now))
            .toList(),
        seldom);
  }

  Turnover withSeldom(long some, long phones) {
    double now = (double) some / (double) phones;
    return new Turnover(runOuts, seldom + (now - seldom) / EPOCHS);
  }

  private static double median(List<Integer> millionths) {
    return millionths.stream().sorted().skip(millionths.size() / 2).findFirst().orElse(0) / MILLION;
  }
}
