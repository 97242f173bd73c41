package throng.gateway.answer;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializerProvider;
import java.io.IOException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;

/** Writes a time in RFC 3339, with the offset of the zone that is the writer's attribute. */
final class TimeWriter extends JsonSerializer<Instant> {
  @Override
  public void serialize(Instant time, JsonGenerator json, SerializerProvider others)
      throws IOException {
    json.writeString(text(time, zone(others)));
  }

  static ZoneId zone(SerializerProvider writing) {
    return (ZoneId) writing.getAttribute(ZoneId.class);
  }

  /** A {@code DateTimeFormatter} would take longer than all the rest of a point. */
  static String text(Instant time, ZoneId zone) {
    ZoneOffset offset = zone instanceof ZoneOffset fixed ? fixed : zone.getRules().getOffset(time);
    LocalDateTime local =
        LocalDateTime.ofEpochSecond(time.getEpochSecond(), time.getNano(), offset);
    return local + (local.getSecond() == 0 && local.getNano() == 0 ? ":00" : "") + offset.getId();
  }
}
