package throng.index.geometry;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.CoordinateList;

/**
 * Finds the outline of all the ground that an area covers as it slides along a straight line.
 *
 * <p>A line in the slide's direction meets {@linkplain EdgeRun runs} that face backwards and
 * forwards in turn. The forward ones move to the end of the slide and the backward ones stay. Where
 * the <em>gap </em> from a forward run to the next backward one is shorter than the slide, it
 * closes and both vanish. This class moves such a line across the area, keeps the parts of runs
 * that are left, and joins them with edges in the slide's direction.
 */
public final class SweptOutline {
  /** The open ground behind a backward run, or ahead of a forward one, or between the two. */
  private record Gap(@Nullable EdgeRun behind, @Nullable EdgeRun ahead) {}

  private record End(double across, double along, int part, boolean start) {}

  private final Translation translation;

  /** The runs that the line meets, from back to front; as many of one kind as of the other. */
  private final List<EdgeRun> forward = new ArrayList<>();

  private final List<EdgeRun> backward = new ArrayList<>();
  private final List<Gap> gaps = new ArrayList<>();
  private final Map<Gap, Double> openSince = new HashMap<>();
  private final List<List<Coordinate>> parts = new ArrayList<>();
  private final List<End> ends = new ArrayList<>();

  private SweptOutline(Translation translation) {
    this.translation = translation;
  }

  /** Takes and gives closed rings with the inside on their left. The slide starts at an offset. */
  public static List<Coordinate[]> of(
      List<Coordinate[]> rings, double east, double north, Translation translation) {
    List<EdgeRun> runs = new ArrayList<>();
    rings.forEach(ring -> runs.addAll(EdgeRun.split(ring, translation)));
    if (rings.size() == 1 && turns(runs) == 2) {
      return List.<Coordinate[]>of(withNoGap(runs, east, north, translation));
    }
    SweptOutline sweep = new SweptOutline(translation);
    sweep.cross(runs);
    return sweep.join(east, north);
  }

  /** How often one ring's runs change between facing forwards and backwards. */
  private static int turns(List<EdgeRun> runs) {
    int turns = 0;
    for (int i = 0; i < runs.size(); i++) {
      turns += runs.get(i).leads() == runs.get((i + 1) % runs.size()).leads() ? 0 : 1;
    }
    return turns;
  }

  /** For a ring with one front and one back, as any convex one has. */
  private static Coordinate[] withNoGap(
      List<EdgeRun> runs, double east, double north, Translation translation) {
    CoordinateList ring = new CoordinateList();
    for (EdgeRun run : runs) {
      for (Coordinate point : run.inRingOrder()) {
        Coordinate slid = run.leads() ? translation.apply(point) : point;
        ring.add(new Coordinate(slid.x + east, slid.y + north), /* allowRepeated= */ false);
      }
    }
    ring.closeRing();
    return ring.toCoordinateArray();
  }

  private void cross(List<EdgeRun> runs) {
    List<EdgeRun> ending = new ArrayList<>(runs);
    ending.sort(Comparator.comparingDouble(EdgeRun::end));
    runs.sort(Comparator.comparingDouble(EdgeRun::start));
    int started = 0;
    int ended = 0;
    while (ended < runs.size()) {
      double line = ending.get(ended).end();
      if (started < runs.size()) {
        line = Math.min(line, runs.get(started).start());
      }
      for (; ended < runs.size() && ending.get(ended).end() == line; ended++) {
        met(ending.get(ended)).remove(ending.get(ended));
      }
      for (; started < runs.size() && runs.get(started).start() == line; started++) {
        EdgeRun run = runs.get(started);
        int found = Collections.binarySearch(met(run), run, EdgeRun::compareAlong);
        met(run).add(found < 0 ? -found - 1 : found, run);
      }
      updateGaps(line);
    }
  }

  private List<EdgeRun> met(EdgeRun run) {
    return run.leads() ? forward : backward;
  }

