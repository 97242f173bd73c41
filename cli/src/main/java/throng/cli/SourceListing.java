package throng.cli;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import throng.model.Catalog;
import throng.model.Durations;
import throng.model.Json;
import throng.model.Source;
import throng.model.SourceAdvice;
import throng.model.SourceRule;
import throng.model.SourceStatus;

/** The sources as {@code source list} and {@code status} show them. */
record SourceListing(List<SourceStatus> sources, Catalog catalog) {
  static String areaWord(Source source) {
    return source.area() == null ? "none" : "set";
  }

  boolean anyIncomplete() {
    return sources.stream().anyMatch(source -> Boolean.FALSE.equals(source.complete()));
  }

  /** A line for each rule that a source breaks. */
  List<String> problems() {
    return sources.stream().flatMap(source -> SourceAdvice.lines(source).stream()).toList();
  }

  ArrayNode json() {
    ArrayNode json = Json.MAPPER.createArrayNode();
    for (SourceStatus status : sources) {
      Source settings = settings(status);
      ObjectNode source =
          json.addObject()
              .put("name", status.name())
              .put("complete", status.complete())
              .put("phones", status.phones())
              .put("parts", status.parts())
              .put("max_delay", Durations.text(settings.maxDelayMillis()))
              .put("min_phones", settings.minPhones())
              .put("area", settings.area())
              .put("certificate", settings.certificate());
      ArrayNode problems = source.putArray("problems");
      for (SourceRule rule : status.brokenRules()) {
        problems.addObject().put("rule", rule.word()).put("text", SourceAdvice.line(status, rule));
      }
    }
    return json;
  }

  String text() {
    if (sources.isEmpty()) {
      return "There is no source yet. One appears with its first report.";
    }
    Table table =
        new Table("SOURCE", "COMPLETE", "PHONES", "PARTS", "MAX DELAY", "MIN PHONES", "AREA");
    for (SourceStatus status : sources) {
      Source settings = settings(status);
      Boolean complete = status.complete();
      table.add(
          status.name(),
          complete == null ? "unknown" : complete ? "yes" : "no",
          status.phones(),
          status.parts(),
          Durations.text(settings.maxDelayMillis()),
          settings.minPhones(),
          areaWord(settings));
    }
    List<String> notes = new ArrayList<>(problems());
    sources.forEach(source -> SourceAdvice.ofUnnamedFeeds(source).ifPresent(notes::add));
    return notes.isEmpty() ? table.toString() : table + "\n\n" + String.join("\n", notes);
  }

  private Source settings(SourceStatus status) {
    return catalog.source(status.name()).orElseGet(() -> Source.named(status.name(), null));
  }
}
