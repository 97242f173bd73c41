package throng.proxy.catalog;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.locationtech.jts.geom.Envelope;
import throng.model.Bounds;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.Durations;
import throng.model.Epochs;
import throng.model.Exclusion;
import throng.model.Gap;
import throng.model.Json;
import throng.model.KeyScope;
import throng.model.Node;
import throng.model.PartnerKey;
import throng.model.Place;
import throng.model.PlaceSheet;
import throng.model.RuleChange;
import throng.model.ScaleChange;
import throng.model.Source;

/**
 * Says in words what a change does to the catalog. It is worked out here, so that the audit trail
 * need not take an operator's word for it. Places come last, since their list may be cut short.
 */
public final class CatalogDiff {
  private static final Set<String> LISTED_PARTS =
      Set.of(
          CatalogPart.SOURCES.name(),
          CatalogPart.EXCLUSIONS.name(),
          CatalogPart.FLOWS.name(),
          CatalogPart.SCALES.name(),
          CatalogPart.PLACE_SHEETS.name(),
          CatalogPart.LOST_SHEETS.name(),
          CatalogPart.SUPERSEDED.name(),
          CatalogPart.JSON_OPT_OUT_CHOSEN.name(),
          CatalogPart.AUDIT.name());

  /** More than a line of the trail holds. It spares the loop reading thousands of shapes. */
  private static final int MAX_LISTED = 200;

  private final Epochs epochs;
  private final Catalog before;
  private final Catalog after;
  private final List<String> phrases = new ArrayList<>();

  private CatalogDiff(Epochs epochs, Catalog before, Catalog after) {
    this.epochs = epochs;
    this.before = before;
    this.after = after;
  }

  public static String describe(Epochs epochs, Catalog before, Catalog after) {
    return OldOutlines.areDropped(before, after)
        ? "dropped %d old outlines, which no kept epoch needs"
            .formatted(OldOutlines.countIn(after) - OldOutlines.countIn(before))
        : new CatalogDiff(epochs, before, after).describe();
  }

  private String describe() {
    compare("key", Catalog::keys, PartnerKey::hash, CatalogDiff::key);
    compare(
        "exclusion", all -> all.get(CatalogPart.EXCLUSIONS), Exclusion::id, CatalogDiff::exclusion);
    compare("revocation", Catalog::revoked, name -> name, name -> "of " + name);
    compare(
        "revocation",
        all -> List.copyOf(all.get(CatalogPart.SUPERSEDED).entrySet()),
        Map.Entry::getKey,
        old -> "of the old certificates of " + old.getKey());
    compare("node", Catalog::nodes, Node::name, CatalogDiff::node);
    compare("source", Catalog::sources, Source::name, CatalogDiff::source);
    compare("setting", all -> Catalog.standing(all.changes()), RuleChange::from, this::rules);
    compare("gap", Catalog::gaps, gap -> gap, this::gap);
    List<ScaleChange> scales = after.get(CatalogPart.SCALES);
    say(
        "added",
        "scale",
        scales.stream().skip(before.get(CatalogPart.SCALES).size()).toList(),
        scale -> "%s (%s)".formatted(scale.text(), slots(scale.fromSlot(), Place.FOREVER)));
    say(
        "set",
        "flow setting",
        after.get(CatalogPart.FLOWS).stream().skip(before.get(CatalogPart.FLOWS).size()).toList(),
        flows -> "%s (%s)".formatted(flows.text(), slots(flows.fromSlot(), Place.FOREVER)));
    compareOtherParts();
    compare("place", Catalog::places, Place::id, CatalogDiff::place);
    compareSheets();
    return phrases.isEmpty() ? "changed nothing" : String.join("; ", phrases);
  }

  private <T> void compare(
      String noun,
      Function<Catalog, List<T>> list,
      Function<T, Object> identity,
      Function<T, String> text) {
    Map<Object, T> gone = new LinkedHashMap<>();
    list.apply(before).forEach(old -> gone.put(identity.apply(old), old));
    List<T> added = new ArrayList<>();
    List<T> changed = new ArrayList<>();
    for (T now : list.apply(after)) {
      T old = gone.remove(identity.apply(now));
      if (!now.equals(old)) {
        (old == null ? added : changed).add(now);
      }
    }
    say("added", noun, added, text);
    say("changed", noun, changed, text);
    say("removed", noun, gone.values(), text);
  }

  private <T> void say(String verb, String noun, Collection<T> items, Function<T, String> text) {
    if (!items.isEmpty()) {
      String what = items.size() == 1 ? noun : items.size() + " " + noun + "s:";
      phrases.add(
          verb
              + " "
              + what
              + " "
              + items.stream().limit(MAX_LISTED).map(text).collect(joining(", ")));
    }
  }

