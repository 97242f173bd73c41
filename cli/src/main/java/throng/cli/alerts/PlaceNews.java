package throng.cli.alerts;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a watch's event says of one place or area. */
record PlaceNews(String id, String name, JsonNode answer) {
  /** {@code ground} is the id of an answer that has none. */
  static List<PlaceNews> of(@Nullable JsonNode event, String ground) {
    if (event == null) {
      return List.of();
    }
    return (event.has("answers") ? event.get("answers").valueStream() : Stream.of(event))
        .map(
            answer -> {
              String id = answer.path("id").asText(ground);
              return new PlaceNews(id, answer.path("name").asText(id), answer);
            })
        .toList();
  }

  JsonNode alert() {
    return answer.path("alert");
  }

  boolean hasEnded() {
    return alert().path("ended").asBoolean();
  }

  boolean isCrowded() {
    return is("above") || alert().at("/forecast/state").asText().equals("above");
  }

  boolean lacksPhones() {
    return lacks("phones")
        || (!hasEnded()
            && !lacks("ground")
            && (is("incomplete") || is("unknown"))
            && !answer.path("complete").asBoolean());
  }

  boolean lacksGround() {
    return lacks("ground");
  }

  /** Whether whole counts show it to be under its limit. If not, another event will follow. */
  boolean isSeenClear() {
    boolean under =
        alert().at("/present/estimate/value").asDouble() <= alert().path("above").asDouble();
    return alert().at("/present/lacks").isEmpty()
        && (is("below") || (is("possible") && under && answer.path("complete").asBoolean()));
  }

  /** Under a limit below a blank's bound, that is all that a whole count can ever show. */
  boolean hasTooFewToCount() {
    return alert().at("/present/lacks").isEmpty() && is("withheld");
  }

  private boolean is(String state) {
    return alert().at("/present/state").asText().equals(state);
  }

  private boolean lacks(String what) {
    return alert().at("/present/lacks").valueStream().anyMatch(each -> each.asText().equals(what));
  }
}
