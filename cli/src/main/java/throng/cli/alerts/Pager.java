package throng.cli.alerts;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import throng.cli.alerts.Notice.Kind;
import throng.cli.alerts.PagerState.Crowd;
import throng.cluster.partner.WatchStream;

/**
 * Sends one alert when a place's crowd comes, and one all-clear when a whole count shows it gone.
 * Whatever keeps it from seeing is an alert of its own. It takes the next event only when the last
 * one's alerts are taken, so nothing queues here, and nothing is lost.
 */
public final class Pager {
  /** After so long without an event it starts anew, since old crowds should page nobody. */
  static final Duration MAX_REPLAY = Duration.ofMinutes(10);

  static final Duration MAX_SILENCE = Duration.ofMinutes(1);

  private final String watch;
  private final String label;
  private final String ground;
  private final Consumer<PagerState> store;
  private final InstantSource clock;
  private final OpenAlerts alerts;
  private final Map<String, Crowd> crowds = new LinkedHashMap<>();
  private final BlindPlaces incomplete;
  private final BlindPlaces excluded;
  private String lastId;
  private long heardMillis;

  /** Between the last two events' epochs. An epoch, or a key's step, may be over a minute. */
  private long strideMillis;

  private @Nullable Long failingSinceMillis;
  private boolean isNew;

  /**
   * @param watch a digest of what is watched, from which the alerts' ids follow
   * @param ground what to call the ground of a question about one place or area
   */
  public Pager(
      String watch,
      String ground,
      PagerState saved,
      Receiver receiver,
      Consumer<PagerState> store,
      InstantSource clock) {
    this.watch = watch;
    this.ground = ground;
    this.store = store;
    this.clock = clock;
    label = saved.labelFor(watch);
    alerts = new OpenAlerts(watch, saved, receiver, clock);
    for (Notice open : saved.open().values()) {
      String place = open.place();
      if (place != null) {
        crowds.put(place, saved.crowds().getOrDefault(place, new Crowd(place, false)));
      }
    }
    incomplete =
        new BlindPlaces(
            Kind.INCOMPLETE,
            NoticeText::incomplete,
            "All clear: counts are complete.",
            saved.incomplete());
    excluded =
        new BlindPlaces(
            Kind.EXCLUDED,
            NoticeText::excluded,
            "All clear: all watched ground is counted.",
            saved.excluded());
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
    alerts.resolve(Kind.NO_DATA, epoch, null, null, "All clear: counts have come back.");
    List<PlaceNews> news = PlaceNews.of(event.answer(), ground);
    List<String> ended = new ArrayList<>();
    Set<String> told = new HashSet<>();
    for (PlaceNews place : news) {
      told.add(place.id());
      incomplete.put(place.id(), place.name(), place.lacksPhones());
      excluded.put(place.id(), place.name(), place.lacksGround());
      if (place.hasEnded()) {
        ended.add(place.name());
      }
    }
    if (!ended.isEmpty()) {
      alerts.tell(Kind.ENDED, epoch, NoticeText.ended(ended));
    }
    for (PlaceNews place : news) {
      take(epoch, place);
    }
    if (isNew) {
      endUntold(epoch, told);
    }
    incomplete.tell(alerts, epoch, clock.millis());
    excluded.tell(alerts, epoch, clock.millis());
    if (!isNew && !lastId.isEmpty() && !lastId.equals(epoch)) {
      strideMillis = Duration.between(Instant.parse(lastId), Instant.parse(epoch)).toMillis();
    }
    isNew = false;
    lastId = epoch;
    heardMillis = clock.millis();
    save();
    alerts.remind();
  }

  /** Silence must not pass for calm. It may have begun long before the stream broke. */
  public void failed() throws InterruptedException {
    long now = clock.millis();
    if (failingSinceMillis == null) {
      failingSinceMillis = now;
    }
    if (now - failingSinceMillis >= MAX_SILENCE.toMillis()
        || (strideMillis > 0
            && now - heardMillis >= Math.max(MAX_SILENCE.toMillis(), 2 * strideMillis))) {
      noData("No counts for a minute: crowds go unseen.");
    }
    alerts.remind();
  }

  /** The gateway will not go on, as when the key has ended. */
  public void refused(String why) throws InterruptedException {
    noData("The watch was refused, so crowds go unseen: " + why);
  }

  private void noData(String text) throws InterruptedException {
    if (!alerts.isOpen(Kind.NO_DATA, null)) {
      alerts.fire(Kind.NO_DATA, lastId, null, null, text);
      save();
    }
  }

  private void take(String epoch, PlaceNews place) throws InterruptedException {
    Crowd before = crowds.get(place.id());
    JsonNode alert = place.alert();
    if (place.isCrowded()) {
      if (before == null || before.hidden()) {
        alerts.fire(
            Kind.CROWD, epoch, place.id(), alert, NoticeText.crowd(called(place), place.answer()));
        crowds.put(place.id(), new Crowd(place.name(), false));
      }
    } else if (before != null
        && (place.hasEnded() || place.isSeenClear() || place.hasTooFewToCount())) {
      alerts.resolve(Kind.CROWD, epoch, place.id(), alert, NoticeText.gone(called(place), place));
      crowds.remove(place.id());
    } else if (before != null) {
      crowds.put(place.id(), new Crowd(place.name(), true));
    }
  }

  /** Its name, with its id if that could be taken for another crowded place. */
  private String called(PlaceNews place) {
    boolean shared =
        crowds.entrySet().stream()
            .anyMatch(
                each ->
                    each.getValue().name().equals(place.name())
                        && !each.getKey().equals(place.id()));
    return shared ? "%s [%s]".formatted(place.name(), place.id()) : place.name();
  }

  /** A new watch names only the places that it has, and that are not calm. */
  private void endUntold(String epoch, Set<String> told) throws InterruptedException {
    incomplete.keepOnly(told);
    excluded.keepOnly(told);
    for (Map.Entry<String, Crowd> old : new LinkedHashMap<>(crowds).entrySet()) {
      if (!told.contains(old.getKey())) {
        String text = NoticeText.goneMeanwhile(old.getValue().name());
        alerts.resolve(Kind.CROWD, epoch, old.getKey(), null, text);
        crowds.remove(old.getKey());
      }
    }
  }

  private void save() {
    store.accept(
        new PagerState(
            watch,
            lastId,
            heardMillis,
            alerts.open(),
            incomplete.namesById(),
            label,
            excluded.namesById(),
            new LinkedHashMap<>(crowds),
            alerts.cleared()));
  }
}
