package throng.rivals.accuracy;

import static java.util.Objects.requireNonNull;
import static throng.rivals.accuracy.PlaceRecording.FIRST;
import static throng.rivals.accuracy.PlaceRecording.HOUR;
import static throng.rivals.accuracy.PlaceRecording.LENGTH;
import static throng.rivals.accuracy.Population.EPOCHS;
import static throng.rivals.accuracy.Population.EPOCHS_A_MINUTE;

import com.google.common.collect.Range;
import com.google.common.primitives.Longs;
import java.time.ZoneOffset;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;
import throng.cloak.Holdback;
import throng.index.counts.Approximation;
import throng.index.forecast.Experience;
import throng.index.forecast.Forecast;
import throng.index.forecast.Precedents;
import throng.index.geometry.Figure;
import throng.index.places.PlaceAnswer;
import throng.index.places.PlaceAnswers;
import throng.index.places.PlaceErrors;
import throng.index.places.PlaceHistory;
import throng.index.places.PlaceSample;
import throng.model.Parameters;
import throng.model.Place;
import throng.model.PlaceBlock;
import throng.proxy.places.PlaceCloak;
import throng.proxy.places.PlaceIndex;
import throng.proxy.places.PlaceShapes;
import throng.proxy.places.PlaceTally;

/** Releases a {@link PlaceRecording} under one secret, asks about it, and scores the answers. */
final class PlaceTrial {
  static final List<Integer> MINUTES_AHEAD = List.of(5, 15);

  private static final int DAY = 24 * HOUR;
  private static final int WINDOWS = 300;
  private static final int SHORTEST = 2 * EPOCHS_A_MINUTE;
  private static final int CROWD = 500;
  private static final int SMALL_CROWD = 150;
  private static final Range<Integer> QUIET_DAY = Range.closed(400, 1200);

  /** It does not keep step with the trains. */
  private static final int EPOCHS_APART = 7;

  /** What is asked, in the order of the table. */
  enum Row {
    PRESENT("Landmarks: present, 500+"),
    PRESENT_FEW("Landmarks: present, 150 to 499"),
    VISITORS("Landmarks: visitors, 500+"),
    STAYERS("Landmarks: stayers, 500+"),
    VISITORS_FEW("Landmarks: stayers, 150 to 499"),
    PRESENT_STREET("Streets: present, 150+"),
    STREET("Streets: visitors, 500+"),
    STREET_STAYERS("Streets: stayers, 500+"),
    QUIET("A quiet day: visitors, 400 to 1,200"),
    QUIET_STAYERS("A quiet day: stayers, 400 to 1,200");

    final String label;

    Row(String label) {
      this.label = label;
    }
  }

  /** Where and when a forecast is made. */
  enum Scene {
    STADIUM("The stadium, filling and emptying"),
    STATION("The main station"),
    ELSEWHERE("Anywhere else");

    final String label;

    Scene(String label) {
      this.label = label;
    }

    String group(int minutes, boolean withYesterday) {
      return name() + minutes + withYesterday;
    }
  }

  /** What a sample is. */
  enum Score {
    /** As a percentage of the truth; -100 if there is no estimate. */
    ERROR,
    /** 100 if the range holds the truth, and otherwise 0. */
    HELD,
    /** The range's, as a percentage of the truth. */
    WIDTH,
    /** In people, of a forecast. */
    MISS,
    /** In people, of taking the present estimate for the future's. */
    MISS_OF_NOW,
    /** 1 if a window's range lies above that of a window around it, and otherwise 0. */
    ABOVE_OUTER,
    /** The street stop's visitors from 17:03 to 17:18, as a percentage of the station's. */
    STOP_TO_STATION
  }

  private final List<Place> places;
  private final List<Figure> figures;
  private final PlaceRecording recording;
  private final Holdback holdback;
  private final SplittableRandom random;
  private final Samples<Score> samples;

  PlaceTrial(
      List<Place> places,
      PlaceRecording recording,
      long secret,
      double scale,
      Samples<Score> samples) {
    this.places = places;
    figures =
        new PlaceShapes(places).all().stream().map(shape -> Figure.of(shape.outline())).toList();
    this.recording = recording;
    this.samples = samples;
    holdback = new Holdback(Longs.toByteArray(secret), scale);
    random = new SplittableRandom(secret);
  }

