package throng.gateway.answer;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import com.fasterxml.jackson.databind.module.SimpleModule;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import throng.gateway.question.AnswerFormat;
import throng.gateway.question.Terms;
import throng.model.Json;
import throng.net.http.Response;

/** Writes what partners get as JSON, with times in RFC 3339, and by default in UTC. */
public final class AnswerJson {
  private static final ObjectMapper MAPPER =
      Json.MAPPER
          .copy()
          .registerModule(
              new SimpleModule()
                  .addSerializer(Instant.class, new TimeWriter())
                  .addSerializer(Answer.Point.class, new PointWriter()));

  private static final ObjectMapper IN_COLUMNS =
      MAPPER.copy().addMixIn(Answer.class, InColumns.class);

  private interface InColumns {
    @JsonProperty("columns")
    @JsonSerialize(using = ColumnsWriter.class)
    @SuppressWarnings("UnusedMethod") // Jackson reads its annotations.
    List<Answer.Point> series();
  }

  private AnswerJson() {}

  public static Response response(Object answer) {
    return AnswerFormat.JSON.response(write(answer));
  }

  public static byte[] write(Object answer) {
    return write(answer, ZoneOffset.UTC);
  }

  /** A count's answer, or whatever holds one. */
  public static byte[] write(Object answer, Terms terms) {
    return write(terms.columns() ? IN_COLUMNS : MAPPER, answer, terms.answerZone());
  }

  public static byte[] write(Object answer, ZoneId zone) {
    return write(MAPPER, answer, zone);
  }

  private static byte[] write(ObjectMapper mapper, Object answer, ZoneId zone) {
    try {
      return mapper.writer().withAttribute(ZoneId.class, zone).writeValueAsBytes(answer);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }
}
