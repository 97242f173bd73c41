package throng.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.base.Joiner;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A change to flows. It holds from the first local midnight at or after its slot, so that a day has
 * one zoning, and one ration for each phone. Whatever is null stays as it was.
 *
 * @param places the ids of all flow places, rising
 * @param toggled from cluster version 8, in place of those: the runs of ids that become flow places
 *     or cease to be, each as its first and the one after its last
 * @param dropped from cluster version 8, the digest of a zoning that no kept day needs, and that is
 *     now null
 * @param droppedPlaces the same for its places
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record FlowChange(
    long fromSlot,
    @Nullable Boolean on,
    @Nullable Zoning zoning,
    @Nullable List<Integer> places,
    @Nullable List<Integer> toggled,
    @Nullable Digest dropped,
    @Nullable Digest droppedPlaces) {
  public static final int FIRST_VERSION = Build.VERSION_7;

  /** While flows are on, every other holdback is so many times as large, to make up for them. */
  public static final double HOLDBACK_FACTOR = 1.1;

  private static final int HOUR_SLOTS = (int) (3_600_000 / Epochs.SLOT_MILLIS);

  /** Flows that are turned off go on until midnight, which is at most so far away. */
  private static final int LAST_DAY_SLOTS = 26 * HOUR_SLOTS;

  public FlowChange {
    places = places == null ? null : List.copyOf(places);
    toggled = toggled == null ? null : List.copyOf(toggled);
  }

  public FlowChange(
      long fromSlot,
      @Nullable Boolean on,
      @Nullable Zoning zoning,
      @Nullable List<Integer> places) {
    this(fromSlot, on, zoning, places, null, null, null);
  }

  public FlowChange toggling(List<Integer> runs) {
    return new FlowChange(fromSlot, on, zoning, places, runs, dropped, droppedPlaces);
  }

  /** With a digest in place of any list of all flow places. */
  public FlowChange withoutPlaces() {
    if (places == null) {
      return this;
    }
    Output out = new Output();
    places.forEach(out::unsigned);
    return new FlowChange(
        fromSlot, on, zoning, null, toggled, dropped, Digest.of(out.toByteArray()));
  }

  /** How many of its zoning and its places have been dropped. */
  public int countDropped() {
    return (dropped == null ? 0 : 1) + (droppedPlaces == null ? 0 : 1);
  }

  /** With a digest in place of any zoning. */
  public FlowChange withoutZoning() {
    if (zoning == null) {
      return this;
    }
    Output out = new Output();
    zoning.write(out);
    return new FlowChange(
        fromSlot, on, null, places, toggled, Digest.of(out.toByteArray()), droppedPlaces);
  }

  /** The first slot at or after one from which flows can be turned on. An hour has one holdback. */
  public static long onTheHour(long slot) {
    return slot <= Place.ALWAYS ? Place.ALWAYS : -Math.floorDiv(-slot, HOUR_SLOTS) * HOUR_SLOTS;
  }

  /** Whether some changes raise the holdback in a slot's hour. They do in every day with flows. */
  public static boolean raiseHoldback(List<FlowChange> changes, long slot) {
    long hour = Math.max(Place.ALWAYS, slot - Math.floorMod(slot, HOUR_SLOTS));
    boolean raised = false;
    for (FlowChange change : changes) {
      if (change.on != null && change.fromSlot <= hour) {
        raised = change.on || (raised && hour < change.fromSlot + LAST_DAY_SLOTS);
      }
    }
    return raised;
  }

  /** What a cluster is created with. No later change states all three. */
  public static FlowChange first(Zoning zoning, List<Integer> places) {
    return new FlowChange(Place.ALWAYS, true, zoning, places);
  }

  public boolean wasCreated() {
    return fromSlot == Place.ALWAYS && on != null && zoning != null && places != null;
  }

  /** Such as {@code on, 12 zones, places [1, 4]}. */
  public String text() {
    return Joiner.on(", ")
        .skipNulls()
        .join(
            on == null ? null : on ? "on" : "off",
            zoning == null ? null : zoning.text(),
            places == null ? null : "places " + places,
            toggled == null
                ? null
                : "places that change "
                    + Lists.partition(toggled, 2).stream().map(FlowChange::text).toList());
  }

  private static String text(List<Integer> run) {
    int last = Iterables.getLast(run) - 1;
    return run.get(0) == last ? Integer.toString(last) : run.get(0) + " to " + last;
  }

  /** For a catalog's stamp, so the layout must never change. */
  public void write(Output out) {
    out.signed(fromSlot).unsigned(on == null ? 0 : on ? 2 : 1).unsigned(zoning == null ? 0 : 1);
    if (zoning != null) {
      zoning.write(out);
    }
    out.signed(places == null ? -1 : places.size());
    if (places != null) {
      places.forEach(out::unsigned);
    }
    // Each of these is from cluster version 8, and has a tag.
    if (dropped != null) {
      dropped.write(out.unsigned(1));
    }
    if (droppedPlaces != null) {
      droppedPlaces.write(out.unsigned(2));
    }
    if (toggled != null) {
      out.unsigned(3).unsigned(toggled.size());
      toggled.forEach(out::unsigned);
    }
  }
}
