package throng.proxy.publishing;

import static java.util.stream.Collectors.toSet;

import com.google.common.base.Preconditions;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import throng.model.Catalog;
import throng.model.Digest;
import throng.model.Manifest;
import throng.model.Parameters;
import throng.model.Partitions;
import throng.model.Place;
import throng.model.PlaceBlock;
import throng.model.Quorum;
import throng.model.Role;
import throng.model.Rules;
import throng.net.node.NodeContext;
import throng.proxy.storage.HistoryReader;
import throng.proxy.storage.StorageHighWatermark;

/**
 * Infers the catalog of an epoch that release 0.4.0 or an earlier one stored, whose manifest does
 * not name it. The manifest states the rules, and its blocks list the places, unless it is a gap.
 */
final class UnstampedEpoch {
  private static final long RETRY_MILLIS = 1000;

  /** Servers that have just started answer no read, but the blocks may also be lost. */
  private static final long PATIENCE_MILLIS = 10_000;

  private final NodeContext context;
  private final Manifest manifest;
  private final Runnable onRead;
  private @Nullable Set<Integer> ids;
  private long firstTry = Long.MAX_VALUE;
  private boolean reading;
  private boolean needsBlocks;

  UnstampedEpoch(NodeContext context, Manifest manifest, Runnable onRead) {
    this.context = context;
    this.manifest = manifest;
    this.onRead = onRead;
  }

  boolean isOf(Manifest other) {
    return manifest.id().equals(other.id());
  }

  /**
   * A catalog with the epoch's places and rules: the one that most servers hold, or the ledger's
   * own, or else the one that all agree on. Any that the epoch itself rules out has no say.
   */
  Optional<Catalog> catalog(
      CatalogArbiter.Question question, Collection<StorageHighWatermark> tips) {
    Catalog settings = context.settings().catalog();
    List<Catalog> published = tips.stream().flatMap(tip -> tip.catalog().stream()).toList();
    needsBlocks = false;
    if (question.sealedHere()) {
      // An earlier release may have sealed by its settings without recording them.
      boolean inUse = isMajority(Collections.frequency(published, settings), settings);
      return Optional.of(inUse ? settings : question.ledgers());
    }
    List<Catalog> all = new ArrayList<>(published);
    all.add(question.ledgers());
    if (tips.stream().anyMatch(UnstampedEpoch::standsForTheFirst)) {
      all.add(settings.asCreated());
    }
    needsBlocks = (published.isEmpty() && question.decided() == null) || !agree(all.get(0), all);
    List<Catalog> possible =
        all.stream().distinct().filter(each -> !isRuledOut(each, all)).toList();
    if (possible.isEmpty()) {
      return Optional.of(settings.asCreated()).filter(first -> !isRuledOut(first, all));
    }
    return possible.stream()
        .filter(each -> isMajority(published.stream().filter(at -> agree(each, at)).count(), each))
        .findFirst()
        .or(() -> Optional.ofNullable(question.decided()).filter(own -> !isRuledOut(own, all)))
        .or(() -> possible.stream().findFirst().filter(first -> agree(first, possible)));
  }

  /** The first catalog is never published, so epochs with no sign of another may be of that. */
  private static boolean standsForTheFirst(StorageHighWatermark tip) {
    return tip.manifest().isPresent() && tip.catalog().isEmpty() && !tip.lostCatalog();
  }

  private boolean agree(Catalog one, List<Catalog> others) {
    return others.stream().allMatch(other -> agree(one, other));
  }

  private boolean agree(Catalog one, Catalog other) {
    return !one.backdates(other, context.settings().parameters().epochs(), manifest.epoch());
  }

  /** A change that was decided late left the hour's rules alone, so no catalog may state them. */
  private boolean isRuledOut(Catalog catalog, List<Catalog> others) {
    long slot = context.settings().parameters().epochs().slot(manifest.epoch());
    Set<Integer> inForce =
        catalog.places().stream().filter(at -> at.countedIn(slot)).map(Place::id).collect(toSet());
    return (ids != null && !ids.equals(inForce))
        || (!statesRules(catalog) && others.stream().anyMatch(this::statesRules));
  }

  private boolean statesRules(Catalog catalog) {
    Parameters parameters = context.settings().parameters();
    Rules stated = manifest.rules(parameters);
    return catalog.rulesAt(parameters, manifest.epoch()).inVersion(stated.version()).equals(stated);
  }

  private static boolean isMajority(long count, Catalog members) {
    return Quorum.reached(count, members.nodes(Role.STORAGE).size());
  }

  /** Reads the blocks from a catalog's servers, and returns whether they are worth waiting for. */
  boolean poll(Catalog members) {
    if (!needsBlocks || ids != null || manifest.gap()) {
      return false;
    }
    long now = context.loop().elapsedMillis();
    firstTry = Math.min(firstTry, now);
    if (!reading) {
      reading = true;
      context
          .loop()
          .when(
              read(new HistoryReader(context, members, manifest.id())),
              found -> {
                ids = found;
                onRead.run();
              },
              failure -> context.loop().schedule(RETRY_MILLIS, () -> reading = false));
    }
    return now - firstTry < PATIENCE_MILLIS;
  }

  private CompletableFuture<Set<Integer>> read(HistoryReader history) {
    CompletableFuture<Set<Integer>> found = CompletableFuture.completedFuture(new HashSet<>());
    for (Map.Entry<Integer, Digest> block :
        manifest.blocks().tailMap(Partitions.FIRST_OF_PLACES).entrySet()) {
      found =
          found.thenCompose(
              all ->
                  history
                      .block(manifest.epoch(), block.getKey())
                      .thenApply(bytes -> add(bytes, block.getValue(), all)));
    }
    return found;
  }

  private static Set<Integer> add(byte[] block, Digest signed, Set<Integer> ids) {
    Preconditions.checkState(Digest.of(block).equals(signed), "storage gave another block");
    PlaceBlock.decode(block).entries().forEach(entry -> ids.add(entry.place()));
    return ids;
  }
}
