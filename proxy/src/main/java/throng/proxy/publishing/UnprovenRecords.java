package throng.proxy.publishing;

import com.fasterxml.jackson.databind.node.TextNode;
import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.Exclusion;
import throng.model.Place;
import throng.model.PrivacyRecords;
import throng.model.Revocations;
import throng.proxy.storage.StorageHighWatermark;

/**
 * What storage has under a retired key, and the ledger lacks. Taking it would let a thief forge,
 * and passing over it could undo a revocation or cloak an epoch twice. Only the operator can tell.
 */
final class UnprovenRecords {
  private static final int MAX_LISTED = 10;

  /** Kept after a server has given its catalog up for the ledger's. */
  private final Map<String, Catalog> catalogs = new TreeMap<>();

  private @Nullable Catalog warnedOf;
  private List<String> warnings = List.of();

  void note(String server, StorageHighWatermark.Unproven shown) {
    shown.catalog().ifPresent(catalog -> catalogs.put(server, catalog));
    warnedOf = null;
  }

  /** Why the cluster must not go on from a catalog and an epoch without the operator's word. */
  static Optional<String> dispute(
      Map<String, StorageHighWatermark> shown, Catalog live, long epoch) {
    Set<String> ahead =
        Maps.filterValues(
                shown,
                tip ->
                    tip.unproven().epoch() > epoch
                        || tip.unproven()
                            .catalog()
                            .filter(old -> old.recordsMoreThan(live))
                            .isPresent())
            .keySet();
    return ahead.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "it can't tell whether to believe "
                + String.join(", ", ahead)
                + ", where a replaced key has signed changes or epochs that the ledger lacks."
                + " Give every proxy the newest settings.json. If that is not enough, 'throng restore'"
                + " shows them, and can take them. To give them up, run"
                + " 'throng node recover NAME --settings'");
  }

  /** Names the revocations, exclusions and opt-out lists that the cluster has gone on without. */
  List<String> warnings(Catalog live) {
    if (!catalogs.isEmpty() && !live.equals(warnedOf)) {
      warnedOf = live;
      catalogs.values().removeIf(old -> lacking(old, live).isEmpty());
      warnings =
          catalogs.entrySet().stream()
              .limit(1)
              .map(
                  old ->
                      ("%s had a catalog, signed by a replaced key, that %s. If that was your change, make it"
                              + " again; if not, restart this proxy")
                          .formatted(
                              old.getKey(), String.join(", ", lacking(old.getValue(), live))))
              .toList();
    }
    return warnings;
  }

  private static List<String> lacking(Catalog old, Catalog live) {
    PrivacyRecords records = PrivacyRecords.of(old);
    Catalog merged = records.applyTo(Revocations.of(old).applyTo(live), Place.ALWAYS);
    List<String> shapes = Lists.transform(live.get(CatalogPart.EXCLUSIONS), Exclusion::shape);
    return Streams.concat(
            merged.revoked().stream()
                .filter(name -> !live.revoked().contains(name))
                .map(name -> "revokes " + quoted(name)),
            Sets.difference(
                    merged.get(CatalogPart.SUPERSEDED).entrySet(),
                    live.get(CatalogPart.SUPERSEDED).entrySet())
                .stream()
                .map(name -> "revokes the old certificates of " + quoted(name.getKey())),
            merged.keys().stream()
                .filter(key -> !live.keys().contains(key))
                .map(key -> "revokes the key " + quoted(key.name())),
            records.lackedBy(live).stream()
                .filter(ground -> !shapes.contains(ground.shape()))
                .map(ground -> "excludes " + quoted(ground.name())),
            records.idsLackedBy(live).stream()
                .map(choice -> "sets ids to " + quoted(choice.kind().toString())),
            Stream.of(merged.get(CatalogPart.JSON_OPT_OUT))
                .filter(path -> !path.equals(live.get(CatalogPart.JSON_OPT_OUT)))
                .map(path -> "sets opt-out to " + quoted(path)))
        .limit(MAX_LISTED)
        .toList();
  }

  /** A thief may have written it. */
  private static String quoted(String text) {
    return TextNode.valueOf(Ascii.truncate(text, 100, "...")).toString();
  }
}
