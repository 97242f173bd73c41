package throng.gateway.flows;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import throng.gateway.partner.Caller;
import throng.gateway.question.Fields;
import throng.gateway.question.FlowQuestion;
import throng.gateway.question.Problem;
import throng.model.Place;
import throng.model.PlaceDirectory;
import throng.model.flows.FlowLevel;

/** The origins or the destinations that a question asks for. */
record Selection(boolean allZones, boolean allPlaces, Set<End> named) {
  static final Selection NOWHERE = new Selection(false, false, Set.of(End.NOWHERE));

  private static final String PLACE = "place:";
  private static final String ZONE = "zone:";

  /**
   * Names are looked up among the window's own zones and flow places, so that no later change
   * alters what they mean. It throws a {@link Problem} for one that is not there.
   */
  record Reader(List<Layout> layouts, PlaceDirectory places, FlowLevel level, Caller caller) {
    Selection ends(String field, List<String> names) {
      Set<End> named = new LinkedHashSet<>();
      for (String name : names) {
        if (!name.equals(FlowQuestion.ALL) && !name.equals(PLACE + FlowQuestion.ALL)) {
          named.add(end(field, name));
        }
      }
      return new Selection(
          names.contains(FlowQuestion.ALL), names.contains(PLACE + FlowQuestion.ALL), named);
    }

    Selection places(String field, List<String> names) {
      Set<End> named = new LinkedHashSet<>();
      for (String name : names) {
        if (!name.equals(FlowQuestion.ALL)) {
          named.add(place(field, name).orElseThrow(() -> unknown(field, name, "flow place")));
        }
      }
      return new Selection(false, names.contains(FlowQuestion.ALL), named);
    }

    private End end(String field, String name) {
      Optional<End> zone = zone(name);
      Optional<End> place = place(field, name);
      if (zone.isPresent() && place.isPresent()) {
        throw Problem.invalid(
            field,
            "%s is both a %s and a place; put '%s' or '%s' before it"
                .formatted(Fields.quote(name), FlowQuestion.word(level), ZONE, PLACE));
      }
      return zone.or(() -> place)
          .or(() -> after(ZONE, name).flatMap(this::zone))
          .or(() -> after(PLACE, name).flatMap(rest -> place(field, rest)))
          .orElseThrow(() -> notAtThisLevel(field, name));
    }

    private static Optional<String> after(String prefix, String name) {
      return name.startsWith(prefix)
          ? Optional.of(name.substring(prefix.length()))
          : Optional.empty();
    }

    private Optional<End> zone(String id) {
      return layouts.stream().anyMatch(layout -> layout.zones().number(id) != null)
          ? Optional.of(new End(false, id))
          : Optional.empty();
    }

    private Optional<End> place(String field, String name) {
      List<Place> all = places.find(name);
      List<Place> own = all.stream().filter(caller.ground()::has).toList();
      List<Place> found = own.isEmpty() ? all : own;
      if (found.size() > 1) {
        throw own.isEmpty()
            ? caller.ground().refusal(field)
            : Problem.invalid(field, PlaceDirectory.whichOf(found));
      }
      return found.stream().findFirst().map(End::of);
    }

    private Problem notAtThisLevel(String field, String name) {
      return layouts.stream()
          .flatMap(layout -> layout.zones().levelOf(name).stream())
          .findFirst()
          .map(
              other ->
                  Problem.invalid(
                      field,
                      "%1$s is a %2$s, so 'level' must be %2$s"
                          .formatted(Fields.quote(name), FlowQuestion.word(other))))
          .orElseGet(() -> unknown(field, name, FlowQuestion.word(level) + " or flow place"));
    }

    private Problem unknown(String field, String name, String kind) {
      return caller.key().scope().limitsGround()
          ? caller.ground().refusal(field)
          : Problem.invalid(
              field,
              "no %s is called %s in this window; /v1/zones lists them"
                  .formatted(kind, Fields.quote(name)));
    }
  }

  boolean has(End end) {
    return named.contains(end)
        || (end.isPlace() ? allPlaces : allZones && !end.equals(End.NOWHERE));
  }

  boolean isListed() {
    return !allZones && !allPlaces;
  }

  boolean hasPlaces() {
    return allPlaces || named.stream().anyMatch(End::isPlace);
  }

  boolean hasZones() {
    return allZones || named.stream().anyMatch(end -> !end.isPlace());
  }

  /** Those that it has of some layouts' ends. */
  Stream<End> among(List<Layout> layouts) {
    return Stream.concat(
            named.stream(),
            layouts.stream()
                .flatMap(
                    layout ->
                        Stream.concat(
                            allZones
                                ? layout.zones().ids().stream().map(id -> new End(false, id))
                                : Stream.empty(),
                            allPlaces ? layout.places().stream().map(End::of) : Stream.empty())))
        .distinct();
  }
}
