package throng.gateway.forecast;

import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.common.primitives.Doubles;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongToDoubleFunction;
import java.util.stream.IntStream;
import throng.gateway.answer.Lessons;
import throng.gateway.forecast.MarkCache.Sampled;
import throng.index.area.Area;
import throng.index.counts.Counts;
import throng.index.forecast.Calibration;
import throng.index.history.EpochSample;
import throng.model.Epochs;
import throng.protocol.EpochSummary;

/** Works out an area's {@link Lessons} at some marks. Those are numbered through all the parts. */
record AreaSeries(Epochs epochs, List<Sampled> parts) {
  /** A day's marks around this hour. So few are all estimated. */
  private static final int FEW = 120;

  /** Some marks of one part, which stand from an index on among all that are wanted. */
  private record Wanted(Marks marks, EpochSample.Subset subset, int from) {}

  /** By epoch, or NaN. */
  LongToDoubleFunction people() {
    int size = parts.stream().mapToInt(part -> part.sample().size()).sum();
    if (size > FEW) {
      double[] rough =
          Doubles.concat(parts.stream().map(AreaSeries::roughly).toArray(double[][]::new));
      int[] sample = Calibration.sample(rough);
      Calibration line = Calibration.fit(rough, sample, estimates(sample));
      if (line.isClose()) {
        for (int at = 0; at < size; at++) {
          rough[at] = line.apply(rough[at]);
        }
        return byEpoch(rough);
      }
    }
    return byEpoch(estimates(IntStream.range(0, size).toArray()));
  }

  private static double[] roughly(Sampled part) {
    return part.marks().scaled(part.sample().area(), part.sample().roughly());
  }

  /** At some rising marks. Those of one frame are counted in one pass. */
  private double[] estimates(int[] marks) {
    double[] people = new double[marks.length];
    for (List<Wanted> alike :
        Multimaps.asMap(Multimaps.index(byPart(marks), some -> some.marks.run.frame().rules()))
            .values()) {
      Counts counts = EpochSample.count(Lists.transform(alike, Wanted::subset));
      int counted = 0;
      for (Wanted some : alike) {
        Area area = some.subset.of().area();
        int index = some.from;
        for (int position : some.subset.positions()) {
          EpochSummary own = some.marks.run.present().get(position);
          EpochSummary renumbered = new EpochSummary(counted++, own.partitions(), own.totals());
          people[index++] =
              Lessons.teaches(area, own)
                  ? Lessons.of(area, counts, renumbered).people()
                  : Double.NaN;
        }
      }
    }
    return people;
  }

  private List<Wanted> byPart(int[] marks) {
    List<Wanted> wanted = new ArrayList<>();
    int from = 0;
    int first = 0;
    for (Sampled part : parts) {
      int found = Arrays.binarySearch(marks, first + part.sample().size());
      int[] positions = Arrays.copyOfRange(marks, from, found < 0 ? -found - 1 : found);
      for (int i = 0; i < positions.length; i++) {
        positions[i] -= first;
      }
      wanted.add(new Wanted(part.marks(), new EpochSample.Subset(part.sample(), positions), from));
      from += positions.length;
      first += part.sample().size();
    }
    return wanted;
  }

  private LongToDoubleFunction byEpoch(double[] people) {
    int perSlot = epochs.perSlot();
    int perHour = perSlot * SlotReader.SLOTS_AN_HOUR;
    float[] unknown = new float[SlotReader.SLOTS_AN_HOUR];
    Arrays.fill(unknown, Float.NaN);
    Long2ObjectMap<float[]> hours =
        new Long2ObjectOpenHashMap<>(people.length / unknown.length + 1);
    int index = 0;
    for (Sampled part : parts) {
      long[] marks = part.marks().epochs;
      for (int at = 0; at < marks.length; ) {
        long hour = Math.floorDiv(marks[at], perHour);
        float[] slots = hours.computeIfAbsent(hour, absent -> unknown.clone());
        for (; at < marks.length && marks[at] < (hour + 1) * perHour; at++) {
          slots[(int) (marks[at] - hour * perHour) / perSlot] = (float) people[index++];
        }
      }
    }
    return new SlotReader.People(hours, perHour, perSlot);
  }
}
