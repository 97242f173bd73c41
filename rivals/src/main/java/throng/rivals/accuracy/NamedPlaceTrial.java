package throng.rivals.accuracy;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import throng.cloak.Tally;
import throng.gateway.answer.Answer;
import throng.gateway.answer.DistinctVisitors;
import throng.gateway.question.QuestionPlan;
import throng.gateway.question.Window;
import throng.index.area.Area;
import throng.model.Epochs;
import throng.model.Place;
import throng.model.PlaceCount;
import throng.protocol.EpochSummary;
import throng.rivals.slots.Arrivals;
import throng.rivals.slots.HeldRows;
import throng.rivals.slots.VisitLog;

/** Counts different visitors twice: by the proxy's and gateway's code, and with plain sets. */
final class NamedPlaceTrial {
  private static final int MAX_PLACES = 50;
  private static final Epochs EPOCHS = Population.EPOCHS;

  private final Pipeline pipeline;
  private final Zones zones;
  private final List<Place> places;
  private final List<Arrivals> chain = new ArrayList<>();
  private final List<EpochSummary> summaries = new ArrayList<>();

  /** For each slot and place, the phones with a released report there. */
  private final List<List<IntSet>> visitors = new ArrayList<>();

  /** Names the first of some zones that overlap no earlier one. */
  NamedPlaceTrial(Pipeline pipeline, Zones candidates) {
    this.pipeline = pipeline;
    List<Zone> apart = new ArrayList<>();
    for (int i = 0; i < candidates.size() && apart.size() < MAX_PLACES; i++) {
      Zone zone = candidates.get(i);
      if (apart.stream().noneMatch(other -> other.envelope().intersects(zone.envelope()))) {
        apart.add(zone);
      }
    }
    zones = new Zones(pipeline.parameters.bounds(), apart);
    places =
        IntStream.rangeClosed(1, apart.size())
            .mapToObj(id -> new Place(id, "place " + id, "", Place.ALWAYS, Place.FOREVER))
            .toList();
  }

  /** Takes every epoch in turn, from the start of a slot. */
  void add(TrueReports census, Pipeline.Release release) {
    if (summaries.size() % EPOCHS.perSlot() == 0) {
      visitors.add(Stream.<IntSet>generate(IntOpenHashSet::new).limit(places.size()).toList());
    }
    List<byte[]> rows = new ArrayList<>();
    for (int phone = 0; phone < census.phones(); phone++) {
      for (int zone : zones.near(census.longitude(phone), census.latitude(phone))) {
        if (zones.holds(zone, census.longitude(phone), census.latitude(phone))) {
          int key = census.key(pipeline.frame, phone);
          HeldRows row = new HeldRows(new byte[HeldRows.BYTES]);
          row.set(0, phone, key, places.get(zone).id());
          rows.add(row.bytes());
          if (release.cloaked().tiles().get(Tally.tile(pipeline.frame.grid(), key))) {
            visitors.get(visitors.size() - 1).get(zone).add(phone);
          }
        }
      }
    }
    long epoch = census.epoch();
    long before = epoch - summaries.size() - 1;
    VisitLog log = new VisitLog(pipeline.parameters, places, 0, epoch - 1, chain, before);
    Arrivals arrivals = log.arrivals(epoch, 0, places.size(), rows, release.cloaked().tiles());
    summaries.add(release.summary(log.counts(arrivals)));
    chain.add(0, arrivals);
  }

  /** Asks about every place and every window of whole slots. */
  void score(Samples<AccuracyMeasure> samples) {
    List<Area> areas = zones.asked(pipeline.frame);
    long start = summaries.get(0).epoch();
    for (int place = 0; place < places.size(); place++) {
      for (int first = 0; first < visitors.size(); first++) {
        IntSet different = new IntOpenHashSet();
        List<PlaceCount> counts = new ArrayList<>();
        for (int last = first; last < visitors.size(); last++) {
          different.addAll(visitors.get(last).get(place));
          long end = start + (last + 1L) * EPOCHS.perSlot();
          int id = places.get(place).id();
          EpochSummary closing = summaries.get((int) (end - 1 - start));
          counts.addAll(closing.withPlaces(each -> each == id).places());
          Window window = new Window(start + (long) first * EPOCHS.perSlot(), end, end);
          QuestionPlan plan =
              QuestionPlan.of(EPOCHS, areas.get(place), places.get(place), window, 0);
          score(
              DistinctVisitors.count(plan, pipeline.frame.k(), summaries, counts).orElseThrow(),
              different.size(),
              samples);
        }
      }
    }
  }

  private static void score(Answer.People people, int truth, Samples<AccuracyMeasure> samples) {
    boolean within =
        requireNonNull(people.min()).intValue() <= truth
            && truth <= requireNonNull(people.max()).intValue();
    samples.add(Group.ALL, AccuracyMeasure.DISTINCT_OUT_OF_BOUNDS, within ? 0 : 1);
    if (truth >= Group.FEWEST_PEOPLE) {
      samples.add(Group.ALL, AccuracyMeasure.DISTINCT, Samples.error(people.count(), truth));
    }
  }
}
