package throng.model;

import com.google.common.collect.ImmutableList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * The places that a catalog names without holding them, so that it stays short however many there
 * are. Both lists only grow.
 */
public record PlaceSheets(List<PlaceSheet> sheets, List<Retired> retired) {
  public static final PlaceSheets NONE = new PlaceSheets(List.of(), List.of());

  public static final int FIRST_VERSION = 7;

  /** Of all sheets together. Proxies and gateways hold them in memory. */
  public static final long MAX_BYTES = 96L << 20;

  /** A catalog takes new places itself while its own would have no more characters than this. */
  private static final int HELD_CHARACTERS = 1 << 20;

  /** A place of a sheet, and the first slot in which it is no longer counted. */
  public record Retired(int place, long untilSlot) {}

  public PlaceSheets {
    sheets = List.copyOf(sheets);
    retired = List.copyOf(retired);
  }

  /** Whether some new places go into sheets. */
  public static boolean areNeeded(Catalog catalog, List<Place> added) {
    return catalog.get(CatalogPart.CLUSTER_VERSION) >= FIRST_VERSION
        && (!catalog.sheets().isEmpty()
            || characters(catalog.places()) + characters(added) > HELD_CHARACTERS);
  }

  private static long characters(List<Place> places) {
    return places.stream().mapToLong(PlaceSheet::characters).sum();
  }

  /** With the files of {@link PlaceSheet#encode}, whose first place is given. */
  public PlaceSheets plus(List<byte[]> files, Place first) {
    List<PlaceSheet> all = new ArrayList<>(sheets);
    int id = first.id();
    for (byte[] file : files) {
      PlaceSheet sheet = PlaceSheet.of(file, id, first.fromSlot());
      all.add(sheet);
      id += sheet.places();
    }
    return new PlaceSheets(all, retired);
  }

  public PlaceSheets retiring(int place, long slot) {
    return new PlaceSheets(
        sheets,
        ImmutableList.<Retired>builder().addAll(retired).add(new Retired(place, slot)).build());
  }

  /** As if some sheets had never been added. The others keep their ids. */
  PlaceSheets without(List<PlaceSheet> lost) {
    if (lost.isEmpty()) {
      return this;
    }
    return new PlaceSheets(
        sheets.stream().filter(sheet -> !lost.contains(sheet)).toList(),
        retired.stream()
            .filter(
                each ->
                    lost.stream()
                        .noneMatch(sheet -> sheet.has(each.place) && sheets.contains(sheet)))
            .toList());
  }

  /** How many are not retired. */
  public long counted() {
    return sheets.stream().mapToLong(PlaceSheet::places).sum() - retired.size();
  }

  public long bytes() {
    return sheets.stream().mapToLong(PlaceSheet::bytes).sum();
  }

  /** The places that the catalog holds itself and those of the sheets, by rising id. */
  public List<Place> with(List<Place> held, Function<PlaceSheet, List<Place>> decoded) {
    if (sheets.isEmpty()) {
      return held;
    }
    Map<Integer, Long> until = new HashMap<>();
    retired.forEach(each -> until.put(each.place, each.untilSlot));
    List<Place> all = new ArrayList<>(held);
    for (PlaceSheet sheet : sheets) {
      for (Place place : decoded.apply(sheet)) {
        Long slot = until.get(place.id());
        all.add(slot == null ? place : place.retiredAt(slot));
      }
    }
    all.sort(Comparator.comparingInt(Place::id));
    return List.copyOf(all);
  }

  /** Whether this can have come from another by changes. */
  public boolean follows(PlaceSheets earlier) {
    return Collections.indexOfSubList(sheets, earlier.sheets) == 0
        && Collections.indexOfSubList(retired, earlier.retired) == 0;
  }

  /** Without the changes that take effect after a slot. */
  PlaceSheets through(long slot) {
    return new PlaceSheets(
        sheets.stream().filter(each -> each.fromSlot() <= slot).toList(),
        retired.stream().filter(each -> each.untilSlot <= slot).toList());
  }

  /** For a {@link CatalogStamp}. With no sheet it writes nothing. */
  void write(Output out) {
    sheets.forEach(
        each -> each.digest().write(out.unsigned(each.firstId()).signed(each.fromSlot())));
    retired.forEach(each -> out.unsigned(each.place).signed(each.untilSlot));
  }
}
