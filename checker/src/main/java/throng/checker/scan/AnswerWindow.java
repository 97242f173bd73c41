package throng.checker.scan;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.stream.LongStream;
import throng.model.Epochs;

/**
 * The epochs that an answer says it is about.
 *
 * @param newest the last stored epoch that the answer used; later ones are predicted
 */
public record AnswerWindow(long first, long last, long newest) {
  public static AnswerWindow of(JsonNode answer, Epochs epochs) {
    long last = epochs.at(millis(answer.path("to")) - 1);
    return new AnswerWindow(
        epochs.at(millis(answer.path("from"))),
        last,
        answer.hasNonNull("as_of") ? epochs.at(millis(answer.path("as_of"))) : last);
  }

  public static long millis(JsonNode time) {
    return Instant.parse(time.asText()).toEpochMilli();
  }

  /** The first of the stored epochs that the answer depends on. */
  public long firstStored() {
    return Math.min(first, newest);
  }

  /** The last of them. */
  public long lastStored() {
    return Math.min(last, newest);
  }

  /** In epochs. */
  public long length() {
    return last - first + 1;
  }

  LongStream epochs() {
    return LongStream.rangeClosed(first, last);
  }
}
