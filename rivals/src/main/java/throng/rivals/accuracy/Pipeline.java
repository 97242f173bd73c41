package throng.rivals.accuracy;

import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import throng.city.City;
import throng.city.Simulation;
import throng.cloak.Cloak;
import throng.cloak.Cloaked;
import throng.cloak.Tally;
import throng.gateway.question.QuestionPlan;
import throng.gateway.question.Window;
import throng.gateway.read.EpochSnapshot;
import throng.index.area.Area;
import throng.index.geometry.ReferenceFrame;
import throng.index.prediction.DualSpaceIndex;
import throng.model.Block;
import throng.model.CloakedObjects;
import throng.model.EpochTotals;
import throng.model.Parameters;
import throng.model.Partitions;
import throng.model.PlaceCount;
import throng.protocol.EpochSummary;

/** Takes epochs, in order, from reports to what storage would hold, through the real cloak. */
final class Pipeline {
  /** The cloak's margin depends on the past, so it is first shown these many earlier slots. */
  private static final int WARM_UP_SLOTS = 6;

  final Design design;
  final Parameters parameters;
  final ReferenceFrame frame;
  private @Nullable CloakedObjects previous;

  /** One epoch, as the trusted side and as storage have it. */
  record Release(ReferenceFrame frame, long epoch, Cloaked cloaked, List<Block> blocks) {
    EpochSummary summary(List<PlaceCount> places) {
      return new EpochSummary(epoch, List.of(0), new EpochTotals.V1(cloaked.rest(), 1, 1, places));
    }

    EpochSnapshot snapshot() {
      return new EpochSnapshot(
          frame, summary(List.of()), blocks, new DualSpaceIndex(frame, epoch, blocks));
    }
  }

  Pipeline(Design design, City city) {
    this.design = design;
    parameters = design.parameters(city);
    frame = new ReferenceFrame(parameters);
  }

  /** Brings some pipelines to the state that they would have just before an epoch. */
  static void warmUp(List<Pipeline> pipelines, Simulation simulation, long epoch) {
    LongStream.range(-WARM_UP_SLOTS, 0)
        .mapToObj(slot -> new TrueReports(simulation, epoch + slot * Population.EPOCHS.perSlot()))
        .forEachOrdered(census -> pipelines.parallelStream().forEach(each -> each.release(census)));
  }

  /** A question with no series about the epochs {@code [first, end)}. */
  static QuestionPlan plan(Area area, long first, long end, long newest) {
    return QuestionPlan.of(Population.EPOCHS, area, null, new Window(first, end, newest), 0);
  }

  Release release(TrueReports census) {
    int[] keys = new int[census.phones()];
    Arrays.setAll(keys, phone -> census.key(frame, phone));
    design.dropClasses(keys);
    Tally tally = Tally.of(frame.grid(), keys, keys.length);
    Cloaked cloaked = Cloak.apply(parameters, List.of(tally), previous);
    previous = cloaked.objects();
    List<Block> blocks = Partitions.split(frame.grid(), census.epoch(), cloaked.objects());
    return new Release(frame, census.epoch(), cloaked, blocks);
  }
}
