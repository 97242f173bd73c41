package throng.proxy.sources;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Streams;
import java.util.List;
import java.util.stream.Stream;
import throng.model.Box;
import throng.model.Grid;
import throng.model.SourceNames;
import throng.model.SourceRule;
import throng.proxy.sources.Patches.PatchLevel;
import throng.proxy.sources.Sender.Group;
import throng.proxy.sources.Sender.Name;
import throng.proxy.sources.Sender.Peak;

/**
 * Reads what a ledger of cluster version 5 or 6 remembers of a source. Until the upgrade is
 * finished that is passed on as it is, since a proxy of the release before may seal the next epoch.
 */
final class OldSources {
  private OldSources() {}

  static String name(ObjectNode old) {
    return old.path("name").asText();
  }

  /** With no sender yet. */
  static SourceState state(ObjectNode old) {
    return SourceState.unheard(
        name(old), old.path("certificate").textValue(), old.path("listed").asBoolean());
  }

  static boolean isOpen(ObjectNode old) {
    return parts(old).anyMatch(part -> !part.path("ended").asBoolean());
  }

  static ObjectNode ended(ObjectNode old) {
    ObjectNode copy = old.deepCopy();
    parts(copy).forEach(part -> part.put("ended", true));
    return copy;
  }

  /**
   * The source's phones, which have its number for their sender. If it had a fault, or has fewer
   * runs now, the tables may have let some of them go.
   *
   * @param runs how many unnamed ones it has now
   */
  static Sender sender(ObjectNode old, EpochFacts facts, long runs) {
    List<String> rules = old.path("failures").findValuesAsText("rule");
    long unnamed =
        parts(old)
            .filter(part -> !part.path("id").path("named").asBoolean())
            .filter(part -> part.path("kept").asBoolean() && !part.hasNonNull("handover"))
            .count();
    boolean lost = rules.contains(SourceRule.SILENT.name()) || runs < unnamed;
    long phones = Math.max(old.path("phones").asLong(), old.at("/baseline/phones").asLong());
    long since = facts.endMillis() - facts.epochMillis();
    return new Sender(
        SourceNames.number(name(old)),
        Name.NONE,
        0,
        Rhythm.startingAt(since),
        since,
        !lost,
        Group.RUNNING,
        lost ? new Peak(phones, phones, 0, 0, false, false) : new Peak(0, 0, 0, 0, false, false),
        0,
        0,
        0,
        0,
        0,
        false,
        lost ? since : 0,
        null,
        null,
        null);
  }

  /**
   * The tiles in which it had phones when it was last complete. No table knows who sent those, so a
   * feed that died during the upgrade shows only by the towns that have lost half their phones.
   */
  static Stream<ShortTown> towns(ObjectNode old, EpochFacts facts) {
    JsonNode census = old.at("/baseline/shares");
    if (!census.isObject() || facts.replay()) {
      return Stream.empty();
    }
    long epoch = census.path("epoch").asLong();
    Grid grid = facts.parameters().grid(facts.catalog().rulesAt(facts.parameters(), epoch));
    return Streams.stream(census.path("patches"))
        .filter(patch -> patch.path("level").asText().equals(PatchLevel.TILE.name()))
        .map(
            patch -> {
              double half = (patch.path("own").asDouble() + patch.path("others").asDouble()) / 2;
              Box box = grid.servedTileBox(patch.path("id").asInt());
              return ShortTown.in(
                  grid, PatchLevel.TILE, box, name(old), ShortTown.Kind.INHERITED, half, 0, 0, 0);
            });
  }

  private static Stream<ObjectNode> parts(ObjectNode old) {
    return Streams.stream(old.path("parts")).map(ObjectNode.class::cast);
  }
}
