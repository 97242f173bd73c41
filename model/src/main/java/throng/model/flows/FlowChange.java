package throng.model.flows;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.base.Joiner;
import java.util.List;
import org.jspecify.annotations.Nullable;
import throng.model.Build;
import throng.model.Output;
import throng.model.Place;

/**
 * A change to flows. It holds from the first local midnight at or after its slot, so that a day has
 * one zoning, and one ration for each phone. Whatever is null stays as it was.
 *
 * @param places the ids of all flow places, rising
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record FlowChange(
    long fromSlot, @Nullable Boolean on, @Nullable Zoning zoning, @Nullable List<Integer> places) {
  public static final int FIRST_VERSION = Build.VERSION_7;

  public FlowChange {
    places = places == null ? null : List.copyOf(places);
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
            places == null ? null : "places " + places);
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
  }
}
