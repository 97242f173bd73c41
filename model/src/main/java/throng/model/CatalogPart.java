package throng.model;

import com.fasterxml.jackson.core.type.TypeReference;
import java.util.List;
import java.util.Map;

/**
 * A setting that a catalog may have. To add one, declare it here with a name that was never used,
 * and list it in {@link #ALL}. Its values must be immutable, with {@code equals}, and map to JSON.
 * Storage and gateways see them.
 *
 * @param absent its value in a catalog that does not state it, which must never change
 */
public record CatalogPart<T>(String name, TypeReference<T> type, T absent) {
  /**
   * The version that nodes write and call by. It only rises, and only by {@code upgrade finish}.
   * Nothing is written in a version before 5.
   */
  public static final CatalogPart<Integer> CLUSTER_VERSION =
      new CatalogPart<>("clusterVersion", new TypeReference<>() {}, 5);

  /** The sources of reports, by name. */
  public static final CatalogPart<List<Source>> SOURCES =
      new CatalogPart<>("sources", new TypeReference<>() {}, List.of());

  /** For each name, the Unix second before which its certificates must not expire. */
  public static final CatalogPart<Map<String, Long>> SUPERSEDED =
      new CatalogPart<>("superseded", new TypeReference<>() {}, Map.of());

  /** An IANA name. It gives the local days until the first of {@link #ZONE_CHANGES}. */
  public static final CatalogPart<String> TIME_ZONE =
      new CatalogPart<>("timeZone", new TypeReference<>() {}, "UTC");

  /** In order of time. None is ever taken back, and the last of a slot stands. */
  public static final CatalogPart<List<ZoneChange>> ZONE_CHANGES =
      new CatalogPart<>("timeZoneChanges", new TypeReference<>() {}, List.of());

  /**
   * From cluster version 7, in order of time. None is ever taken back, and the last of a slot
   * stands.
   */
  public static final CatalogPart<List<ScaleChange>> SCALES =
      new CatalogPart<>("scales", new TypeReference<>() {}, List.of());

  /** From cluster version 7, in order of time. None is ever taken back. */
  public static final CatalogPart<List<FlowChange>> FLOWS =
      new CatalogPart<>("flows", new TypeReference<>() {}, List.of());

  /** From cluster version 7. */
  public static final CatalogPart<PlaceSheets> PLACE_SHEETS =
      new CatalogPart<>("placeSheets", new TypeReference<>() {}, PlaceSheets.NONE);

  /** From cluster version 8, the sheets that no disk had, and that an operator gave up for good. */
  public static final CatalogPart<List<PlaceSheet>> LOST_SHEETS =
      new CatalogPart<>("lostSheets", new TypeReference<>() {}, List.of());

  /**
   * From cluster version 8, epochs before this one have expired, and their outlines may be gone.
   */
  public static final CatalogPart<Long> OUTLINES_FROM =
      new CatalogPart<>("outlinesFrom", new TypeReference<>() {}, Epochs.NONE);

  /** The version of the catalog that raised the cluster to version 8, if one did. */
  public static final CatalogPart<Long> RAISED_TO_8 =
      new CatalogPart<>("raisedTo8", new TypeReference<>() {}, 0L);

  /** All ground that was ever excluded, in the order in which it was added. */
  public static final CatalogPart<List<Exclusion>> EXCLUSIONS =
      new CatalogPart<>("exclusions", new TypeReference<>() {}, List.of());

  /**
   * From cluster version 6, epochs that are sealed before this slot are gaps. An exclusion that a
   * restore had lost begins there.
   */
  public static final CatalogPart<Long> COUNTS_FROM_SLOT =
      new CatalogPart<>("countsFromSlot", new TypeReference<>() {}, Place.ALWAYS);

  /** The operators' changes, from the oldest. Only the proxy that takes a change adds to it. */
  public static final CatalogPart<List<OperatorChange>> AUDIT =
      new CatalogPart<>("audit", new TypeReference<>() {}, List.of());

  /** From cluster version 7. {@link IdKind#of(Parameters, Catalog)} gives the kind in force. */
  public static final CatalogPart<IdKind> IDS =
      new CatalogPart<>("ids", new TypeReference<>() {}, IdKind.UNSTATED);

  /**
   * The file on each proxy that lists the phones that have opted out; or empty. Before cluster
   * version 7, proxies check only JSON reports against it.
   */
  public static final CatalogPart<String> JSON_OPT_OUT =
      new CatalogPart<>("jsonOptOut", new TypeReference<>() {}, "");

  /**
   * When an operator chose {@link #JSON_OPT_OUT}, in Unix milliseconds, from cluster version 6. It
   * stays the same when a folder brings the path back after a restore.
   */
  public static final CatalogPart<Long> JSON_OPT_OUT_CHOSEN =
      new CatalogPart<>("jsonOptOutChosen", new TypeReference<>() {}, 0L);

  /** The address of the map page's tiles, or a GeoJSON file on each gateway; or empty. */
  public static final CatalogPart<String> BASE_MAP =
      new CatalogPart<>("baseMap", new TypeReference<>() {}, "");

  /** Whom the map page names as the maker of its base map. */
  public static final CatalogPart<String> BASE_MAP_CREDIT =
      new CatalogPart<>("baseMapCredit", new TypeReference<>() {}, "");

  private static final List<CatalogPart<?>> ALL =
      List.of(
          AUDIT,
          BASE_MAP,
          BASE_MAP_CREDIT,
          CLUSTER_VERSION,
          COUNTS_FROM_SLOT,
          SCALES,
          SOURCES,
          SUPERSEDED,
          TIME_ZONE,
          ZONE_CHANGES,
          EXCLUSIONS,
          FLOWS,
          IDS,
          JSON_OPT_OUT,
          JSON_OPT_OUT_CHOSEN,
          LOST_SHEETS,
          OUTLINES_FROM,
          RAISED_TO_8,
          PLACE_SHEETS);

  /** A part that is unknown may revoke or forbid something, so it is never skipped. */
  static CatalogPart<?> named(String name) {
    return ALL.stream()
        .filter(part -> part.name.equals(name))
        .findFirst()
        .orElseThrow(() -> FormatException.unknownPart("catalog", name));
  }

  @Override
  public String toString() {
    return name;
  }
}
