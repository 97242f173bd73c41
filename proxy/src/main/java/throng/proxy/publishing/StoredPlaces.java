package throng.proxy.publishing;

import static java.util.stream.Collectors.toSet;

import com.google.common.base.Preconditions;
import java.util.HashSet;
import java.util.Map;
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
import throng.net.node.NodeContext;
import throng.proxy.storage.HistoryReader;

/**
 * What one stored epoch shows of the catalog that it was made under. Its manifest states the rules,
 * and its blocks list the places, unless it is a gap.
 */
final class StoredPlaces {
  private static final long RETRY_MILLIS = 1000;

  /** Servers that have just started answer no read, but the blocks may also be lost. */
  private static final long PATIENCE_MILLIS = 10_000;

  private final NodeContext context;
  private final Manifest manifest;
  private final Runnable onRead;
  private @Nullable Set<Integer> ids;
  private long firstTry = Long.MAX_VALUE;
  private boolean reading;

  StoredPlaces(NodeContext context, Manifest manifest, Runnable onRead) {
    this.context = context;
    this.manifest = manifest;
    this.onRead = onRead;
  }

  boolean isOf(Manifest other) {
    return manifest.id().equals(other.id());
  }

  /** Whether the epoch is known not to have been made under a catalog. */
  boolean rulesOut(Catalog catalog) {
    Parameters parameters = context.settings().parameters();
    long slot = parameters.epochs().slot(manifest.epoch());
    Set<Integer> inForce =
        catalog.places().stream().filter(at -> at.countedIn(slot)).map(Place::id).collect(toSet());
    return (ids != null && !ids.equals(inForce))
        || (!Witnesses.statesRulesOf(manifest, catalog, parameters)
            && Witnesses.statesRulesOf(manifest, catalog.asCreated(), parameters));
  }

  /** Reads the blocks from a catalog's servers, and returns whether they are worth waiting for. */
  boolean poll(Catalog members) {
    if (ids != null || manifest.gap()) {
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
