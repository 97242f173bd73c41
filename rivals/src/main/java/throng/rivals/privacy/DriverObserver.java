package throng.rivals.privacy;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import throng.city.Simulation;
import throng.cloak.Tally;

/**
 * Follows the lone night driver. A car's class never has k users at night, so it can show in two
 * places: the weight of its tile, and the service area's exact total, which says whether its tile
 * was refused. For each tile and epoch the observer asks how well one more user there explains
 * them, and hands that to a {@link RoadTracker}.
 */
final class DriverObserver implements Observer {
  /** What the observer knows of everyone but the driver. */
  private enum Knowledge {
    /** How many reported from each tile in every epoch for 5 minutes around, but not this one. */
    RESIDENTS(30, 0.02),

    /** Every report, with its GPS error. */
    EVERY_REPORT(0, 1e-6);

    private final int window;

    /** The chance that it allows for something that its knowledge does not show. */
    private final double doubt;

    Knowledge(int window, double doubt) {
      this.window = window;
      this.doubt = doubt;
    }
  }

  /** What it knows of how many reports were sent in each epoch. */
  private enum Total {
    NOTHING(0, PrivacyMeasure.DRIVER_BY_RESIDENTS),
    /** Nobody tells it, so it takes the residents of the epochs around. */
    RESIDENTS_SUM(2, PrivacyMeasure.DRIVER_BY_RESIDENTS_AND_THEIR_SUM),
    ROUGH(10, PrivacyMeasure.DRIVER_BY_RESIDENTS_AND_ROUGH_TOTAL),
    EXACT(0, PrivacyMeasure.DRIVER_BY_RESIDENTS_AND_TOTAL);

    /** It allows for its figure to be off by up to this many, either way. */
    private final int error;

    /** The row for knowing this and the residents. */
    private final PrivacyMeasure measure;

    Total(int error, PrivacyMeasure measure) {
      this.error = error;
      this.measure = measure;
    }
  }

  private final Night night;
  private final RoadTracker tracker;
  private final int k;
  private final int[] driver;

  /** Residents by epoch and tile. */
  private final int[][] residents;

  /** Residents by epoch. */
  private final int[] reporting;

  /** Residents in tiles under k, by epoch. */
  private final int[] refused;

  DriverObserver(Night night) {
    this.night = night;
    tracker = new RoadTracker(night.grid);
    k = night.phones.parameters.k();
    driver = new int[night.epochs];
    Arrays.setAll(driver, epoch -> night.phones.keys(new int[] {Simulation.LONE_DRIVER}, epoch)[0]);
    residents = new int[night.epochs][night.grid.tiles()];
    reporting = new int[night.epochs];
    refused = new int[night.epochs];
    for (int epoch = 0; epoch < night.epochs; epoch++) {
      int[] tiles = residents[epoch];
      night.crowd.get(epoch).forEach((key, users) -> tiles[Tally.tile(night.grid, key)] += users);
      reporting[epoch] = Arrays.stream(tiles).sum();
      refused[epoch] = Arrays.stream(tiles).filter(users -> users < k).sum();
    }
  }

  @Override
  public void observe(Scheme scheme, Release opening, Scores scores) {
    Watch watch = new Watch(scheme, opening);
    double[][] nothing = new double[night.epochs][night.grid.tiles()];
    Arrays.stream(nothing).forEach(tiles -> Arrays.fill(tiles, 1));
    double[][] everything = watch.evidence(Knowledge.EVERY_REPORT, Total.EXACT);
    score(
        scores,
        PrivacyMeasure.DRIVER_ALONE,
        Arrays.stream(everything).mapToInt(RoadTracker::likeliest).toArray());
    track(scores, PrivacyMeasure.DRIVER_BLIND, nothing);
    for (Total sent : Total.values()) {
      track(scores, sent.measure, watch.evidence(Knowledge.RESIDENTS, sent));
    }
    track(
        scores,
        PrivacyMeasure.DRIVER_BY_REPORTS,
        watch.evidence(Knowledge.EVERY_REPORT, Total.NOTHING));
    track(scores, PrivacyMeasure.DRIVER_BY_REPORTS_AND_TOTAL, everything);
  }

  private void track(Scores scores, PrivacyMeasure measure, double[][] evidence) {
    score(scores, measure, tracker.follow(evidence));
  }

  private void score(Scores scores, PrivacyMeasure measure, int[] named) {
    for (int epoch = 0; epoch < night.epochs; epoch++) {
      scores.add(measure, named[epoch] == Tally.tile(night.grid, driver[epoch]));
    }
  }

  /** One scheme's releases of the night, with the driver in them. */
  private final class Watch {
    private final Scheme scheme;
    private final Release opening;
    private final List<Release> releases;
    private final Random mistakes = new Random(night.seed);

    Watch(Scheme scheme, Release opening) {
      this.scheme = scheme;
      this.opening = opening;
      releases = night.play(scheme, opening, epoch -> new int[] {driver[epoch]});
    }

    /** By epoch and tile, the odds of what was released if the driver were there. */
    double[][] evidence(Knowledge knowledge, Total sent) {
      return IntStream.range(0, night.epochs)
          .mapToObj(epoch -> evidence(knowledge, sent, epoch))
          .toArray(double[][]::new);
    }

    private double[] evidence(Knowledge knowledge, Total sent, int epoch) {
      int[] samples =
          IntStream.rangeClosed(epoch - knowledge.window, epoch + knowledge.window)
              .filter(each -> each >= 0 && each < night.epochs)
              .filter(each -> each != epoch || knowledge == Knowledge.EVERY_REPORT)
              .toArray();
      int[] before = (epoch == 0 ? opening : releases.get(epoch - 1)).tiles(night.grid);
      int[] now = releases.get(epoch).tiles(night.grid);
      int told = reporting[epoch] + 1 + mistakes.nextInt(-sent.error, sent.error + 1);
      int counted = releases.get(epoch).total();
      double doubt = knowledge.doubt * samples.length;
      double[] evidence = new double[now.length];
      for (int tile = 0; tile < now.length; tile++) {
        double with = doubt;
        double without = doubt;
        double total = doubt;
        for (int sample : samples) {
          int users = residents[sample][tile];
          with += scheme.explains(users + 1, before[tile], now[tile]) ? 1 : 0;
          without += scheme.explains(users, before[tile], now[tile]) ? 1 : 0;
          int change = users + 1 < k ? 1 : users < k ? -users : 0;
          int uncounted = (sent == Total.RESIDENTS_SUM ? reporting[sample] + 1 : told) - counted;
          total += Math.abs(refused[sample] + change - uncounted) <= sent.error ? 1 : 0;
        }
        evidence[tile] = with / without * (sent == Total.NOTHING ? 1 : total);
      }
      return evidence;
    }
  }
}
