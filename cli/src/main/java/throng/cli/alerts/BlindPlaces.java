package throng.cli.alerts;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/** The places where a crowd may go unseen for one cause. They share one alert. */
final class BlindPlaces {
  /** Places that join this soon after a message are taken to share its fault. */
  private static final Duration SAME_FAULT = Duration.ofMinutes(1);

  private final Notice.Kind kind;
  private final Function<Collection<String>, String> text;
  private final String allClear;
  private final Map<String, String> namesById;
  private final List<String> joined = new ArrayList<>();
  private long toldMillis;

  BlindPlaces(
      Notice.Kind kind,
      Function<Collection<String>, String> text,
      String allClear,
      Map<String, String> saved) {
    this.kind = kind;
    this.text = text;
    this.allClear = allClear;
    namesById = new LinkedHashMap<>(saved);
  }

  void put(String place, String name, boolean blind) {
    if (!blind) {
      namesById.remove(place);
    } else if (namesById.put(place, name) == null) {
      joined.add(name);
    }
  }

  void keepOnly(Set<String> places) {
    namesById.keySet().retainAll(places);
  }

  /** After each event. An alert that is open for one place must not hide another's fault. */
  void tell(OpenAlerts alerts, String epoch, long nowMillis) throws InterruptedException {
    boolean open = alerts.isOpen(kind, null);
    if (namesById.isEmpty()) {
      alerts.resolve(kind, epoch, null, null, allClear);
    } else if (!open
        || (!joined.isEmpty() && Math.abs(nowMillis - toldMillis) >= SAME_FAULT.toMillis())) {
      alerts.fire(kind, epoch, null, null, text.apply(open ? joined : namesById.values()));
      toldMillis = nowMillis;
    }
    joined.clear();
  }

  Map<String, String> namesById() {
    return new LinkedHashMap<>(namesById);
  }
}