  /** The catalog has no name of these, so they go by their rows in {@code place list}. */
  private void compareSheets() {
    List<PlaceSheet> added = after.sheets().stream().skip(before.sheets().size()).toList();
    if (!added.isEmpty()) {
      phrases.add(
          "added places number %d to %d (%s)"
              .formatted(
                  added.get(0).firstId(),
                  after.lastPlaceId(),
                  slots(added.get(0).fromSlot(), Place.FOREVER)));
    }
    say(
        "gave up",
        "lost sheet",
        after.get(CatalogPart.LOST_SHEETS).stream()
            .skip(before.get(CatalogPart.LOST_SHEETS).size())
            .toList(),
        each -> "of places number %d to %d".formatted(each.firstId(), each.lastId()));
    say(
        "retired",
        "place",
        after.get(CatalogPart.PLACE_SHEETS).retired().stream()
            .skip(before.get(CatalogPart.PLACE_SHEETS).retired().size())
            .toList(),
        each -> "number %d (%s)".formatted(each.place(), slots(each.untilSlot(), Place.FOREVER)));
  }

  /** So that no part that is added later can be changed without a trace. */
  private void compareOtherParts() {
    JsonNode old = Json.MAPPER.valueToTree(before.parts());
    JsonNode now = Json.MAPPER.valueToTree(after.parts());
    for (String name :
        Sets.union(ImmutableSet.copyOf(old.fieldNames()), ImmutableSet.copyOf(now.fieldNames()))) {
      if (!LISTED_PARTS.contains(name) && !old.path(name).equals(now.path(name))) {
        phrases.add("set " + name + " to " + (now.has(name) ? now.get(name) : "its default"));
      }
    }
  }

  private static String key(PartnerKey key) {
    if (key.revoked()) {
      return key.name() + " (revoked)";
    }
    KeyScope scope = key.scope();
    List<String> limits = new ArrayList<>(scope.limits());
    limits.replaceAll(
        limit -> limit.equals(KeyScope.AREA) ? "area " + bounds(scope.area()) : limit);
    return key.name()
        + " ("
        + (limits.isEmpty() ? "may ask anything" : String.join(", ", limits))
        + (scope.flows() ? "; with flows" : "")
        + ")";
  }

  private static String exclusion(Exclusion ground) {
    return "%s (%s, %s)"
        .formatted(
            ground.name(), bounds(ground.shape()), slots(ground.fromSlot(), ground.untilSlot()));
  }

  private static String place(Place place) {
    return "%s (%s, %s)"
        .formatted(place.name(), bounds(place.shape()), slots(place.fromSlot(), place.untilSlot()));
  }

  private static String node(Node node) {
    return "%s (%s at %s:%d%s%s)"
        .formatted(
            node.name(),
            node.role(),
            node.host(),
            node.port(),
            node.voter() ? ", votes" : "",
            node.draining() ? ", draining" : "");
  }

  private static String source(Source source) {
    return "%s (max-delay %s, min-phones %d%s)"
        .formatted(
            source.name(),
            Durations.text(source.maxDelayMillis()),
            source.minPhones(),
            source.area() == null ? "" : ", area " + bounds(source.area()));
  }

  private String rules(RuleChange change) {
    Bounds box = change.bounds();
    return "k=%d carry=%s retention=%s bbox=%s,%s,%s,%s from %s"
        .formatted(
            change.k(),
            Durations.text(change.carryMillis()),
            Durations.text(change.retentionMillis()),
            box.west(),
            box.south(),
            box.east(),
            box.north(),
            epochs.start(change.from()));
  }

  private String gap(Gap gap) {
    return (Epochs.isTime(gap.from()) ? "from " + epochs.start(gap.from()) + " " : "")
        + "until "
        + epochs.start(gap.to());
  }

  private static String slots(long from, long until) {
    long slot = until == Place.FOREVER ? from : until;
    return (until == Place.FOREVER ? "from " : "until ")
        + (slot <= Place.ALWAYS ? "the start" : Instant.ofEpochMilli(slot * Epochs.SLOT_MILLIS));
  }

  private static String bounds(String shape) {
    Envelope box = AreaText.read(shape).getEnvelopeInternal();
    return String.format(
        Locale.ROOT,
        "within %.5f,%.5f,%.5f,%.5f",
        box.getMinX(),
        box.getMinY(),
        box.getMaxX(),
        box.getMaxY());
  }
}
