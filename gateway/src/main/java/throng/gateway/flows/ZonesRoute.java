package throng.gateway.flows;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import throng.gateway.RequestPipeline;
import throng.gateway.answer.AnswerJson;
import throng.gateway.partner.Caller;
import throng.gateway.question.AnswerFormat;
import throng.gateway.question.Cost;
import throng.gateway.question.FlowQuestion;
import throng.gateway.question.Moment;
import throng.gateway.question.Problem;
import throng.gateway.read.StorageReaders;
import throng.index.area.GeoJson;
import throng.index.zones.TimeZones;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.Epochs;
import throng.model.Place;
import throng.model.flows.FlowLevel;
import throng.net.http.Request;
import throng.net.http.Response;

/** {@code GET /v1/zones}: a day's zones, groups or regions as GeoJSON, and its flow places. */
public record ZonesRoute(StorageReaders readers, FlowCalendar calendar)
    implements RequestPipeline.Handler {
  private static final List<AnswerFormat> FORMATS =
      List.of(AnswerFormat.JSON, AnswerFormat.GEOJSON);

  record FeatureCollection(
      String type, String level, List<String> places, List<Feature> features) {}

  record Feature(String type, Properties properties, JsonNode geometry) {}

  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Properties(String id, @Nullable String group, String region) {}

  @Override
  public List<AnswerFormat> formats() {
    return FORMATS;
  }

  @Override
  public CompletableFuture<Response> handle(Caller caller, Request request) {
    FlowRoute.requireFlows(caller);
    AnswerFormat format = AnswerFormat.of(request, FORMATS);
    Catalog catalog = readers.follower().catalog();
    if (readers.follower().range().isEmpty()) {
      throw Problem.unavailable("no epoch has been published yet");
    }
    List<Place> places = readers.follower().places().directory().all();
    long now = readers.follower().frames().epochs().startMillis(readers.resolver().newest());
    return caller
        .read(request.body(), body -> FlowQuestion.ofZones(TimeZones.of(catalog), body))
        .thenCompose(
            question ->
                caller
                    .readOn(() -> layout(catalog, places, question, now))
                    .thenCompose(layout -> write(caller, layout, question.level())))
        .thenApply(format::response);
  }

  private Layout layout(Catalog catalog, List<Place> places, FlowQuestion question, long now) {
    Moment time = question.terms().when().from();
    long slot = Math.floorDiv(time == null ? now : time.unixMillis(now), Epochs.SLOT_MILLIS);
    if (readers.follower().frames().epochs().at(slot * Epochs.SLOT_MILLIS)
        < catalog.get(CatalogPart.OUTLINES_FROM)) {
      throw Problem.of(Problem.Kind.EXPIRED, "time", "that day has expired, and its zones with it");
    }
    Layout layout =
        calendar.periods(catalog, places, question.level(), slot, slot + 1).get(0).layout();
    if (layout == null) {
      throw FlowCalendar.off(catalog, "time");
    }
    return layout;
  }

  private static CompletableFuture<byte[]> write(Caller caller, Layout layout, FlowLevel level) {
    ZoneShapes zones = layout.zones();
    Supplier<FeatureCollection> all =
        () ->
            new FeatureCollection(
                "FeatureCollection",
                FlowQuestion.word(level),
                layout.places().stream()
                    .filter(caller.ground()::has)
                    .map(Place::publicId)
                    .distinct()
                    .toList(),
                IntStream.range(1, zones.ids().size())
                    .mapToObj(number -> feature(zones, level, number))
                    .toList());
    return caller.spend(
        Cost.ofOutlines(zones.heapBytes()),
        2L * zones.heapBytes(),
        worker -> worker.offLoop().compute(() -> AnswerJson.write(all.get())));
  }

  private static Feature feature(ZoneShapes zones, FlowLevel level, int number) {
    return new Feature(
        "Feature",
        new Properties(
            zones.ids().get(number),
            level == FlowLevel.REGION ? null : zones.idAt(FlowLevel.GROUP, number),
            zones.idAt(FlowLevel.REGION, number)),
        GeoJson.write(zones.outline(number).orElseThrow()));
  }
}
