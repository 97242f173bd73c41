package throng.rivals.flows;

import java.util.ArrayList;
import java.util.List;
import org.locationtech.jts.geom.Envelope;
import throng.city.Fix;
import throng.city.Landmark;
import throng.city.Simulation;

/** Where a simulated person really stayed, and what they visited. Times are Unix seconds. */
final class Diary {
  /** The simulator has hardly any rest of 10 to 20 minutes, so two such samples make a stay. */
  private static final int SAMPLE_SECONDS = 600;

  private static final int EDGE_SECONDS = 5;
  private static final int LOOK_SECONDS = 10;
  static final int MIN_VISIT_SECONDS = 60;

  record Stay(double longitude, double latitude, long from, long to) {}

  record Visit(int place, long from, long to) {}

  private final Simulation simulation;
  private final List<Landmark> places;
  private final Envelope[] boxes;
  private final Fix fix = new Fix();

  Diary(Simulation simulation, List<Landmark> places) {
    this.simulation = simulation;
    this.places = places;
    boxes =
        places.stream()
            .map(place -> place.outline().getEnvelopeInternal())
            .toArray(Envelope[]::new);
  }

  List<Stay> stays(int phone, long from, long to) {
    List<Stay> stays = new ArrayList<>();
    locate(phone, from);
    Stay rest = new Stay(fix.longitude(), fix.latitude(), from, from);
    for (long time = from + SAMPLE_SECONDS; time <= to + SAMPLE_SECONDS; time += SAMPLE_SECONDS) {
      if (!isAt(phone, time, rest) || time > to) {
        Stay next = new Stay(fix.longitude(), fix.latitude(), time, time);
        long last = time - SAMPLE_SECONDS;
        if (last > rest.from) {
          stays.add(
              new Stay(
                  rest.longitude,
                  rest.latitude,
                  edge(phone, rest, rest.from, rest.from - SAMPLE_SECONDS),
                  edge(phone, rest, last, time)));
        }
        rest = next;
      }
    }
    return stays;
  }

  /** One that has not ended lasts for ever. */
  List<Visit> visits(int phone, List<Stay> stays, long from, long to) {
    List<Visit> visits = new ArrayList<>();
    Visit open = new Visit(-1, from, Long.MAX_VALUE);
    int next = 0;
    for (long time = from + phone % LOOK_SECONDS; time < to; time += LOOK_SECONDS) {
      locate(phone, time);
      int place = placeOfFix();
      if (place != open.place) {
        long crossed = crossing(phone, place, time);
        if (open.place >= 0 && crossed - open.from >= MIN_VISIT_SECONDS) {
          visits.add(new Visit(open.place, open.from, crossed));
        }
        open = new Visit(place, crossed, Long.MAX_VALUE);
      }
      while (next < stays.size() && stays.get(next).to < time) {
        next++;
      }
      if (next < stays.size() && stays.get(next).from <= time) {
        time += (stays.get(next).to - time) / LOOK_SECONDS * LOOK_SECONDS;
      }
    }
    if (open.place >= 0) {
      visits.add(open);
    }
    return visits;
  }

  /** To the second: a train is at a stop for 54 s, which two looks may take for a minute. */
  private long crossing(int phone, int place, long seen) {
    long time = seen;
    do {
      locate(phone, --time);
    } while (placeOfFix() == place && seen - time < LOOK_SECONDS);
    return time + 1;
  }

  private int placeOfFix() {
    for (int place = 0; place < boxes.length; place++) {
      if (boxes[place].contains(fix.longitude(), fix.latitude())
          && places.get(place).contains(fix.longitude(), fix.latitude())) {
        return place;
      }
    }
    return -1;
  }

  /** The last time at a point, from one when the phone is there towards one when it is not. */
  private long edge(int phone, Stay point, long inside, long outside) {
    while (Math.abs(inside - outside) > EDGE_SECONDS) {
      long middle = (inside + outside) / 2;
      if (isAt(phone, middle, point)) {
        inside = middle;
      } else {
        outside = middle;
      }
    }
    return inside;
  }

  private boolean isAt(int phone, long time, Stay point) {
    locate(phone, time);
    return Math.abs(fix.longitude() - point.longitude) + Math.abs(fix.latitude() - point.latitude)
        < 1e-8;
  }

  private void locate(int phone, long time) {
    simulation.locate(phone, time * 1000, fix);
  }
}
