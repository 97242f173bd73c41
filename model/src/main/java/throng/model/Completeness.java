package throng.model;

import com.google.common.collect.Iterables;
import com.google.common.collect.Ordering;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Where an epoch's count is whole, and how many phones it lacks elsewhere. The ground is a fixed
 * tree of <em>patches</em>: the service area, its districts, their squares of 4 by 4 tiles, and
 * their tiles. A patch is listed only if its parent is.
 *
 * @param admitted the share of phones that were not shed, of {@link #WHOLE}
 * @param reached a further share of those, while tables refill after shedding
 * @param whole the service area, with id 0. Its numbers include phones that have no position.
 * @param districts by their numbers
 * @param squares by their south-west tiles
 * @param bounded an area that cuts a patch is complete only if it would be with all the patch's
 *     missing phones. Otherwise, as before cluster version 7, it takes its share of them.
 */
public record Completeness(
    int admitted,
    int reached,
    Patch whole,
    List<Patch> districts,
    List<Patch> squares,
    List<Patch> tiles,
    boolean bounded) {
  public static final int WHOLE = 10_000;
  public static final int MAX_SQUARES = 4096;
  public static final int MAX_TILES = 2048;

  /** An epoch in which every source was complete. */
  public static final Completeness COMPLETE = everywhere(State.COMPLETE);

  /** A state is stored as its place in this list. */
  private static final List<State> STORED_STATES =
      List.of(
          State.COMPLETE,
          State.UNDECLARED,
          State.SHORT,
          State.UNKNOWN,
          State.UNLOCATED,
          State.FALLEN);

  private static final int SQUARES_OF_DISTRICT = 16;

  /** An area that lacks more of its phones is not complete, whatever its sources are. */
  public static final double MOST_MISSING = 0.02;

  /**
   * Nor is one with more lapsed phones. The promise is 5% of 8,000, and this leaves three
   * deviations of the holdback.
   */
  public static final double MOST_LAPSED = 0.04;

  /** What the sources that serve some ground are, from the best to the worst. */
  public enum State {
    COMPLETE,
    /** There is none, or one does not say how many rows it received. */
    UNDECLARED,
    /**
     * Many of one's phones have gone at once, and may have switched off. From cluster version 6.
     */
    FALLEN,
    /** One is not complete, and its loss is in {@link Patch#missing}. */
    SHORT,
    /** One is not complete, and its loss is known only for the whole service area. */
    UNLOCATED,
    /** One is not complete, and nobody can tell its loss. */
    UNKNOWN;

    public State worse(State other) {
      return Ordering.natural().max(this, other);
    }
  }

  /**
   * A state that concerns only so many phones, and so holds only in an area of which they are a
   * large enough share. From cluster version 8.
   *
   * @param phones as held back
   * @param state {@link State#COMPLETE} if its phones only add to those of other doubts
   */
  public record Doubt(long phones, State state) {
    public static final Doubt NONE = new Doubt(0, State.COMPLETE);

    /** Half of {@link #MOST_MISSING}, since the phones may be twice as many. */
    public static final double MOST_DOUBTED = 0.01;

    public Doubt {
      if (phones < 0 || (phones == 0 && state != State.COMPLETE)) {
        throw new IllegalArgumentException("a doubt needs phones");
      }
    }

    public Doubt plus(Doubt other) {
      return other.phones == 0 ? this : new Doubt(phones + other.phones, state.worse(other.state));
    }

    /** What holds in an area that may lack so many others, and surely has so many with those. */
    public State among(double missing, double all) {
      boolean matters = phones > MOST_DOUBTED * all || phones + missing > MOST_MISSING * all;
      return matters ? state : State.COMPLETE;
    }

    private void write(Output out) {
      out.unsigned(phones);
      if (phones > 0) {
        out.unsigned(Math.floorMod(STORED_STATES.indexOf(state) - 1, STORED_STATES.size()));
      }
    }

    private static Doubt read(Input in) {
      int phones = in.count();
      int states = STORED_STATES.size();
      return phones == 0
          ? NONE
          : new Doubt(phones, STORED_STATES.get((1 + in.upTo(states - 1)) % states));
    }
  }

  /**
   * The phones that were counted in a patch, and those that it lacks. All are held back, and
   * include its children's.
   *
   * @param lapsed about how many more are between two reports that are over a carry apart
   * @param spread of a tile: the deviation of the loss from place to place within it, in
   *     hundredths. Where areas are {@link #bounded}, it is at least 1 if the loss may be all in
   *     one place.
   * @param state that of its <em>rest</em>: the ground that is in no listed child
   * @param doubt about phones that may be anywhere in it. Its children's are further ones.
   */
  public record Patch(
      int id, long present, long missing, long lapsed, int spread, State state, Doubt doubt) {
    public static final int FULL_SPREAD = 100;

    public Patch {
      if (id < 0 || present < 0 || missing < 0 || lapsed < 0 || spread < 0) {
        throw new IllegalArgumentException("a patch's numbers can't be negative");
      }
    }

    /** One with no doubt. */
    public Patch(int id, long present, long missing, long lapsed, int spread, State state) {
      this(id, present, missing, lapsed, spread, state, Doubt.NONE);
    }

    /** One with no lapsed phones, whose loss is even. */
    public Patch(int id, long present, long missing, State state) {
      this(id, present, missing, 0, 0, state);
    }

    /** The share of its phones that are missing. */
    public double loss() {
      return missing / Math.max(1, (double) present + (double) missing);
    }

    private void write(Output out, int lastId, boolean doubts) {
      out.unsigned(id - lastId)
          .unsigned(present)
          .unsigned(missing)
          .unsigned(lapsed)
          .unsigned(spread)
          .unsigned(STORED_STATES.indexOf(state));
      if (doubts) {
        doubt.write(out);
      }
    }

    private static Patch read(Input in, int lastId, boolean doubts) {
      return new Patch(
          lastId + in.upTo(Integer.MAX_VALUE - lastId),
          in.count(),
          in.count(),
          in.count(),
          in.upTo(FULL_SPREAD),
          STORED_STATES.get(in.upTo(STORED_STATES.size() - 1)),
          doubts ? Doubt.read(in) : Doubt.NONE);
    }
  }

  public Completeness {
    districts = byId(districts);
    squares = byId(squares);
    tiles = byId(tiles);
    if (Math.min(admitted, reached) < 0 || Math.max(admitted, reached) > WHOLE) {
      throw new IllegalArgumentException("a share must be from 0 to " + WHOLE);
    }
  }

  /** One whose areas are not {@link #bounded}. */
  public Completeness(
      int admitted,
      int reached,
      Patch whole,
      List<Patch> districts,
      List<Patch> squares,
      List<Patch> tiles) {
    this(admitted, reached, whole, districts, squares, tiles, false);
  }

  /** An epoch that shed nothing and lists no patch. */
  public static Completeness everywhere(State state) {
    return unlisted(WHOLE, WHOLE, state);
  }

  /** An epoch that lists no patch. */
  public static Completeness unlisted(int admitted, int reached, State state) {
    return new Completeness(
        admitted, reached, new Patch(0, 0, 0, state), List.of(), List.of(), List.of());
  }

  /** The most squares and tiles that an epoch lists. */
  public static int maxUnderDistricts(Grid grid) {
    long squares = (long) SQUARES_OF_DISTRICT * grid.districts();
    return (int) Math.min(MAX_SQUARES, squares) + Math.min(MAX_TILES, grid.tiles());
  }

  /** The index in one of the lists of the first patch from an id on. It tries a guess first. */
  public static int ceiling(List<Patch> patches, int id, int guess) {
    int low = guess > 0 && patches.get(guess - 1).id < id ? guess : 0;
    int high = guess < patches.size() && patches.get(guess).id >= id ? guess : patches.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (patches.get(middle).id < id) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** How many patches it lists, beside the whole. */
  public int listed() {
    return districts.size() + squares.size() + tiles.size();
  }

  /** Whether some patch has a {@link Doubt}. */
  public boolean hasDoubts() {
    return Iterables.any(
        Iterables.concat(List.of(whole), districts, squares, tiles), each -> each.doubt.phones > 0);
  }

  /** The coverage of the whole service area. */
  public Coverage overall() {
    State worst = whole.state;
    Doubt doubt = whole.doubt;
    // Every epoch of every count comes here, and nearly all list nothing.
    if (listed() > 0) {
      for (Patch each : Iterables.concat(districts, squares, tiles)) {
        worst = worst.worse(each.state);
        doubt = doubt.plus(each.doubt);
      }
    }
    return asWhole(worst == State.UNLOCATED ? State.SHORT : worst, doubt);
  }

  /** The coverage of an area that has the service area's own numbers, in some state. */
  public Coverage asWhole(State state) {
    return asWhole(state, whole.doubt);
  }

  private Coverage asWhole(State state, Doubt doubt) {
    double others = (double) whole.present + (double) whole.missing;
    State worst = state.worse(doubt.among((double) whole.missing, others));
    return of(tooManyLapsed((double) whole.lapsed, others) ? State.UNKNOWN : worst, whole.loss());
  }

  /** Whether so many lapsed phones leave the coverage of so many others unknown. */
  public static boolean tooManyLapsed(double lapsed, double others) {
    return lapsed > MOST_LAPSED * (lapsed + others);
  }

  /**
   * The coverage of an area.
   *
   * @param worst of the ground that it overlaps
   * @param loss the share of its phones that are missing
   */
  public Coverage of(State worst, double loss) {
    double kept = (double) admitted * reached / WHOLE / WHOLE;
    if (worst == State.UNKNOWN || worst == State.UNLOCATED) {
      return Coverage.incomplete(Double.NaN);
    }
    if (worst == State.SHORT || kept < 1 || loss > MOST_MISSING) {
      return Coverage.incomplete(kept * (1 - loss));
    }
    if (worst == State.FALLEN) {
      return Coverage.FALLEN;
    }
    return worst == State.UNDECLARED ? Coverage.unstated(1) : Coverage.COMPLETE;
  }

  void write(Output out, boolean doubts) {
    whole.write(out.unsigned(WHOLE - admitted).unsigned(WHOLE - reached), 0, doubts);
    for (List<Patch> patches : List.of(districts, squares, tiles)) {
      out.unsigned(patches.size());
      for (int i = 0; i < patches.size(); i++) {
        patches.get(i).write(out, i == 0 ? 0 : patches.get(i - 1).id, doubts);
      }
    }
  }

  static Completeness read(Input in, boolean bounded, boolean doubts) {
    return new Completeness(
        WHOLE - in.upTo(WHOLE),
        WHOLE - in.upTo(WHOLE),
        Patch.read(in, 0, doubts),
        readPatches(in, doubts),
        readPatches(in, doubts),
        readPatches(in, doubts),
        bounded);
  }

  private static List<Patch> readPatches(Input in, boolean doubts) {
    List<Patch> patches = new ArrayList<>();
    for (int left = in.length(); left > 0; left--) {
      patches.add(Patch.read(in, patches.isEmpty() ? 0 : Iterables.getLast(patches).id, doubts));
    }
    return patches;
  }

  private static List<Patch> byId(List<Patch> patches) {
    return patches.isEmpty()
        ? List.of()
        : patches.stream().sorted(Comparator.comparingInt(Patch::id)).toList();
  }
}
