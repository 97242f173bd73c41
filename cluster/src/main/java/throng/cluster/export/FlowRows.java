package throng.cluster.export;

import com.google.common.base.Ascii;
import com.google.common.collect.Maps;
import de.siegmar.fastcsv.writer.CsvWriter;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import throng.index.zones.TimeZones;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.Epochs;
import throng.model.FormulaEscaper;
import throng.model.Place;
import throng.model.flows.DurationBins;
import throng.model.flows.FlowBlock;
import throng.model.flows.FlowDay;
import throng.model.flows.FlowLevel;
import throng.model.flows.FlowPairs;
import throng.model.flows.FlowPeriod;
import throng.model.flows.FlowRow;
import throng.model.flows.FlowSettings;
import throng.model.flows.LegKind;
import throng.model.flows.ZoneTree;
import throng.protocol.BlockReader.StoredEpoch;

/** Writes stored blocks of flows as CSV, with the ids that their days' zones had. */
final class FlowRows {
  private final CsvWriter csv;
  private final Catalog catalog;
  private final Epochs epochs;
  private final Map<Integer, Place> places;
  private final Map<Long, ZoneTree> zonesByDay = new HashMap<>();

  /** Writes the header. */
  FlowRows(CsvWriter csv, Catalog catalog, List<Place> all, Epochs epochs) {
    this.csv = csv;
    this.catalog = catalog;
    this.epochs = epochs;
    places = Maps.uniqueIndex(all, Place::id);
    csv.writeRecord(
        "epoch",
        "from",
        "to",
        "level",
        "kind",
        "origin",
        "destination",
        "stored",
        "median_seconds",
        "p90_seconds",
        "partial_shards");
  }

  void write(StoredEpoch stored) {
    for (FlowBlock block : stored.flowBlocks()) {
      ZoneTree zones = zonesOf(block.period());
      for (FlowRow row : block.rows()) {
        csv.writeRecord(
            epochs.start(block.epoch()).toString(),
            time(block.period().fromSlot()),
            time(block.period().untilSlot()),
            Ascii.toLowerCase(row.level().name()),
            Ascii.toLowerCase(LegKind.of(row.pair()).name()),
            id(zones, row.level(), FlowPairs.origin(row.pair())),
            id(zones, row.level(), FlowPairs.destination(row.pair())),
            String.valueOf(row.stored()),
            seconds(row.median()),
            seconds(row.ninetiethPercentile()),
            String.valueOf(block.partialShards()));
      }
    }
  }

  private ZoneTree zonesOf(FlowPeriod period) {
    return zonesByDay.computeIfAbsent(
        FlowDay.at(period.fromSlot(), TimeZones.of(catalog)::ownIn).fromSlot(),
        day -> new ZoneTree(FlowSettings.at(catalog.get(CatalogPart.FLOWS), day).zoning()));
  }

  private String id(ZoneTree zones, FlowLevel level, int end) {
    if (end == FlowPairs.NO_ORIGIN) {
      return "";
    }
    return FormulaEscaper.asText(
        FlowPairs.isZone(end) ? zones.ids(level).get(end) : placeId(FlowPairs.placeId(end)));
  }

  /** One that was given up has only its number. */
  private String placeId(int number) {
    Place place = places.get(number);
    return place == null ? "#" + number : place.publicId();
  }

  private static String seconds(int bin) {
    return bin == DurationBins.NONE ? "" : String.valueOf(DurationBins.seconds(bin));
  }

  private static String time(long slot) {
    return Instant.ofEpochMilli(slot * Epochs.SLOT_MILLIS).toString();
  }
}
