package throng.gateway.answer;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import throng.gateway.question.AnswerFormat;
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

  private AnswerJson() {}

  public static Response response(Object answer) {
    return AnswerFormat.JSON.response(write(answer));
  }

  public static byte[] write(Object answer) {
    return write(answer, ZoneOffset.UTC);
  }

  public static byte[] write(Object answer, ZoneId zone) {
    try {
      return MAPPER.writer().withAttribute(ZoneId.class, zone).writeValueAsBytes(answer);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }
}
