package throng.cluster.backup;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import throng.model.Catalog;
import throng.model.Digest;
import throng.model.Manifest;
import throng.model.ManifestId;

/**
 * The part of the chain of manifests that lies in one span, as far back as it could be followed.
 *
 * @param manifests oldest first
 * @param released those of them whose blocks must exist
 * @param before the manifest with which the chain goes on
 */
record SpanChain(List<Manifest> manifests, List<Manifest> released, ManifestId before) {
  /** Follows the chain from {@code last} to the span's first epoch, and over declared gaps. */
  static SpanChain follow(
      ManifestId last, long firstEpoch, Map<Digest, Manifest> atHand, Catalog catalog) {
    Deque<Manifest> manifests = new ArrayDeque<>();
    ManifestId next = last;
    while (next.epoch() >= firstEpoch) {
      Manifest manifest = atHand.get(next.digest());
      Optional<ManifestId> link = catalog.manifestBeforeGapAt(next.epoch());
      if (manifest != null) {
        manifests.addFirst(manifest);
        next = new ManifestId(manifest.previous(), manifest.previousDigest());
      } else if (link.isPresent()) {
        next = link.get();
      } else {
        break;
      }
    }
    return new SpanChain(
        List.copyOf(manifests),
        manifests.stream()
            .filter(each -> !each.gap() && !catalog.gapEpochs().contains(each.epoch()))
            .toList(),
        next);
  }

  boolean contains(ManifestId id) {
    return manifests.stream().anyMatch(manifest -> manifest.id().equals(id));
  }

  /** The digests of the blocks that a partition must have, oldest first. */
  List<Digest> blocks(int partition) {
    return released.stream()
        .flatMap(manifest -> Stream.ofNullable(manifest.blocks().get(partition)))
        .toList();
  }

  /** Those that must have any block, in order. */
  List<Integer> partitions() {
    return released.stream()
        .flatMap(manifest -> manifest.blocks().keySet().stream())
        .distinct()
        .sorted()
        .toList();
  }

  /** The oldest epoch that has not expired when this is the newest manifest. */
  static long firstKept(Manifest newest) {
    return Math.min(newest.epoch(), newest.expiredBefore());
  }
}