  /** Replaces the gaps that changed, which are all between an unchanged back and front. */
  private void updateGaps(double line) {
    int size = forward.size() + 1;
    int from = 0;
    while (from < Math.min(size, gaps.size()) && isCurrent(gaps.get(from), from)) {
      from++;
    }
    int oldTo = gaps.size();
    int to = size;
    while (Math.min(oldTo, to) > from && isCurrent(gaps.get(oldTo - 1), to - 1)) {
      oldTo--;
      to--;
    }
    List<Gap> changed = gaps.subList(from, oldTo);
    Set<Gap> closed = new LinkedHashSet<>(changed);
    changed.clear();
    for (int i = from; i < to; i++) {
      Gap gap = new Gap(behind(i), ahead(i));
      changed.add(gap);
      if (!closed.remove(gap)) {
        openSince.put(gap, line);
      }
    }
    closed.forEach(gap -> keepWhatIsLeft(gap, requireNonNull(openSince.remove(gap)), line));
  }

  private boolean isCurrent(Gap gap, int index) {
    return gap.behind == behind(index) && gap.ahead == ahead(index);
  }

  private @Nullable EdgeRun behind(int gap) {
    return gap == 0 ? null : forward.get(gap - 1);
  }

  private @Nullable EdgeRun ahead(int gap) {
    return gap == backward.size() ? null : backward.get(gap);
  }

  private void keepWhatIsLeft(Gap gap, double since, double until) {
    EdgeRun behind = gap.behind;
    EdgeRun ahead = gap.ahead;
    double opened = since;
    if (behind != null && ahead != null) {
      double at = since;
      double room = ahead.along(at) - behind.along(at) - translation.length();
      while (at < until) {
        double next = Math.min(until, Math.min(behind.nextPoint(at), ahead.nextPoint(at)));
        double nextRoom = ahead.along(next) - behind.along(next) - translation.length();
        if ((room > 0) != (nextRoom > 0)) {
          double turn = Math.min(next, at + (next - at) * room / (room - nextRoom));
          keep(gap, opened, room > 0 ? turn : opened);
          opened = turn;
        }
        at = next;
        room = nextRoom;
      }
      opened = room > 0 ? opened : until;
    }
    keep(gap, opened, until);
  }

  private void keep(Gap gap, double from, double to) {
    if (from < to && gap.behind != null) {
      add(Lists.transform(gap.behind.part(from, to), translation::apply), from, to);
    }
    if (from < to && gap.ahead != null) {
      add(gap.ahead.part(from, to), to, from);
    }
  }

  private void add(List<Coordinate> part, double start, double end) {
    // Adding zero turns a negative zero, which would sort apart, into zero.
    ends.add(new End(start + 0.0, translation.along(part.get(0)), parts.size(), true));
    ends.add(new End(end + 0.0, translation.along(part.get(part.size() - 1)), parts.size(), false));
    parts.add(part);
  }

  /** On each line, as many parts start as end, and they pair up like brackets. */
  private List<Coordinate[]> join(double east, double north) {
    ends.sort(Comparator.comparingDouble(End::across).thenComparingDouble(End::along));
    int[] next = new int[parts.size()];
    Deque<End> waiting = new ArrayDeque<>();
    for (End end : ends) {
      if (waiting.isEmpty() || waiting.element().start == end.start) {
        waiting.push(end);
      } else if (end.start) {
        next[waiting.pop().part] = end.part;
      } else {
        next[end.part] = waiting.pop().part;
      }
    }
    List<Coordinate[]> rings = new ArrayList<>();
    boolean[] joined = new boolean[parts.size()];
    for (int first = 0; first < parts.size(); first++) {
      CoordinateList ring = new CoordinateList();
      for (int part = first; !joined[part]; part = next[part]) {
        joined[part] = true;
        ring.addAll(parts.get(part), false);
      }
      if (ring.size() > 1) {
        ring.closeRing();
        Coordinate[] points = new Coordinate[ring.size()];
        Arrays.setAll(points, i -> new Coordinate(ring.get(i).x + east, ring.get(i).y + north));
        rings.add(points);
      }
    }
    return rings;
  }
}
