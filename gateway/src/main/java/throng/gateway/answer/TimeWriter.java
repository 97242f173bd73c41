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
  private static final char[] PATTERN = "YYYY-MM-DDThh:mm:ss".toCharArray();
  private static final int LAST_YEAR = 9999;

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
    if (local.getNano() != 0 || local.getYear() < 0 || local.getYear() > LAST_YEAR) {
      return local + (local.getSecond() == 0 && local.getNano() == 0 ? ":00" : "") + offset.getId();
    }
    char[] text = PATTERN.clone();
    put(text, 0, local.getYear() / 100);
    put(text, 2, local.getYear() % 100);
    put(text, 5, local.getMonthValue());
    put(text, 8, local.getDayOfMonth());
    put(text, 11, local.getHour());
    put(text, 14, local.getMinute());
    put(text, 17, local.getSecond());
    return new String(text).concat(offset.getId());
  }

  private static void put(char[] text, int at, int twoDigits) {
    text[at] = (char) ('0' + twoDigits / 10);
    text[at + 1] = (char) ('0' + twoDigits % 10);
  }
}