  void run() {
    List<NavigableMap<Long, PlaceSample>> everyone = release(recording.everyone());
    List<NavigableMap<Long, PlaceSample>> stayers = release(recording.stayers());
    for (Place place : places) {
      TrueStays truth = recording.truth().get(place.id() - 1);
      NavigableMap<Long, PlaceSample> stored = everyone.get(place.id() - 1);
      PlaceAnswers all = answers(place, stored, 0);
      int[] present = truth.present();
      double[] estimates =
          stored.values().stream()
              .mapToDouble(each -> all.present(each).estimate().value())
              .toArray();
      for (int epoch = LENGTH - DAY; epoch < LENGTH; epoch += EPOCHS_APART) {
        if (present[epoch] >= SMALL_CROWD) {
          PlaceAnswer answer = all.present(requireNonNull(stored.get(FIRST + epoch)));
          Row row = present[epoch] >= CROWD ? Row.PRESENT : Row.PRESENT_FEW;
          score(
              place.id() > StudyPlaces.STADIUM ? Row.PRESENT_STREET : row, answer, present[epoch]);
          forecast(place, stored, estimates, present, epoch);
        }
      }
      windows(
          place, all, answers(place, stayers.get(place.id() - 1), PlaceRecording.MIN_STAY), truth);
    }
    samples.add("everyone", Score.STOP_TO_STATION, stopToStation(everyone));
    samples.add("stayers", Score.STOP_TO_STATION, stopToStation(stayers));
  }

  /** Each place's samples. */
  List<NavigableMap<Long, PlaceSample>> release(List<PlaceTally> tallies) {
    int k = Parameters.DEFAULT_K;
    PlaceIndex index = new PlaceIndex(EPOCHS, places);
    List<NavigableMap<Long, PlaceSample>> stored =
        Stream.<NavigableMap<Long, PlaceSample>>generate(TreeMap::new)
            .limit(places.size())
            .toList();
    for (int i = 0; i < LENGTH; i++) {
      long epoch = FIRST + i;
      PlaceBlock block =
          PlaceCloak.apply(
              k, holdback, epoch, PlaceBlock.FIRST_PARTITION, index, List.of(tallies.get(i)));
      for (PlaceBlock.Entry entry : block.entries()) {
        stored
            .get(entry.place() - 1)
            .put(epoch, new PlaceSample(epoch, FIRST, entry, k, holdback.scale(), 1));
      }
    }
    return stored;
  }

  /** Their lengths are spread evenly on a logarithmic scale, from 2 minutes to 24 hours. */
  private void windows(Place place, PlaceAnswers everyone, PlaceAnswers stayers, TrueStays truth) {
    for (int i = 0; i < WINDOWS; i++) {
      int length = (int) (SHORTEST * Math.pow((double) DAY / SHORTEST, random.nextDouble()));
      int to = random.nextInt(Math.max(length, LENGTH - DAY), LENGTH + 1);
      int from = to - length;
      PlaceAnswer answer = everyone.visitors(FIRST + from, FIRST + to);
      int visitors = truth.visitors(from, to, 0);
      boolean landmark = place.id() <= StudyPlaces.STADIUM;
      if (visitors >= CROWD) {
        score(landmark ? Row.VISITORS : Row.STREET, answer, visitors);
      }
      int stayed = truth.visitors(from, to, PlaceRecording.MIN_STAY);
      if (stayed >= (landmark ? SMALL_CROWD : CROWD)) {
        Row row = !landmark ? Row.STREET_STAYERS : stayed >= CROWD ? Row.STAYERS : Row.VISITORS_FEW;
        score(row, stayers.visitors(FIRST + from, FIRST + to), stayed);
      }
      int trim = Math.min(length / 3, random.nextInt(1, HOUR / 6));
      compare(everyone.visitors(FIRST + from + trim, FIRST + to - trim / 2), answer);
    }
    for (int to = DAY; to <= LENGTH; to += HOUR + EPOCHS_APART) {
      int visitors = truth.visitors(to - DAY, to, 0);
      if (QUIET_DAY.contains(visitors)) {
        score(Row.QUIET, everyone.visitors(FIRST + to - DAY, FIRST + to), visitors);
      }
      int stayed = truth.visitors(to - DAY, to, PlaceRecording.MIN_STAY);
      if (QUIET_DAY.contains(stayed)) {
        score(Row.QUIET_STAYERS, stayers.visitors(FIRST + to - DAY, FIRST + to), stayed);
      }
    }
  }

