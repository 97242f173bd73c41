package throng.gateway.flows;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.locationtech.jts.geom.Geometry;
import throng.gateway.partner.KeyGround;
import throng.model.Place;
import throng.model.flows.FlowPairs;

/** What the numbers in some days' tables stand for, at one level. Threads may share it. */
final class Layout {
  private final ZoneShapes zones;
  private final Map<Integer, Place> byId;
  private final ListMultimap<String, Place> drawings;

  Layout(ZoneShapes zones, List<Place> places) {
    this.zones = zones;
    byId = Maps.uniqueIndex(places, Place::id);
    drawings = Multimaps.index(places, Place::publicId);
  }

  ZoneShapes zones() {
    return zones;
  }

  Collection<Place> places() {
    return byId.values();
  }

  /** Whether a stored pair has no end at a place that was given up. */
  boolean knows(long pair) {
    return knowsEnd(FlowPairs.origin(pair)) && knowsEnd(FlowPairs.destination(pair));
  }

  private boolean knowsEnd(int number) {
    return number == FlowPairs.NO_ORIGIN || FlowPairs.isZone(number) || place(number) != null;
  }

  /** The end that has a stored number. */
  End end(int number) {
    if (FlowPairs.isZone(number)) {
      return new End(false, zones.ids().get(number));
    }
    return number == FlowPairs.NO_ORIGIN
        ? End.NOWHERE
        : End.of(requireNonNull(byId.get(FlowPairs.placeId(number))));
  }

  /** One, or none if these days lack it. A place has two on a day when it is redrawn. */
  List<Integer> numbers(End end) {
    if (end.equals(End.NOWHERE)) {
      return List.of(FlowPairs.NO_ORIGIN);
    }
    if (end.isPlace()) {
      return Lists.transform(drawings.get(end.id()), place -> FlowPairs.place(place.id()));
    }
    Integer number = zones.number(end.id());
    return number == null ? List.of() : List.of(number);
  }

  @Nullable Place place(int number) {
    return FlowPairs.isZone(number) ? null : byId.get(FlowPairs.placeId(number));
  }

  /** In degrees. The ground that is in no zone has none, nor has the origin of a visit. */
  Optional<Geometry> outline(int number) {
    if (FlowPairs.isZone(number)) {
      return zones.outline(number);
    }
    return Optional.ofNullable(place(number)).map(place -> KeyGround.read(place.shape()));
  }

  /** Whether a key may have every leg that has an end. */
  boolean isIn(KeyGround ground, End end) {
    return numbers(end).stream()
        .allMatch(
            number -> {
              Place place = place(number);
              return place != null
                  ? ground.has(place)
                  : outline(number).filter(shape -> ground.covers(() -> shape)).isPresent();
            });
  }
}
