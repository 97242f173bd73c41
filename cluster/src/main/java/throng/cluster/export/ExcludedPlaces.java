package throng.cluster.export;

import com.google.common.collect.Maps;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import throng.gateway.question.Window;
import throng.gateway.read.ExcludedShares;
import throng.index.area.Area;
import throng.index.geometry.ReferenceFrame;
import throng.index.geometry.ReferenceFrames;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.Place;
import throng.model.Rules;
import throng.protocol.EpochSummary;

/** How much of each named place was excluded, as partners' answers state it. */
final class ExcludedPlaces {
  private record Outline(int place, Rules rules) {}

  private final ReferenceFrames frames;
  private final Map<Integer, Place> places;
  private final ExcludedShares shares;
  private final Map<Outline, ExcludedShares.Timeline> timelines = new HashMap<>();

  ExcludedPlaces(ReferenceFrames frames, Catalog catalog, List<Place> all) {
    this.frames = frames;
    places = Maps.uniqueIndex(all, Place::id);
    shares = new ExcludedShares(catalog.get(CatalogPart.EXCLUSIONS));
  }

  /** Empty if none was, or the catalog no longer has the place. */
  String share(int id, EpochSummary summary) {
    Place place = places.get(id);
    if (place == null) {
      return "";
    }
    ReferenceFrame frame = frames.of(summary.totals());
    ExcludedShares.Timeline timeline =
        timelines.computeIfAbsent(
            new Outline(id, frame.rules()),
            outline -> {
              var shape = Area.of(frame, place).shape();
              return shares.in(frame, shape.envelope()).of(shape);
            });
    Window epoch = new Window(summary.epoch(), summary.epoch() + 1, summary.epoch());
    BigDecimal share = ExcludedShares.stated(timeline.epochsIn(epoch), epoch);
    return share == null ? "" : share.toPlainString();
  }
}
