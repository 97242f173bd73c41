package throng.rivals.accuracy;

import static throng.rivals.accuracy.PlaceRecording.FIRST;
import static throng.rivals.accuracy.PlaceRecording.HOUR;
import static throng.rivals.accuracy.PlaceRecording.LENGTH;
import static throng.rivals.accuracy.Population.EPOCHS;

import java.util.ArrayList;
import java.util.List;
import throng.index.geometry.Figure;
import throng.model.Place;
import throng.model.VisitorLadder;
import throng.proxy.places.PlaceShapes;
import throng.proxy.places.PlaceTally;

/** What the proxies counted at many squares, with no holdback, beside who really was there. */
final class PlaceErrorSamples {
  /** Fewer are blank once they are held back. */
  private static final int FEWEST = 100;

  private static final int EPOCHS_APART = 37;
  private static final int SLOTS_APART = 5;

  /**
   * One count.
   *
   * @param epochs those of its window; 1 for the phones present
   * @param staying the more of those present at the window's two ends
   * @param atEdge the share of its visits that stayed at the edge
   */
  record Sample(
      String place,
      double breadth,
      boolean minStay,
      int epochs,
      int counted,
      int staying,
      double atEdge,
      int truth) {
    String kind() {
      if (epochs == 1) {
        return "Present";
      }
      return minStay ? "Stayers" : "Visitors";
    }

    /** The share of those counted who were at neither end. */
    double passing() {
      return Math.max(0, 1 - (double) staying / counted);
    }
  }

  private PlaceErrorSamples() {}

  static List<Sample> of(Population population) {
    List<Place> places = StudyPlaces.scattered(population);
    PlaceRecording recording = PlaceRecording.of(population, places);
    List<PlaceShapes.Shape> shapes = new PlaceShapes(places).all();
    List<Sample> samples = new ArrayList<>();
    for (Place place : places) {
      int id = place.id();
      String name =
          population.city() + "/" + population.phones() + "/" + population.seed() + "/" + id;
      double breadth = Figure.of(shapes.get(id - 1).outline()).breadth();
      TrueStays truth = recording.truth().get(id - 1);
      int[] present = truth.present();
      for (int at = 0; at < LENGTH; at += EPOCHS_APART) {
        int counted = recording.everyone().get(at).present(id);
        double atEdge = shareAtEdge(recording.everyone(), id, at, at);
        samples.add(new Sample(name, breadth, false, 1, counted, counted, atEdge, present[at]));
      }
      for (int end = HOUR; end <= LENGTH; end += SLOTS_APART * EPOCHS.perSlot()) {
        long[] starts = VisitorLadder.starts(EPOCHS.slot(FIRST + end));
        // One start of each order of length.
        for (int rung = 0; rung < starts.length; rung += 1 + rung / 2) {
          int from = (int) (starts[rung] * EPOCHS.perSlot() - FIRST);
          for (boolean minStay : from < 0 ? List.<Boolean>of() : List.of(false, true)) {
            List<PlaceTally> tallies = minStay ? recording.stayers() : recording.everyone();
            PlaceTally last = tallies.get(end - 1);
            samples.add(
                new Sample(
                    name,
                    breadth,
                    minStay,
                    end - from,
                    last.visitors(id, starts.length)[rung],
                    Math.max(tallies.get(from).present(id), last.present(id)),
                    shareAtEdge(tallies, id, from, end - 1),
                    truth.visitors(from, end, minStay ? PlaceRecording.MIN_STAY : 0)));
          }
        }
      }
    }
    samples.removeIf(sample -> sample.counted < FEWEST);
    return samples;
  }

  private static double shareAtEdge(List<PlaceTally> tallies, int id, int first, int last) {
    PlaceTally start = tallies.get(first);
    PlaceTally end = tallies.get(last);
    int edge = end.atEdge(id) + end.edgeVisits(id) - start.edgeVisits(id);
    int visits = start.present(id) + end.visits(id) - start.visits(id);
    int midnight = (int) (Population.epoch("00:00") - FIRST);
    if (first < midnight && midnight <= last) {
      PlaceTally eve = tallies.get(midnight - 1);
      edge += eve.edgeVisits(id);
      visits += eve.visits(id) - eve.present(id);
    }
    return (double) edge / Math.max(1, visits);
  }
}
