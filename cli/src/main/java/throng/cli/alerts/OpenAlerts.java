package throng.cli.alerts;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.hash.Hashing;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What a receiver has been told, which is at most one alert for each kind and place. */
final class OpenAlerts {
  private static final Duration REMIND_EVERY = Duration.ofMinutes(1);

  /** An Alertmanager that restarts forgets an all-clear that it has not yet passed on. */
  private static final Duration REMIND_OF_ALL_CLEAR = Duration.ofMinutes(15);

  private final String watch;
  private final Receiver receiver;
  private final InstantSource clock;
  private final Map<String, Notice> open;
  private final Map<String, PagerState.Cleared> cleared;
  private long remindedMillis;

  OpenAlerts(String watch, PagerState saved, Receiver receiver, InstantSource clock) {
    this.watch = watch;
    this.receiver = receiver;
    this.clock = clock;
    open = new LinkedHashMap<>(saved.open());
    cleared = new LinkedHashMap<>(saved.cleared());
  }

  boolean isOpen(Notice.Kind kind, @Nullable String place) {
    return open.containsKey(key(kind, place));
  }

  /** Opens an alert, or sends an open one again with this news. */
  void fire(
      Notice.Kind kind, String epoch, @Nullable String place, @Nullable JsonNode alert, String text)
      throws InterruptedException {
    String key = key(kind, place);
    Notice old = open.get(key);
    Notice notice =
        old == null
            ? Notice.firing(id(epoch, key), kind, epoch, place, alert, text)
            : old.again(epoch, alert, text);
    receiver.send(notice);
    open.put(key, notice);
    cleared.remove(key);
  }

  /** Sends an alert that will have no all-clear. */
  void tell(Notice.Kind kind, String epoch, String text) throws InterruptedException {
    receiver.send(Notice.firing(id(epoch, key(kind, null)), kind, epoch, null, null, text));
  }

  /** Does nothing if no such alert is open. */
  void resolve(
      Notice.Kind kind, String epoch, @Nullable String place, @Nullable JsonNode alert, String text)
      throws InterruptedException {
    String key = key(kind, place);
    Notice fired = open.get(key);
    if (fired != null) {
      Notice allClear = fired.resolved(epoch, alert, text);
      receiver.send(allClear);
      open.remove(key);
      cleared.put(key, new PagerState.Cleared(allClear, clock.millis()));
    }
  }

  void remind() throws InterruptedException {
    if (isPast(remindedMillis, REMIND_EVERY)) {
      remindedMillis = clock.millis();
      cleared.values().removeIf(each -> isPast(each.millis(), REMIND_OF_ALL_CLEAR));
      List<Notice> standing = new ArrayList<>(open.values());
      cleared.values().forEach(each -> standing.add(each.notice()));
      receiver.remind(standing);
    }
  }

  Map<String, Notice> open() {
    return new LinkedHashMap<>(open);
  }

  Map<String, PagerState.Cleared> cleared() {
    return new LinkedHashMap<>(cleared);
  }

  private boolean isPast(long sinceMillis, Duration time) {
    return Math.abs(clock.millis() - sinceMillis) >= time.toMillis();
  }

  /** An event that is replayed after a crash gives the same id, so a receiver can drop it. */
  private String id(String epoch, String key) {
    return Hashing.murmur3_128().hashString(watch + " " + epoch + " " + key, UTF_8).toString();
  }

  private static String key(Notice.Kind kind, @Nullable String place) {
    return place == null ? kind.name() : kind.name() + " " + place;
  }
}