  private void compare(PlaceAnswer inner, PlaceAnswer around) {
    if (!inner.blank() && !around.blank()) {
      samples.add("", Score.ABOVE_OUTER, inner.estimate().low() > around.estimate().high() ? 1 : 0);
    }
  }

  /** The recording has no cells, so no vector has a say. */
  private void forecast(
      Place place,
      NavigableMap<Long, PlaceSample> stored,
      double[] estimates,
      int[] truth,
      int at) {
    long now = FIRST + at;
    PlaceSample sample = requireNonNull(stored.get(now));
    PlaceAnswer present = answers(place, stored, 0).present(sample);
    if (present.blank() || truth[at] < CROWD || at + HOUR / 4 >= LENGTH) {
      return;
    }
    Approximation same = present.estimate();
    boolean match = between(now, "14:30", "15:30") || between(now, "17:15", "17:35");
    Scene scene =
        place.id() == StudyPlaces.STATION
            ? Scene.STATION
            : place.id() == StudyPlaces.STADIUM && match ? Scene.STADIUM : Scene.ELSEWHERE;
    for (boolean withYesterday : at > DAY + HOUR ? List.of(false, true) : List.of(false)) {
      long oldest = withYesterday ? FIRST : now - DAY / 2;
      Forecast forecast =
          PlaceForecasts.of(
              now,
              same,
              epoch -> epoch < oldest ? Double.NaN : estimates[(int) (epoch - FIRST)],
              Precedents.days(Experience.hourOf(EPOCHS, now), ZoneOffset.UTC, List.of(1)));
      for (int minutes : MINUTES_AHEAD) {
        int ahead = minutes * EPOCHS_A_MINUTE;
        Approximation expected = forecast.estimate(now + ahead);
        String group = scene.group(minutes, withYesterday);
        samples.add(group, Score.MISS, Math.abs(expected.value() - truth[at + ahead]));
        samples.add(group, Score.MISS_OF_NOW, Math.abs(same.value() - truth[at + ahead]));
        addRange(group, expected, truth[at + ahead]);
      }
    }
  }

  private static boolean between(long epoch, String from, String to) {
    return Math.floorMod(epoch - Population.epoch(from), DAY)
        < Population.epoch(to) - Population.epoch(from);
  }

  /** A place with no estimate has its {@code count}. */
  private double stopToStation(List<NavigableMap<Long, PlaceSample>> stored) {
    double[] visitors =
        Stream.of(StudyPlaces.STREET_STOP, StudyPlaces.STATION)
            .map(place -> answers(places.get(place - 1), stored.get(place - 1), 0))
            .map(each -> each.visitors(Population.epoch("17:03"), Population.epoch("17:18")))
            .mapToDouble(each -> each.blank() ? each.count() : each.estimate().value())
            .toArray();
    return 100 * visitors[0] / visitors[1];
  }

  private PlaceAnswers answers(Place place, NavigableMap<Long, PlaceSample> stored, int minStay) {
    PlaceErrors errors =
        new PlaceErrors(figures.get(place.id() - 1), minStay * EPOCHS.lengthMillis());
    return new PlaceAnswers(EPOCHS, PlaceHistory.of(stored), errors);
  }

  private void score(Row row, PlaceAnswer answer, int truth) {
    Approximation estimate = answer.estimate();
    samples.add(
        row.name(), Score.ERROR, answer.blank() ? -100 : 100 * (estimate.value() / truth - 1));
    if (!answer.blank()) {
      addRange(row.name(), estimate, truth);
    }
  }

  private void addRange(String group, Approximation estimate, int truth) {
    double low = Math.max(0, estimate.low());
    samples.add(group, Score.HELD, low <= truth && truth <= estimate.high() ? 100 : 0);
    samples.add(group, Score.WIDTH, 100 * (estimate.high() - low) / Math.max(1, truth));
  }
}
