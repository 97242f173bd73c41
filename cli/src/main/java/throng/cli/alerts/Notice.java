package throng.cli.alerts;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.JsonNode;
import org.jspecify.annotations.Nullable;

/**
 * An alert or its all-clear, field for field as a webhook gets it.
 *
 * @param id the same for both, and for the alert when it is sent again with news
 * @param repeat how many times it has been sent again with news
 * @param epoch the id of the watch's event that it follows from
 * @param place the id of a crowd's place or area
 * @param alert as the gateway gave it
 * @param text for a person
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Notice(
    String id,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) int repeat,
    Kind kind,
    Status status,
    String epoch,
    @Nullable String place,
    @Nullable JsonNode alert,
    String text) {
  /** One that is sent for the first time. */
  public static Notice firing(
      String id,
      Kind kind,
      String epoch,
      @Nullable String place,
      @Nullable JsonNode alert,
      String text) {
    return new Notice(id, 0, kind, Status.FIRING, epoch, place, alert, text);
  }

  /** What it is about. */
  public enum Kind {
    /** One place is over its limit, or is expected to be. */
    @JsonProperty("crowd")
    CROWD,
    /** Some places' counts may lack phones. */
    @JsonProperty("incomplete")
    INCOMPLETE,
    /** Some places have ground on which nobody is counted. */
    @JsonProperty("excluded")
    EXCLUDED,
    /** Some places have left the watch. It has no all-clear. */
    @JsonProperty("ended")
    ENDED,
    /** No gateway gives counts. */
    @JsonProperty("no_data")
    NO_DATA,
    @JsonProperty("test")
    TEST
  }

  /** In Alertmanager's words. */
  public enum Status {
    @JsonProperty("firing")
    FIRING,
    @JsonProperty("resolved")
    RESOLVED
  }

  Notice resolved(String inEpoch, @Nullable JsonNode itsAlert, String itsText) {
    return new Notice(id, 0, kind, Status.RESOLVED, inEpoch, place, itsAlert, itsText);
  }

  Notice again(String inEpoch, @Nullable JsonNode itsAlert, String itsText) {
    return new Notice(id, repeat + 1, kind, status, inEpoch, place, itsAlert, itsText);
  }

  Notice withText(String other) {
    return new Notice(id, repeat, kind, status, epoch, place, alert, other);
  }
}
