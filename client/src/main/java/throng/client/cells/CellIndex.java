package throng.client.cells;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import throng.client.input.Cells;
import throng.client.input.Cells.Site;
import throng.client.input.Cells.UnknownCellException;
import throng.client.input.ReportField;
import throng.client.input.RowParser;

/**
 * Finds an event's cell in one reading of a plan, by every part of its name that both give. Any
 * thread may use it.
 */
final class CellIndex {
  /** Stands for the area in the key of a row that has none, where other rows have one. */
  static final long ANY_AREA = CellIds.START + 1;

  /** It is in no service area, even with its latitude and longitude swapped. */
  private static final Site ABROAD = new Site(-89.9, 179.9, Sectors.LEAST_ACCURACY);

  private final CellTable table;
  private final List<PlanColumn> parts;

  /** By each column's ordinal, its place in a joined id, or -1. */
  private final int[] places;

  private final boolean hasAreas;

  /** An ECGI, such as {@code 222-1-1234567}, goes from its network straight to its cell. */
  private final boolean areaMayBeLeftOut;

  private final boolean hasNetworks;
  private final int mostGroups;
  private final BitSet countries;

  /** What an event says of its cell. The area is empty if it or the plan gives none. */
  private record Name(String id, String area, long network, long key) {}

  /**
   * @param mostGroups of any id in the plan, as {@link CellIds#groups} counts them
   * @param countries those that the plan names, as {@link Network#country}
   */
  CellIndex(CellTable table, PlanHeader header, int mostGroups, BitSet countries) {
    this.table = table;
    this.mostGroups = mostGroups;
    this.countries = countries;
    parts = header.parts;
    places = Arrays.stream(PlanColumn.values()).mapToInt(parts::indexOf).toArray();
    hasAreas = header.has(PlanColumn.AREA);
    areaMayBeLeftOut =
        hasAreas
            && (header.has(PlanColumn.PLMN)
                || (header.has(PlanColumn.MCC) && header.has(PlanColumn.NET)));
    hasNetworks = !parts.isEmpty() || header.has(PlanColumn.RADIO);
  }

  Cells.Lookup ofIds(List<String> ids) {
    @Nullable Name[] names = new Name[ids.size()];
    for (int i = 0; i < names.length; i++) {
      names[i] = name(ids.get(i), "", 0, "");
    }
    return lookUp(names);
  }

  Cells.Lookup ofRows(List<? extends RowParser.Fields> rows) {
    @Nullable Name[] names = new Name[rows.size()];
    for (int i = 0; i < names.length; i++) {
      names[i] = name(rows.get(i));
    }
    return lookUp(names);
  }

  /** Null for a subscriber who is abroad. */
  private @Nullable Name name(RowParser.Fields row) {
    String id = row.text(ReportField.CELL).strip();
    String plmn = row.text(ReportField.PLMN).strip();
    boolean hasPlmn = Network.isPlmn(plmn);
    if (hasPlmn && !CellIds.isGiven(id) && isAbroad(plmn, row)) {
      return null;
    }
    if (!hasNetworks) {
      return new Name(id, "", 0, CellIds.key(id));
    }
    String radio = row.text(ReportField.RADIO).strip();
    long network;
    if (hasPlmn) {
      network = Network.ofPlmn(plmn, radio);
    } else if (row.layout().namesHomeNetwork()) {
      network = Network.of("", "", radio);
    } else {
      network =
          Network.of(row.text(ReportField.MCC).strip(), row.text(ReportField.NET).strip(), radio);
    }
    return name(id, row.text(ReportField.AREA).strip(), network, radio);
  }

  /** An id that is joined from its parts, as {@code 222-1-10-7} is, needs no other column. */
  private Name name(String id, String area, long network, String radio) {
    if (!parts.isEmpty() && CellIds.groups(id) > mostGroups) {
      String[] groups = CellIds.split(id.strip(), parts.size());
      String last = part(groups, PlanColumn.AREA);
      if (!groups[parts.size()].isEmpty()) {
        id = groups[parts.size()];
        area = last;
        network = network(groups, radio);
      } else if (areaMayBeLeftOut && !last.isEmpty() && id.strip().endsWith(last)) {
        // It may also be an area with no cell, so it finds only a row that has no area.
        return new Name(last, "", network(groups, radio), CellIds.key(ANY_AREA, last));
      }
    }
    return hasAreas && CellIds.isGiven(area)
        ? new Name(id, area, network, CellIds.key(CellIds.add(CellIds.START, area), id))
        : new Name(id, "", network, CellIds.key(id));
  }

  private long network(String[] groups, String radio) {
    return Network.isPlmn(part(groups, PlanColumn.PLMN))
        ? Network.ofPlmn(groups[0], radio)
        : Network.of(part(groups, PlanColumn.MCC), part(groups, PlanColumn.NET), radio);
  }

  @SuppressWarnings("EnumOrdinal")
  private String part(String[] groups, PlanColumn column) {
    int at = places[column.ordinal()];
    return at < 0 ? "" : groups[at];
  }

  /** Home is the plan's country, or the subscriber's if the plan names none. */
  private boolean isAbroad(String plmn, RowParser.Fields row) {
    int country = Network.country(Network.ofPlmn(plmn, ""));
    if (!countries.isEmpty()) {
      return !countries.get(country);
    }
    int own = Network.country(Network.of(row.text(ReportField.MCC).strip(), "", ""));
    return own != 0 && own != country;
  }

  private Cells.Lookup lookUp(@Nullable Name[] names) {
    long[] keys = new long[names.length];
    for (int i = 0; i < keys.length; i++) {
      Name name = names[i];
      keys[i] = name == null ? 0 : name.key;
    }
    table.prefetch(keys);
    return (row, timeMillis) -> locate(names[row], timeMillis);
  }

  private Site locate(@Nullable Name name, long timeMillis) throws UnknownCellException {
    if (name == null) {
      return ABROAD;
    }
    Site site = table.get(name.key, name.network, timeMillis);
    if (site == null && !name.area.isEmpty()) {
      site = table.get(CellIds.key(ANY_AREA, name.id), name.network, timeMillis);
    }
    if (site == null) {
      throw new UnknownCellException(
          "is not in the plan"
              + (table.has(CellIds.key(name.id))
                  ? " with the event's radio, mcc, net and area. If one of those is not the cell's,"
                      + " read none, as with --column mcc="
                  : ""));
    }
    return site;
  }
}
