package throng.rivals.accuracy;

import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import throng.city.Simulation;
import throng.cloak.CellTally;
import throng.cloak.CloakedPartition;
import throng.cloak.DoubtSummary;
import throng.cloak.DoubtedRegion;
import throng.cloak.Holdback;
import throng.cloak.PartitionCloak;
import throng.cloak.ThinTiles;
import throng.cloak.VagueCloak;
import throng.gateway.answer.Answer;
import throng.gateway.answer.AnswerBuilder;
import throng.gateway.question.QuestionPlan;
import throng.gateway.question.Window;
import throng.gateway.read.EpochSnapshot;
import throng.gateway.read.SpanCounts;
import throng.index.area.Area;
import throng.index.geometry.ReferenceFrame;
import throng.index.prediction.DualSpaceIndex;
import throng.model.Block;
import throng.model.ClockSource;
import throng.model.EpochTotals;
import throng.model.ManifestPart;
import throng.model.Parameters;
import throng.model.Partitions;
import throng.model.VaguePhones;
import throng.model.legacy.EpochCoverage;
import throng.protocol.EpochSummary;

/** Takes epochs from reports to what storage would hold, through the real cloak, and to answers. */
final class Pipeline {
  /** The estimators that the studies of ranges set side by side. */
  static final List<Integer> COMPARED = List.of(EpochTotals.CURRENT_ESTIMATOR, 2);

  final Parameters parameters;
  final ReferenceFrame frame;
  private final Holdback holdback;

  Pipeline(Population population) {
    this(population, Parameters.DEFAULT_CARRY_MILLIS);
  }

  Pipeline(Population population, long carryMillis) {
    parameters =
        Parameters.defaults(population.city().bounds(), ClockSource.FEED)
            .withCarry(carryMillis)
            .withHoldback(population.holdback());
    frame = new ReferenceFrame(parameters, parameters.initialRules());
    holdback = new Holdback(Longs.toByteArray(population.seed()), parameters.holdback());
  }

  /** A question with no series about the epochs {@code [first, end)}. */
  static QuestionPlan plan(Area area, long first, long end, long newest) {
    return QuestionPlan.of(Population.EPOCHS, area, new Window(first, end, newest));
  }

  /** The gateway's answer about some stored epochs. */
  static Answer.People people(SpanCounts stored) {
    long first = stored.present().get(0).epoch();
    long end = first + stored.present().size();
    AnswerBuilder builder = new AnswerBuilder(plan(stored.area(), first, end, end));
    builder.add(stored);
    return builder.answer(Optional.empty()).people();
  }

  /** The same epochs, as if their manifests named this estimator. */
  static SpanCounts under(int estimator, SpanCounts stored) {
    return new SpanCounts(
        stored.area(),
        stored.present().stream()
            .map(
                each ->
                    new EpochSummary(
                        each.epoch(),
                        each.partitions(),
                        ((EpochTotals.V2) each.totals()).with(ManifestPart.ESTIMATOR, estimator)))
            .toList(),
        stored.counts());
  }

  Census census(Simulation simulation, long epoch) {
    return new Census(simulation, parameters, frame, epoch);
  }

  EpochSnapshot release(Census census) {
    return release(census.epoch, census.keys, census.nowhere);
  }

  EpochSnapshot release(long epoch, long[] keys, long nowhere) {
    return release(epoch, keys, nowhere, 0);
  }

  /** A city's rest is never under k, so no group is taken back. */
  EpochSnapshot release(long epoch, long[] keys, long nowhere, int withoutVelocity) {
    Map<Integer, CellTally> tallies = CellTally.byPartition(frame.grid(), keys, keys.length);
    List<Integer> partitions = Partitions.cells(frame.grid());
    List<Block> blocks = new ArrayList<>();
    long rest = keys.length + nowhere;
    int tiles = 0;
    List<DoubtedRegion> doubted = new ArrayList<>();
    List<ThinTiles> thin = new ArrayList<>();
    for (int partition : partitions) {
      List<CellTally> its = Optional.ofNullable(tallies.get(partition)).stream().toList();
      CloakedPartition cloaked =
          PartitionCloak.apply(
              parameters, frame.rules(), frame.grid(), holdback, epoch, partition, its);
      blocks.add(new Block(epoch, partition, cloaked.objects()));
      doubted.addAll(cloaked.doubted());
      thin.addAll(cloaked.thin());
      rest -= cloaked.weight();
      tiles += cloaked.releasedTiles();
    }
    EpochTotals.V2 totals =
        VagueCloak.state(
            new EpochTotals.V2(frame.rules(), 0, (int) rest, tiles, EpochCoverage.FULL)
                .with(ManifestPart.ESTIMATOR, EpochTotals.CURRENT_ESTIMATOR),
            new VaguePhones((int) (keys.length + nowhere), (int) nowhere, withoutVelocity),
            holdback,
            epoch);
    totals =
        DoubtSummary.state(
            totals,
            frame.grid(),
            doubted,
            ThinTiles.heldBack(thin, totals, frame.grid(), holdback, epoch));
    return new EpochSnapshot(
        frame,
        new EpochSummary(epoch, partitions, totals),
        blocks,
        new DualSpaceIndex(frame, epoch, blocks));
  }
}
