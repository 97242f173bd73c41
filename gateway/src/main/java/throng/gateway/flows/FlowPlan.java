package throng.gateway.flows;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import throng.gateway.partner.Caller;
import throng.gateway.question.FlowQuestion;
import throng.gateway.question.Limits;
import throng.gateway.question.Problem;
import throng.model.PlaceDirectory;
import throng.model.flows.FlowLevel;
import throng.model.flows.FlowPairs;
import throng.model.flows.LegKind;

/** The pairs and periods that answer a question, as its key may have them. One thread at a time. */
final class FlowPlan {
  private static final List<Integer> ALL_PARTS =
      IntStream.range(0, FlowPairs.PARTS).boxed().toList();

  /** An origin and a destination. */
  record Pair(End origin, End destination) {
    LegKind kind() {
      if (origin.equals(End.NOWHERE)) {
        return LegKind.VISIT;
      }
      if (origin.isPlace()) {
        return LegKind.BETWEEN_PLACES;
      }
      return destination.isPlace() ? LegKind.TO_PLACE : LegKind.TRIP;
    }
  }

  private final FlowQuestion question;
  private final FlowWindow window;
  private final Caller caller;
  private final List<Layout> layouts;
  private final PlaceDirectory places;
  private final Selection origins;
  private final Selection destinations;
  private final List<Pair> listed;
  private final long mostRows;
  private final Map<End, Boolean> inScope = new HashMap<>();
  private final Map<Layout, List<Integer>> parts = new HashMap<>();
  private final Map<Layout, List<Integer>> partsOfVisits = new HashMap<>();

  /** Throws a {@link Problem} if the question can't be answered, or not for this key. */
  FlowPlan(FlowQuestion question, FlowWindow window, Caller caller) {
    this.question = question;
    this.window = window;
    this.caller = caller;
    layouts = window.layouts();
    places =
        new PlaceDirectory(
            layouts.stream().flatMap(layout -> layout.places().stream()).distinct().toList());
    Selection.Reader names = new Selection.Reader(layouts, places, question.level(), caller);
    origins = question.isOfVisits() ? Selection.NOWHERE : names.ends("origins", question.origins());
    destinations =
        question.isOfVisits()
            ? names.places(field(), question.destinations())
            : names.ends(field(), question.destinations());
    checkKinds();
    checkScope();
    listed = listPairs();
    long ends =
        destinations.among(layouts).count() + (origins.hasPlaces() ? places.newest().size() : 0);
    mostRows =
        Math.min(Limits.MAX_FLOW_ROWS, origins.among(layouts).count() * ends * window.steps());
  }

  FlowQuestion question() {
    return question;
  }

  FlowWindow window() {
    return window;
  }

  /** The pairs that are named at both ends, and so have rows even where they are blank. */
  List<Pair> listed() {
    return listed;
  }

  long mostRows() {
    return mostRows;
  }

  /** That of the asked pairs which may hide the most. */
  LegKind widestKind() {
    return origins.hasPlaces() || destinations.hasPlaces() ? LegKind.TO_PLACE : LegKind.TRIP;
  }

  /** Whether both ends of every pair were named. */
  boolean isListed() {
    return origins.isListed() && destinations.isListed();
  }

  Set<End> named() {
    return Sets.union(origins.named(), destinations.named());
  }

  /** No leg goes from a place to a zone, so all destinations of a place are places. */
  boolean wants(End origin, End destination) {
    return origins.has(origin)
        && (destinations.has(destination) || (origin.isPlace() && destinations.allZones()))
        && (isInScope(origin) || isInScope(destination));
  }

  String nameOf(End end) {
    return end.isPlace() ? places.one(end.id()).name() : end.id();
  }

  /** The parts of a period's tables that have the asked pairs. There is at least one. */
  List<Integer> parts(Layout layout) {
    return isListed() ? parts.computeIfAbsent(layout, this::listedParts) : ALL_PARTS;
  }

