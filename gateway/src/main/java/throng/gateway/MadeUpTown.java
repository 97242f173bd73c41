package throng.gateway;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import throng.gateway.answer.AnswerBuilder;
import throng.gateway.answer.AnswerJson;
import throng.gateway.answer.ForecastInputs;
import throng.gateway.question.KeyClock;
import throng.gateway.question.Question;
import throng.gateway.question.QuestionPlan;
import throng.gateway.question.Where;
import throng.gateway.question.Window;
import throng.gateway.read.EpochSnapshot;
import throng.gateway.read.SpanCounts;
import throng.index.area.Area;
import throng.index.counts.Counts;
import throng.index.forecast.Experience;
import throng.index.geometry.ReferenceFrame;
import throng.index.history.LiveHistory;
import throng.index.prediction.DualSpaceIndex;
import throng.index.prediction.Prediction;
import throng.index.zones.TimeZones;
import throng.model.Block;
import throng.model.Box;
import throng.model.CloakedObjects;
import throng.model.Completeness;
import throng.model.EpochTotals;
import throng.model.Grid;
import throng.model.KeyScope;
import throng.model.ManifestPart;
import throng.model.Motions;
import throng.model.Partitions;
import throng.protocol.EpochSummary;

/**
 * A few epochs of random objects, for the {@link WarmUp} of a gateway whose cluster has none yet.
 * Its questions are read, counted, predicted and written by the code that partners' are, and touch
 * no cache. One thread may use it at a time.
 */
final class MadeUpTown {
  private static final int EPOCHS = 12;
  private static final int TILES_ACROSS = 6;

  /** So many of the regions have a still object, and a moving one of each class. */
  private static final double STILL_SHARE = 0.4;

  private static final double MOVING_SHARE = 0.005;
  private static final int MAX_GROUPS = 9;
  private static final int PHONES = 1_000_000;

  private final ReferenceFrame frame;
  private final TimeZones zones;
  private final Map<Integer, LiveHistory> histories = new TreeMap<>();
  private final List<EpochSummary> summaries = new ArrayList<>();
  private final EpochSnapshot newest;
  private final WarmUpQuestions questions;

  /** Its epochs are the first of a span. */
  MadeUpTown(ReferenceFrame frame, TimeZones zones, long span) {
    this.frame = frame;
    this.zones = zones;
    List<Integer> tiles = middleTiles(frame.grid());
    EpochTotals totals =
        EpochTotals.V2
            .of(frame.rules(), 0, frame.k(), tiles.size(), Completeness.COMPLETE)
            .with(ManifestPart.ESTIMATOR, EpochTotals.CURRENT_ESTIMATOR);
    SplittableRandom random = new SplittableRandom(0);
    long first = span * frame.epochsPerSpan();
    List<Block> blocks = List.of();
    for (long epoch = first; epoch < first + EPOCHS; epoch++) {
      blocks = Partitions.split(frame.grid(), epoch, objects(tiles, random));
      for (Block block : blocks) {
        histories
            .computeIfAbsent(
                block.partition(), partition -> new LiveHistory(frame, partition, span))
            .add(Block.decode(block.encode(frame.k())));
      }
      summaries.add(new EpochSummary(epoch, List.copyOf(histories.keySet()), totals));
    }
    EpochSummary last = Iterables.getLast(summaries);
    newest =
        new EpochSnapshot(frame, last, blocks, new DualSpaceIndex(frame, last.epoch(), blocks));
    questions = new WarmUpQuestions(frame, blocks, List.of());
  }

  /** Makes up a question, and gives its answer. */
  byte[] answerOne() {
    Question question = Question.read(frame, zones, questions.next());
    Area area = ((Where.Drawn) question.where()).area();
    long now = newest.summary().epoch();
    Window window =
        new KeyClock(frame.epochs(), KeyScope.UNLIMITED).window(question.when(), now, "from", "to");
    QuestionPlan.Part whole = new QuestionPlan.Part(window.first(), window.end(), area, null);
    QuestionPlan plan =
        QuestionPlan.of(frame.epochs(), List.of(whole), window, question.terms(), List.of());
    AnswerBuilder builder = new AnswerBuilder(plan);
    if (window.first() <= now) {
      builder.add(since(window.first(), area));
    }
    if (!window.closed()) {
      ForecastInputs.Recent recent =
          new ForecastInputs.Recent(List.of(since(Long.MIN_VALUE, area)), null);
      builder.add(
          newest,
          Prediction.of(area.withoutEstimates(), plan.prediction(), newest.index()),
          new ForecastInputs(recent, epoch -> Double.NaN, Experience.NONE, List.of(), PHONES));
    }
    return AnswerJson.write(builder.answer(Optional.empty()), question.terms());
  }

  private SpanCounts since(long first, Area area) {
    List<EpochSummary> some = summaries.stream().filter(each -> each.epoch() >= first).toList();
    Counts counts = new Counts(some.get(0).epoch(), some.size());
    histories.values().stream()
        .filter(history -> area.partitions().contains(history.partition()))
        .forEach(history -> history.count(area, counts));
    return new SpanCounts(area, some, () -> counts);
  }

  /** In order. */
  private static List<Integer> middleTiles(Grid grid) {
    Box extent = grid.extent();
    double x = extent.west() / 2.0 + extent.east() / 2.0;
    double y = extent.south() / 2.0 + extent.north() / 2.0;
    Box middle = grid.uncutTileBox(grid.nearestTile(x, y));
    TreeSet<Integer> tiles = new TreeSet<>();
    for (int column = 0; column < TILES_ACROSS; column++) {
      for (int row = 0; row < TILES_ACROSS; row++) {
        tiles.add(
            grid.nearestTile(
                x + (double) column * (middle.east() - middle.west()),
                y + (double) row * (middle.north() - middle.south())));
      }
    }
    return List.copyOf(tiles);
  }

  private CloakedObjects objects(List<Integer> tiles, SplittableRandom random) {
    Grid grid = frame.grid();
    CloakedObjects.Builder objects = new CloakedObjects.Builder();
    for (int tile : tiles) {
      long first = grid.region(tile, 0, 0);
      for (long region = first; region < first + grid.regionsPerTile(); region++) {
        int motions = grid.servedBox(region).isEmpty() ? 0 : frame.motions().size();
        for (int motion = 0; motion < motions; motion++) {
          if (random.nextDouble() < (motion == Motions.STILL ? STILL_SHARE : MOVING_SHARE)) {
            objects.add(
                CloakedObjects.key(region, motion), frame.k() * random.nextInt(1, MAX_GROUPS));
          }
        }
      }
    }
    return objects.build();
  }
}
