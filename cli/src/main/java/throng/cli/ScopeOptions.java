package throng.cli;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import throng.cli.command.Inputs;
import throng.index.area.GeoJson;
import throng.model.Durations;
import throng.model.Epochs;
import throng.model.KeyScope;
import throng.model.Place;
import throng.model.PlaceDirectory;

/** What {@code key create} lets a key ask. */
final class ScopeOptions {
  private static final Map<String, Integer> USUAL_PORTS = Map.of("http", 80, "https", 443);
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

  @Option(
      names = "--area",
      paramLabel = "FILE",
      description = "GeoJSON. The key may ask about any ground inside it, and no other.")
  private @Nullable Path area;

  @Option(
      names = "--places",
      paramLabel = "A,B",
      description = "Ids or names. The key may ask about these, and any --area, alone.")
  private List<String> places = new ArrayList<>();

  @Option(
      names = "--history",
      paramLabel = "TIME",
      description = "How far back it may ask, such as 7d.")
  private @Nullable Duration history;

  @Option(
      names = "--min-step",
      paramLabel = "TIME",
      description = "It sees time only in whole steps of this length, such as 5m.")
  private @Nullable Duration minStep;

  @Option(
      names = "--expires",
      paramLabel = "T",
      description = "When it stops working, in RFC 3339.")
  private @Nullable Instant expires;

  @Option(
      names = "--origin",
      paramLabel = "URL",
      split = ",",
      description = "A web site whose pages may use it, such as https://board.example.org.")
  private List<String> origins = new ArrayList<>();

  @Option(names = "--flows", description = "It may also ask about flows and dwell times.")
  private boolean flows;

  KeyScope read(Epochs epochs, List<Place> known) throws IOException {
    long epoch = epochs.lengthMillis();
    long step = minStep == null ? epoch : minStep.toMillis();
    checkArgument(
        step > 0 && step % epoch == 0 && DAY_MILLIS % step == 0,
        "--min-step must be a multiple of the epoch, %s, that divides a day, such as 5m or 1h",
        Durations.text(epoch));
    checkArgument(
        history == null || history.toMillis() >= step,
        "--history must be at least the finest step, %s",
        Durations.text(step));
    checkArgument(
        expires == null || expires.isAfter(Instant.now()), "--expires: %s has passed", expires);
    PlaceDirectory directory = new PlaceDirectory(known);
    return new KeyScope(
        area == null ? "" : GeoJson.shape(Inputs.json(area), area.toString()).toText(),
        places.stream()
            .flatMap(list -> split(directory, list))
            .map(name -> directory.one(name).publicId())
            .distinct()
            .toList(),
        history == null ? 0 : history.toMillis(),
        minStep == null ? 0 : step,
        expires == null ? 0 : expires.toEpochMilli(),
        origins.stream().map(ScopeOptions::origin).distinct().toList(),
        flows);
  }

  /** A name that has a comma is given in an option of its own. */
  private static Stream<String> split(PlaceDirectory directory, String list) {
    return directory.find(list).isEmpty()
        ? Splitter.on(',').trimResults().splitToStream(list)
        : Stream.of(list);
  }

  /** As a browser writes it in its {@code Origin} header. */
  private static String origin(String text) {
    URI url = URI.create(Ascii.toLowerCase(text.strip()));
    int usualPort = USUAL_PORTS.getOrDefault(String.valueOf(url.getScheme()), 0);
    checkArgument(
        usualPort != 0 && url.getHost() != null,
        "--origin: '%s' is not a web site's address, such as https://board.example.org",
        text);
    String origin =
        url.getScheme()
            + "://"
            + url.getHost()
            + (url.getPort() < 0 || url.getPort() == usualPort ? "" : ":" + url.getPort());
    checkArgument(
        url.getPath().length() <= 1,
        "--origin: a browser names only the site, not the page, so give %s",
        origin);
    return origin;
  }
}
