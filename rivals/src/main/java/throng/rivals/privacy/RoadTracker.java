package throng.rivals.privacy;

import it.unimi.dsi.fastutil.floats.FloatArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import throng.city.City;
import throng.model.Bounds;
import throng.model.Grid;
import throng.model.Wgs84;

/**
 * Finds a car's likeliest tile in each epoch from evidence about tiles, with hindsight. It is a
 * hidden Markov model, solved forward and backward, of a car that keeps its pace along Halvern's
 * avenues and motorways and seldom turns. So one sighting also tells about the minutes around it.
 */
final class RoadTracker {
  /** Metres between the points of a road; the next two are in points. */
  private static final int STEP = 100;

  private static final int AVENUES = 12;
  private static final int MOTORWAYS = 48;

  /** Points an epoch, with stops at lights. */
  private static final double AVENUE_SPEED = 1.05;

  private static final double MOTORWAY_SPEED = 2.4;
  private static final double[] PACES = {0.8, 0.92, 1.04, 1.16};

  /** The chance of each turn at a junction: onto a motorway, off one, and between avenues. */
  private static final double ONTO_MOTORWAY = 0.08;

  private static final double OFF_MOTORWAY = 0.006;
  private static final double BETWEEN_AVENUES = 0.1;

  /** The share that each epoch spreads over all states, for a car that leaves the model. */
  private static final double ANYWHERE = 1e-5;

  private record Car(int x, int y, int east, int north, int pace) {
    boolean on(int spacing) {
      return (east == 0 ? x : y) % spacing == 0;
    }

    Car ahead() {
      return new Car(x + east, y + north, east, north, pace);
    }

    Car turned(int side) {
      return new Car(x, y, -north * side, east * side, pace);
    }
  }

  private final Grid grid;
  private final Object2IntMap<Car> states = new Object2IntOpenHashMap<>();
  private final IntArrayList tiles = new IntArrayList();
  private final IntArrayList sources = new IntArrayList();
  private final IntArrayList targets = new IntArrayList();
  private final FloatArrayList chances = new FloatArrayList();
  private final float[] prior;

  RoadTracker(Grid grid) {
    this.grid = grid;
    List<Car> cars = layRoads();
    prior = new float[cars.size()];
    for (int state = 0; state < prior.length; state++) {
      Car car = cars.get(state);
      prior[state] = car.on(MOTORWAYS) ? 4 : 1;
      double steps = PACES[car.pace] * (car.on(MOTORWAYS) ? MOTORWAY_SPEED : AVENUE_SPEED);
      drive(state, car, (int) steps, 1 - steps % 1);
      drive(state, car, (int) steps + 1, steps % 1);
    }
  }

  /**
   * The likeliest tile of each epoch.
   *
   * @param evidence by epoch and tile, in proportion to the chance of what was seen were the car
   *     there
   */
  int[] follow(double[][] evidence) {
    float[][] forward = new float[evidence.length][];
    for (int epoch = 0; epoch < evidence.length; epoch++) {
      float[] before = epoch == 0 ? prior : move(forward[epoch - 1], sources, targets);
      forward[epoch] = weigh(before, evidence[epoch]);
    }
    int[] named = new int[evidence.length];
    float[] backward = new float[prior.length];
    Arrays.fill(backward, 1);
    for (int epoch = evidence.length - 1; epoch >= 0; epoch--) {
      double[] belief = new double[grid.tiles()];
      for (int state = 0; state < prior.length; state++) {
        belief[tiles.getInt(state)] += (double) forward[epoch][state] * backward[state];
      }
      named[epoch] = likeliest(belief);
      backward = move(weigh(backward, evidence[epoch]), targets, sources);
    }
    return named;
  }

  static int likeliest(double[] tiles) {
    return IntStream.range(0, tiles.length).reduce(0, (a, b) -> tiles[b] > tiles[a] ? b : a);
  }

  /** Multiplies by the evidence, and scales to a sum of 1. */
  private float[] weigh(float[] belief, double[] evidence) {
    double sum = 0;
    for (int state = 0; state < belief.length; state++) {
      sum += belief[state] * evidence[tiles.getInt(state)];
    }
    float[] weighed = new float[belief.length];
    for (int state = 0; state < belief.length; state++) {
      weighed[state] = (float) (belief[state] * evidence[tiles.getInt(state)] / sum);
    }
    return weighed;
  }

  private float[] move(float[] belief, IntArrayList from, IntArrayList to) {
    float[] moved = new float[belief.length];
    Arrays.fill(moved, (float) (ANYWHERE / moved.length));
    for (int i = 0; i < chances.size(); i++) {
      moved[to.getInt(i)] += belief[from.getInt(i)] * chances.getFloat(i);
    }
    return moved;
  }

  private List<Car> layRoads() {
    Bounds city = City.HALVERN.bounds();
    double longitude = (city.west() + city.east()) / 2;
    double latitude = (city.south() + city.north()) / 2;
    double east = STEP / Wgs84.metresPerDegreeOfLongitude(latitude);
    double north = STEP / Wgs84.metresPerDegreeOfLatitude(latitude);
    int reach = (int) ((city.east() - longitude) / east);
    List<Car> cars = new ArrayList<>();
    for (int x = -reach; x <= reach; x++) {
      for (int y = -reach; y <= reach; y++) {
        long cell =
            grid.cellAt(Phones.units(longitude + x * east), Phones.units(latitude + y * north));
        for (int pace = 0; cell >= 0 && pace < PACES.length; pace++) {
          Car car = new Car(x, y, 1, 0, pace);
          for (int turns = 0; turns < 4; turns++, car = car.turned(1)) {
            if (car.on(AVENUES)) {
              states.put(car, cars.size());
              cars.add(car);
              tiles.add(grid.tileOfCell(cell));
            }
          }
        }
      }
    }
    return cars;
  }

  /** Adds the moves from a state that end some steps on from {@code car}. */
  private void drive(int state, Car car, int steps, double chance) {
    if (!states.containsKey(car)) {
      return;
    }
    if (steps == 0) {
      sources.add(state);
      targets.add(states.getInt(car));
      chances.add((float) chance);
      return;
    }
    Car next = car.ahead();
    Car left = next.turned(1);
    double turn = 0;
    if (left.on(AVENUES)) {
      turn =
          left.on(MOTORWAYS) ? ONTO_MOTORWAY : car.on(MOTORWAYS) ? OFF_MOTORWAY : BETWEEN_AVENUES;
      drive(state, left, steps - 1, chance * turn);
      drive(state, next.turned(-1), steps - 1, chance * turn);
    }
    drive(state, next, steps - 1, chance * (1 - 2 * turn));
  }
}
