package throng.proxy.sources;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import throng.model.Box;
import throng.model.Completeness.State;
import throng.model.Grid;
import throng.model.SourceRule;
import throng.proxy.sources.Patches.PatchId;
import throng.proxy.sources.Patches.PatchLevel;
import throng.proxy.sources.SourceNoise.Counted;

/**
 * A tile in which a source had phones when release 0.6.0 last found it complete. No table knows who
 * sent those, so a feed that died during the upgrade shows only by the towns that it left empty.
 * Each is in doubt until senders that name themselves bring half its phones.
 *
 * @param phones of all sources, as held back
 */
public record OldTown(String source, double longitude, double latitude, long phones) {
  /** Those that are remembered, as they are or in that release's form. */
  static List<OldTown> in(SourceMemory memory, EpochFacts facts) {
    return Stream.concat(
            memory.oldTowns().stream(), memory.sources().stream().flatMap(old -> of(old, facts)))
        .toList();
  }

  /** Casts doubt on those that are empty, and gives those that the next epoch must look at. */
  static List<OldTown> await(List<OldTown> towns, Shortfall shortfall, List<SourceJudge> judges) {
    EpochFacts facts = shortfall.facts;
    Map<String, SourceJudge> byName =
        Maps.uniqueIndex(judges, each -> each.subject.before().name());
    List<OldTown> awaited = new ArrayList<>();
    for (OldTown town : towns) {
      SourceJudge judge = byName.get(town.source);
      if (facts.replay() || judge == null || !judge.subject.before().listed()) {
        continue;
      }
      Grid grid = shortfall.patches.grid();
      if (!grid.holds(units(town.longitude), units(town.latitude))) {
        continue;
      }
      PatchId tile = Patches.tile(grid.nearestTile(grid.x(town.longitude), grid.y(town.latitude)));
      boolean empty = town.isEmpty(tile, shortfall);
      if (empty) {
        shortfall.serve(Set.of(tile), State.FALLEN);
        judge.blame(SourceRule.FALLEN, Double.NaN);
      }
      if (empty || facts.countOf(judge.subject.number()).phones() > 0) {
        awaited.add(town);
      }
    }
    return awaited;
  }

  private boolean isEmpty(PatchId tile, Shortfall shortfall) {
    PatchSums present = shortfall.grounds.present();
    Patches patches = shortfall.patches;
    double now = patches.noisy(Counted.PRESENT, Shortfall.ALL_SOURCES, present).applyAsDouble(tile);
    return !patches.noise().mayShow(present.of(tile)) || 2 * now < (double) phones;
  }

  private static Stream<OldTown> of(ObjectNode old, EpochFacts facts) {
    JsonNode census = old.at("/baseline/shares");
    if (!census.isObject()) {
      return Stream.empty();
    }
    long epoch = census.path("epoch").asLong();
    Grid grid = facts.parameters().grid(facts.catalog().rulesAt(facts.parameters(), epoch));
    return Streams.stream(census.path("patches"))
        .filter(patch -> patch.path("level").asText().equals(PatchLevel.TILE.name()))
        .map(
            patch -> {
              Box box = grid.servedTileBox(patch.path("id").asInt());
              return new OldTown(
                  OldSources.name(old),
                  grid.longitude((box.west() + (double) box.east()) / 2),
                  grid.latitude((box.south() + (double) box.north()) / 2),
                  patch.path("own").asLong() + patch.path("others").asLong());
            });
  }

  private static int units(double degrees) {
    return (int) Math.round(degrees * Grid.UNITS_PER_DEGREE);
  }
}
