package throng.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * All that an operator can change on a running cluster. The ledger decides each version, proxies
 * sign and publish it, and gateways read it from storage. It holds no secret.
 *
 * @param version rises by one with each change
 * @param places those that it holds itself. Any others are in its {@link #sheets}.
 * @param revoked names of certificates that no node accepts
 * @param gaps lost epochs that were declared gaps; none is ever taken back
 * @param changes of the parameters, in order of time. One that was replaced before its hour began
 *     stays, before its replacement, so that a catalog shows all that it came from. An hour's first
 *     repeats the values that held before.
 * @param parts all that was added from version 5 of the format
 */
public record Catalog(
    long version,
    List<Node> nodes,
    List<Place> places,
    List<PartnerKey> keys,
    List<String> revoked,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY) List<Gap> gaps,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<RuleChange> changes,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) CatalogParts parts) {
  /** The version that a cluster is created with. It is in the settings, and never published. */
  public static final long FIRST_VERSION = 1;

  /**
   * Version 2 adds {@code gaps}, version 3 {@code changes} and a place's least stay, and version 5
   * {@code parts}. There is no version 4.
   */
  static final Format FORMAT = new Format("catalog", "THCA", 1, 5);

  public Catalog {
    nodes = List.copyOf(nodes);
    places = List.copyOf(places);
    keys = List.copyOf(keys);
    revoked = List.copyOf(revoked);
    gaps = List.copyOf(gaps);
    changes = List.copyOf(changes);
    // JSON leaves them out when there are none.
    parts = Objects.requireNonNullElse(parts, CatalogParts.NONE);
  }

  /** A catalog with no parts. */
  public Catalog(
      long version,
      List<Node> nodes,
      List<Place> places,
      List<PartnerKey> keys,
      List<String> revoked,
      List<Gap> gaps,
      List<RuleChange> changes) {
    this(version, nodes, places, keys, revoked, gaps, changes, CatalogParts.NONE);
  }

  /** A catalog with no gap, no change and no parts. */
  public Catalog(
      long version,
      List<Node> nodes,
      List<Place> places,
      List<PartnerKey> keys,
      List<String> revoked) {
    this(version, nodes, places, keys, revoked, List.of(), List.of());
  }

  public <T> T get(CatalogPart<T> part) {
    return parts.get(part);
  }

  /** At the same version. */
  public <T> Catalog with(CatalogPart<T> part, T value) {
    return new Catalog(
        version, nodes, places, keys, revoked, gaps, changes, parts.with(part, value));
  }

  /** What an operator proposes: all but the audit trail, which the proxies write. */
  public Catalog withoutTrail() {
    return with(CatalogPart.AUDIT, List.of());
  }

  /**
   * With a digest in place of each outline of an exclusion, a zoning or a scale, and of each list
   * of flow places.
   */
  public Catalog withoutOutlines() {
    return with(
            CatalogPart.EXCLUSIONS,
            get(CatalogPart.EXCLUSIONS).stream().map(Exclusion::withoutOutline).toList())
        .with(
            CatalogPart.FLOWS,
            get(CatalogPart.FLOWS).stream()
                .map(change -> change.withoutZoning().withoutPlaces())
                .toList())
        .with(
            CatalogPart.SCALES,
            get(CatalogPart.SCALES).stream().map(ScaleChange::withoutOutlines).toList());
  }

  /** Whether any of those outlines is gone. */
  public boolean hasDroppedOutlines() {
    return get(CatalogPart.EXCLUSIONS).stream().anyMatch(each -> each.dropped() != null)
        || get(CatalogPart.FLOWS).stream().anyMatch(each -> each.countDropped() > 0)
        || get(CatalogPart.SCALES).stream().anyMatch(each -> each.dropped() != null);
  }

  /**
   * A history's mark, or a later one if a restore has brought back epochs whose outlines are gone.
   */
  public long expiredBefore(long mark, long newest) {
    return Math.max(mark, Math.min(newest, get(CatalogPart.OUTLINES_FROM)));
  }

  /** Compares two catalogs so that an outline is the same as its digest. */
  private boolean byDigests(Catalog other, BiPredicate<Catalog, Catalog> test) {
    return (hasDroppedOutlines() || other.hasDroppedOutlines())
        ? test.test(withoutOutlines(), other.withoutOutlines())
        : test.test(this, other);
  }

  /** Whether this is a later version than the first. */
  public boolean wasChanged() {
    return version > FIRST_VERSION;
  }

  public List<Node> nodes(Role role) {
    return nodes.stream().filter(node -> node.role() == role).toList();
  }

  public Optional<Node> node(String name) {
    return nodes.stream().filter(node -> node.name().equals(name)).findFirst();
  }

  public List<PlaceSheet> sheets() {
    return get(CatalogPart.PLACE_SHEETS).sheets();
  }

  /** The sheets that have not been given up, and which of their places are retired. */
  public PlaceSheets keptSheets() {
    return get(CatalogPart.PLACE_SHEETS).without(get(CatalogPart.LOST_SHEETS));
  }

  /** The ids that places have had, those of the sheets too. */
  public IntStream placeIds() {
    return IntStream.concat(
        places.stream().mapToInt(Place::id),
        sheets().stream()
            .flatMapToInt(each -> IntStream.rangeClosed(each.firstId(), each.lastId())));
  }

  /** The highest of those, or 0. */
  public int lastPlaceId() {
    return IntStream.concat(
            places.stream().mapToInt(Place::id), sheets().stream().mapToInt(PlaceSheet::lastId))
        .max()
        .orElse(0);
  }

  public boolean hasPlacesOf(Catalog other) {
    return places.equals(other.places)
        && get(CatalogPart.PLACE_SHEETS).equals(other.get(CatalogPart.PLACE_SHEETS))
        && get(CatalogPart.LOST_SHEETS).equals(other.get(CatalogPart.LOST_SHEETS));
  }

  /** Whether the two differ in their places only after a slot, if at all. */
  public boolean hasPlacesOf(Catalog other, long slot) {
    return placesThrough(slot).equals(other.placesThrough(slot))
        && sheetsThrough(slot).equals(other.sheetsThrough(slot));
  }

  PlaceSheets sheetsThrough(long slot) {
    return get(CatalogPart.PLACE_SHEETS).through(slot);
  }

  public List<Source> sources() {
    return get(CatalogPart.SOURCES);
  }

  public Optional<Source> source(String name) {
    return sources().stream().filter(source -> source.name().equals(name)).findFirst();
  }

  /** At the same version, with a source added or in place of its namesake. */
  public Catalog withSource(Source source) {
    return with(
        CatalogPart.SOURCES,
        Stream.concat(withoutSource(source.name()).sources().stream(), Stream.of(source))
            .sorted(Comparator.comparing(Source::name))
            .toList());
  }

  /** At the same version. */
  public Catalog withoutSource(String name) {
    return with(
        CatalogPart.SOURCES, sources().stream().filter(each -> !each.name().equals(name)).toList());
  }

  /** Whether another lacks a revocation, an exclusion, or a later opt-out list or kind of id. */
  public boolean protectsMoreThan(Catalog other) {
    return Revocations.of(this).addTo(other)
        || !PrivacyRecords.of(this)
            .applyTo(other, Place.ALWAYS)
            .withoutTrail()
            .equals(other.withoutTrail());
  }

  /** As {@link #protectsMoreThan}, or this has a line of the audit trail that the other lacks. */
  public boolean recordsMoreThan(Catalog other) {
    return Revocations.of(this).addTo(other) || PrivacyRecords.of(this).addTo(other);
  }

  /** Whether this is the other, or can have come from it by changes, which take nothing back. */
  public boolean follows(Catalog earlier) {
    return version <= earlier.version ? equals(earlier) : byDigests(earlier, Catalog::keepsAllOf);
  }

  private boolean keepsAllOf(Catalog earlier) {
    return Revocations.of(earlier).areKeptBy(this)
        && gaps.containsAll(earlier.gaps)
        && Set.copyOf(Lists.transform(keys, PartnerKey::hash))
            .containsAll(Lists.transform(earlier.keys, PartnerKey::hash))
        && Iterables.elementsEqual(
            Iterables.limit(changes, earlier.changes.size()), earlier.changes)
        && earlier.nodes.stream().allMatch(this::hasOrRemoved)
        && keepsAll(earlier.places)
        && get(CatalogPart.PLACE_SHEETS).follows(earlier.get(CatalogPart.PLACE_SHEETS))
        && get(CatalogPart.ZONE_CHANGES).containsAll(earlier.get(CatalogPart.ZONE_CHANGES))
        && Collections.indexOfSubList(get(CatalogPart.SCALES), earlier.get(CatalogPart.SCALES)) == 0
        && Collections.indexOfSubList(get(CatalogPart.FLOWS), earlier.get(CatalogPart.FLOWS)) == 0
        && keepsExclusionsOf(earlier);
  }

  /**
   * As {@link #follows}, but the other's last change may have been deleted for one of the same
   * hour, as builds that wrote version 2 did. Later ones begin an hour with the values that held.
   */
  public boolean mayFollow(Catalog earlier, Parameters parameters) {
    int last = earlier.changes.size() - 1;
    boolean replaced =
        version > earlier.version
            && last >= 0
            && last < changes.size()
            && mayBeOfVersionTwo(last, parameters)
            && earlier.isAlone(last)
            && changes.get(last).from() <= earlier.changes.get(last).from();
    return follows(replaced ? earlier.withChanges(earlier.changes.subList(0, last)) : earlier);
  }

  private boolean mayBeOfVersionTwo(int change, Parameters parameters) {
    RuleChange before = change == 0 ? RuleChange.initial(parameters) : changes.get(change - 1);
    RuleChange made = changes.get(change);
    return isAlone(change)
        || (before.from() != made.from() && !made.equals(before.startingAt(made.from())));
  }

  private boolean isAlone(int change) {
    return changes.stream().filter(other -> other.from() == changes.get(change).from()).count()
        == 1;
  }

  /**
   * The IANA name of the zone in which the service area's days begin and end, once every change has
   * begun.
   */
  public String timeZone() {
    return timeZoneIn(Place.FOREVER);
  }

  public String timeZoneIn(long slot) {
    return Iterables.getLast(
        Lists.transform(zonesThrough(slot), ZoneChange::zone), get(CatalogPart.TIME_ZONE));
  }

  List<ZoneChange> zonesThrough(long slot) {
    return get(CatalogPart.ZONE_CHANGES).stream().filter(each -> each.fromSlot() <= slot).toList();
  }

  List<ScaleChange> scalesThrough(long slot) {
    return get(CatalogPart.SCALES).stream().filter(each -> each.fromSlot() <= slot).toList();
  }

  List<FlowChange> flowsThrough(long slot) {
    return get(CatalogPart.FLOWS).stream().filter(each -> each.fromSlot() <= slot).toList();
  }

  /** This with the places, the exclusions and the changes of another. */
  public Catalog withRulesOf(Catalog other) {
    return new Catalog(version, nodes, other.places, keys, revoked, gaps, other.changes, parts)
        .with(CatalogPart.PLACE_SHEETS, other.get(CatalogPart.PLACE_SHEETS))
        .with(CatalogPart.ZONE_CHANGES, other.get(CatalogPart.ZONE_CHANGES))
        .with(CatalogPart.SCALES, other.get(CatalogPart.SCALES))
        .with(CatalogPart.FLOWS, other.get(CatalogPart.FLOWS))
        .with(CatalogPart.OUTLINES_FROM, other.get(CatalogPart.OUTLINES_FROM))
        .with(CatalogPart.EXCLUSIONS, other.get(CatalogPart.EXCLUSIONS));
  }

  /** The first version, as far as this one tells: with only the places that were always there. */
  public Catalog asCreated() {
    List<Place> first =
        places.stream()
            .filter(place -> place.fromSlot() == Place.ALWAYS)
            .map(place -> place.retiredAt(Place.FOREVER))
            .toList();
    return version == FIRST_VERSION
        ? this
        : new Catalog(FIRST_VERSION, nodes, first, keys, revoked, List.of(), List.of(), parts)
            .with(
                CatalogPart.PLACE_SHEETS,
                new PlaceSheets(sheetsThrough(Place.ALWAYS).sheets(), List.of()))
            .with(CatalogPart.ZONE_CHANGES, List.of())
            .with(CatalogPart.SCALES, List.of())
            .with(
                CatalogPart.FLOWS,
                get(CatalogPart.FLOWS).stream().filter(FlowChange::wasCreated).toList())
            .with(CatalogPart.OUTLINES_FROM, Epochs.NONE)
            .with(CatalogPart.EXCLUSIONS, List.of());
  }

  /**
   * Whether this gives an epoch up to {@code last} other rules, places, exclusions, time zones,
   * scales or flows than another does.
   */
  public boolean backdates(Catalog other, Epochs epochs, long last) {
    return last != Epochs.NONE
        && !byDigests(other, (one, two) -> one.agreesThrough(two, epochs, last));
  }

  private boolean agreesThrough(Catalog other, Epochs epochs, long last) {
    return changesThrough(last).equals(other.changesThrough(last))
        && zonesThrough(epochs.slot(last)).equals(other.zonesThrough(epochs.slot(last)))
        && scalesThrough(epochs.slot(last)).equals(other.scalesThrough(epochs.slot(last)))
        && flowsThrough(epochs.slot(last)).equals(other.flowsThrough(epochs.slot(last)))
        && hasPlacesOf(other, epochs.slot(last))
        && exclusionsThrough(epochs.slot(last)).equals(other.exclusionsThrough(epochs.slot(last)));
  }

  List<RuleChange> changesThrough(long epoch) {
    return standing(changes).stream().filter(change -> change.from() <= epoch).toList();
  }

  List<Place> placesThrough(long slot) {
    return places.stream()
        .filter(place -> place.fromSlot() <= slot)
        .map(place -> place.untilSlot() <= slot ? place : place.retiredAt(Place.FOREVER))
        .toList();
  }

  List<Exclusion> exclusionsThrough(long slot) {
    return get(CatalogPart.EXCLUSIONS).stream()
        .filter(each -> each.fromSlot() <= slot)
        .map(
            each ->
                each.untilSlot() <= slot ? each : each.withSlots(each.fromSlot(), Place.FOREVER))
        .toList();
  }

  private boolean keepsExclusionsOf(Catalog earlier) {
    Set<Exclusion> kept = new HashSet<>(get(CatalogPart.EXCLUSIONS));
    get(CatalogPart.EXCLUSIONS)
        .forEach(each -> kept.add(each.withSlots(each.fromSlot(), Place.FOREVER)));
    return kept.containsAll(earlier.get(CatalogPart.EXCLUSIONS));
  }

  private Catalog withChanges(List<RuleChange> others) {
    return new Catalog(version, nodes, places, keys, revoked, gaps, others, parts);
  }

  private boolean hasOrRemoved(Node old) {
    return node(old.name())
        .map(now -> now.host().equals(old.host()) && now.port() == old.port())
        .orElseGet(() -> revoked.contains(old.name()));
  }

  private boolean keepsAll(List<Place> earlier) {
    Set<Place> kept = new HashSet<>(places);
    places.forEach(place -> kept.add(place.retiredAt(Place.FOREVER)));
    return kept.containsAll(earlier);
  }

  /** Those of some changes, which are in order, that no later one for the same hour replaces. */
  public static List<RuleChange> standing(List<RuleChange> changes) {
    Map<Long, RuleChange> byHour = new LinkedHashMap<>();
    changes.forEach(change -> byHour.put(change.from(), change));
    return List.copyOf(byHour.values());
  }

  public Catalog withPlaces(List<Place> held) {
    return new Catalog(version, nodes, held, keys, revoked, gaps, changes, parts);
  }

  public Catalog withVersion(long other) {
    return new Catalog(other, nodes, places, keys, revoked, gaps, changes, parts);
  }

  /** The epochs of all declared gaps. */
  public RangeSet<Long> gapEpochs() {
    return gaps.isEmpty()
        ? ImmutableRangeSet.of()
        : ImmutableRangeSet.unionOf(Lists.transform(gaps, Gap::epochs));
  }

  /**
   * The manifest with which the chain goes on, if one that it needs is lost in a declared gap. Gaps
   * that meet are crossed as one, by the earliest's link: whoever declared a later one may have
   * lacked the manifests before them all. Nothing but that need may lead to a link, since it can
   * name a manifest of a history that a restore gave up.
   *
   * @return nothing if the epoch is in no declared gap
   */
  public Optional<ManifestId> manifestBeforeGapAt(long epoch) {
    Range<Long> run = gapEpochs().rangeContaining(epoch);
    return gaps.stream()
        .filter(gap -> run != null && gap.from() == run.lowerEndpoint())
        .max(Comparator.comparingLong(Gap::previous))
        .map(gap -> new ManifestId(gap.previous(), gap.previousDigest()));
  }

  /** The runs of the epochs {@code [from, to)} that may be read, in order. Each is half open. */
  public List<Range<Long>> outsideGaps(long from, long to) {
    return List.copyOf(gapEpochs().complement().subRangeSet(Range.closedOpen(from, to)).asRanges());
  }

  /** The last change at or before an epoch, or else what the cluster was created with. */
  public RuleChange changeAt(Parameters parameters, long epoch) {
    return Lists.reverse(changes).stream()
        .filter(change -> change.from() <= epoch)
        .findFirst()
        .orElseGet(() -> RuleChange.initial(parameters));
  }

  /** What a new epoch must be made under. For a stored one, ask its manifest. */
  public Rules rulesAt(Parameters parameters, long epoch) {
    Rules rules = changeAt(parameters, epoch).rules(parameters);
    return FlowChange.raiseHoldback(get(CatalogPart.FLOWS), parameters.epochs().slot(epoch))
        ? rules.withFlows()
        : rules;
  }

  /** How long data is kept, in milliseconds, when this epoch is sealed. */
  public long retentionAt(Parameters parameters, long epoch) {
    return changeAt(parameters, epoch).retentionMillis();
  }

  /** In the oldest version that can hold it, so that one of an earlier release keeps its bytes. */
  public byte[] encode() {
    return FORMAT.wrap(new Output().bytes(Json.write(this)).toByteArray(), oldestFormat());
  }

  private int oldestFormat() {
    if (!parts.equals(CatalogParts.NONE)
        || keys.stream().anyMatch(key -> key.statedScope() != null)
        || places.stream().anyMatch(place -> !place.code().isEmpty())) {
      return FORMAT.current();
    }
    boolean stays = places.stream().anyMatch(place -> place.minStayMillis() != 0);
    return stays || !changes.isEmpty() ? 3 : !gaps.isEmpty() ? 2 : 1;
  }

  public static Catalog decode(byte[] bytes) {
    return FORMAT.readVersioned(
        bytes,
        (in, version) -> {
          byte[] json = in.bytes();
          CatalogParts.requireKnownVersion(Json.read(json, JsonNode.class));
          return Json.read(json, Catalog.class);
        });
  }
}
