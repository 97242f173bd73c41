package throng.cli.alerts;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.hash.Hashing;
import java.time.Duration;
import java.time.InstantSource;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import throng.cluster.partner.WatchStream;

/**
 * Sends one alert when a place's crowd comes, and one all-clear when it has gone. It takes the next
 * event only when the last one's alerts are taken, so nothing queues here, and nothing is lost.
 */
public final class Pager {
  /** After so long without an event it starts anew, since old crowds should page nobody. */
  static final Duration MAX_REPLAY = Duration.ofMinutes(10);

  static final Duration MAX_SILENCE = Duration.ofMinutes(1);
  private static final Duration REMIND_EVERY = Duration.ofMinutes(1);
  private static final Set<String> MAY_LACK_PHONES = Set.of("incomplete", "unknown", "possible");

  private final String watch;
  private final String label;
  private final Receiver receiver;
  private final Consumer<PagerState> store;
  private final InstantSource clock;
  private final Map<String, Notice> open;
  private final Map<String, String> incomplete;
  private String lastId;
  private long heardMillis;
  private long remindedMillis;
  private @Nullable Long failingSinceMillis;
  private boolean isNew;

  /**
   * @param watch a digest of what is watched, from which the alerts' ids follow
   * @param label what to call the ground of a question about one place or area
   */
  public Pager(
      String watch,
      String label,
      PagerState saved,
      Receiver receiver,
      Consumer<PagerState> store,
      InstantSource clock) {
    this.watch = watch;
    this.label = label;
    this.receiver = receiver;
    this.store = store;
    this.clock = clock;
    open = new LinkedHashMap<>(saved.open());
    incomplete = new LinkedHashMap<>(saved.incomplete());
    lastId = saved.watch().equals(watch) ? saved.lastId() : "";
    heardMillis = saved.heardMillis();
  }

  /** The id to go on after, or nothing for a new watch. */
  public String lastId() {
    return clock.millis() - heardMillis > MAX_REPLAY.toMillis() ? "" : lastId;
  }

  public void opened(String after) {
    isNew = after.isEmpty();
  }

  public void event(WatchStream.Event event) throws InterruptedException {
    String epoch = event.id();
    failingSinceMillis = null;
    resolve(key(Notice.Kind.NO_DATA, null), epoch, null, "All clear: counts have come back.");
    if (isNew) {
      incomplete.clear();
    }
    Set<String> told = new HashSet<>();
    for (JsonNode answer : answers(event.answer())) {
      told.add(take(epoch, answer));
    }
    if (isNew) {
      // A new watch names only the places that are not calm.
      for (Notice old : List.copyOf(open.values())) {
        if (old.place() != null && !told.contains(old.place())) {
          resolve(key(old.kind(), old.place()), epoch, null, NoticeText.goneMeanwhile(old.place()));
        }
      }
    }
    if (incomplete.isEmpty()) {
      resolve(key(Notice.Kind.INCOMPLETE, null), epoch, null, "All clear: counts are complete.");
    } else {
      fire(Notice.Kind.INCOMPLETE, epoch, null, null, NoticeText.incomplete(incomplete.values()));
    }
    isNew = false;
    lastId = epoch;
    heardMillis = clock.millis();
    save();
    remind();
  }

  /** Silence must not pass for calm. */
  public void failed() throws InterruptedException {
    if (failingSinceMillis == null) {
      failingSinceMillis = clock.millis();
    }
    if (clock.millis() - failingSinceMillis >= MAX_SILENCE.toMillis()) {
      fire(Notice.Kind.NO_DATA, lastId, null, null, "No counts for a minute: crowds go unseen.");
    }
    remind();
  }

  private static Iterable<JsonNode> answers(@Nullable JsonNode data) {
    if (data == null) {
      return List.of();
    }
    return data.has("answers") ? data.get("answers") : List.of(data);
  }

  /** Returns the place's id. */
  private String take(String epoch, JsonNode answer) throws InterruptedException {
    String place = answer.path("id").asText(label);
    String name = answer.path("name").asText(place);
    JsonNode alert = answer.path("alert");
    String present = alert.at("/present/state").asText();
    boolean blind =
        MAY_LACK_PHONES.contains(present)
            && !answer.path("complete").asBoolean()
            && !alert.path("ended").asBoolean();
    if (present.equals("above") || alert.at("/forecast/state").asText().equals("above")) {
      fire(Notice.Kind.CROWD, epoch, place, alert, NoticeText.crowd(name, answer));
    } else if (!blind || present.equals("possible")) {
      // The other two end with an event when counts are back, but "possible" may go on without one.
      resolve(key(Notice.Kind.CROWD, place), epoch, alert, NoticeText.gone(name, answer));
    }
    if (blind) {
      incomplete.put(place, name);
    } else {
      incomplete.remove(place);
    }
    return place;
  }

  private void fire(
      Notice.Kind kind, String epoch, @Nullable String place, @Nullable JsonNode alert, String text)
      throws InterruptedException {
    String key = key(kind, place);
    if (!open.containsKey(key)) {
      // An event that is replayed after a crash gives the same id, so a receiver can drop it.
      String id =
          Hashing.murmur3_128().hashString(watch + " " + epoch + " " + key, UTF_8).toString();
      Notice notice = new Notice(id, kind, Notice.Status.FIRING, epoch, place, alert, text);
      receiver.send(notice);
      open.put(key, notice);
      if (kind == Notice.Kind.NO_DATA) {
        save();
      }
    }
  }

  private void resolve(String key, String epoch, @Nullable JsonNode alert, String text)
      throws InterruptedException {
    Notice fired = open.get(key);
    if (fired != null) {
      receiver.send(fired.resolved(epoch, alert, text));
      open.remove(key);
    }
  }

  private static String key(Notice.Kind kind, @Nullable String place) {
    return place == null ? kind.name() : kind.name() + " " + place;
  }

  private void save() {
    store.accept(
        new PagerState(
            watch,
            lastId,
            heardMillis,
            new LinkedHashMap<>(open),
            new LinkedHashMap<>(incomplete)));
  }

  private void remind() throws InterruptedException {
    if (Math.abs(clock.millis() - remindedMillis) >= REMIND_EVERY.toMillis()) {
      remindedMillis = clock.millis();
      receiver.remind(open.values());
    }
  }
}