  /** The parts of an hour's tables that have the visits to the asked pairs' places. */
  List<Integer> partsOfVisits(Layout layout) {
    boolean anyPlace =
        origins.allPlaces()
            || destinations.allPlaces()
            || (origins.hasPlaces() && destinations.allZones());
    return anyPlace ? ALL_PARTS : partsOfVisits.computeIfAbsent(layout, this::partsOfNamedVisits);
  }

  long minStayMillis(End place) {
    return places.one(place.id()).minStayMillis();
  }

  static Problem tooManyRows(FlowQuestion question) {
    boolean stepped = question.terms().stepMillis() > 0;
    return Problem.invalid(
        stepped ? "step" : question.isOfVisits() ? "places" : "origins",
        "the answer has over %d rows; ask about fewer pairs or places%s"
            .formatted(Limits.MAX_FLOW_ROWS, stepped ? ", or use a longer step" : ""));
  }

  private List<Integer> listedParts(Layout layout) {
    SortedSet<Integer> found = new TreeSet<>();
    for (Pair pair : listed) {
      for (int origin : layout.numbers(pair.origin)) {
        for (int destination : layout.numbers(pair.destination)) {
          found.add(FlowPairs.part(FlowPairs.of(origin, destination)));
        }
      }
    }
    return found.isEmpty() ? List.of(0) : List.copyOf(found);
  }

  private List<Integer> partsOfNamedVisits(Layout layout) {
    return named().stream()
        .filter(End::isPlace)
        .flatMap(place -> layout.numbers(place).stream())
        .map(place -> FlowPairs.part(FlowPairs.of(FlowPairs.NO_ORIGIN, place)))
        .distinct()
        .toList();
  }

  private String field() {
    return question.isOfVisits() ? "places" : "destinations";
  }

  private void checkKinds() {
    if (origins.hasPlaces() && question.level() == FlowLevel.REGION) {
      throw Problem.invalid(FlowQuestion.LEVEL, "must be group or zone, for trips from a place");
    }
    if (!origins.hasZones() && destinations.named().stream().anyMatch(end -> !end.isPlace())) {
      throw Problem.invalid(
          field(), "trips from a place are counted only to other places, so give those, or \"*\"");
    }
  }

  private void checkScope() {
    for (End end : named()) {
      for (Layout layout : layouts) {
        layout.numbers(end).stream()
            .flatMap(number -> layout.outline(number).stream())
            .forEach(shape -> caller.extent().add(shape.getEnvelopeInternal()));
      }
    }
    if (caller.key().scope().limitsGround()
        && Stream.concat(origins.among(layouts), destinations.among(layouts))
            .noneMatch(this::isInScope)) {
      throw caller.ground().refusal(field());
    }
  }

  private List<Pair> listPairs() {
    if ((long) origins.named().size() * destinations.named().size() * window.steps()
        > Limits.MAX_FLOW_ROWS) {
      throw tooManyRows(question);
    }
    List<Pair> pairs = new ArrayList<>();
    for (End origin : origins.named()) {
      for (End destination : destinations.named()) {
        // A group has trips between its own zones, but a zone or a place has none to itself.
        boolean counted =
            origin.isPlace()
                ? destination.isPlace() && !origin.equals(destination)
                : !(origin.equals(destination) && question.level() == FlowLevel.ZONE);
        if (!wants(origin, destination)) {
          throw caller.ground().refusal(field());
        }
        if (counted) {
          pairs.add(new Pair(origin, destination));
        }
      }
    }
    if (isListed() && pairs.isEmpty()) {
      throw Problem.invalid(field(), "trips within one zone or place are not counted");
    }
    return pairs;
  }

  boolean isInScope(End end) {
    return !caller.key().scope().limitsGround()
        || inScope.computeIfAbsent(
            end, absent -> layouts.stream().allMatch(layout -> layout.isIn(caller.ground(), end)));
  }
}
