package throng.storage.repair;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import java.util.List;
import java.util.Set;
import throng.model.Catalog;
import throng.model.Node;
import throng.model.Placement;
import throng.protocol.ReplicaReader;

/** Where copies belong, by one catalog and one list of absent servers. Use it on the loop. */
public final class ReplicaAssignment {
  /** A span's upkeep asks several times, and ranking the servers is most of its work. */
  private static final int KEPT_RANKINGS = 1024;

  private record Copy(int partition, long span) {}

  private final Catalog catalog;
  private final Set<String> absent;
  private final ReplicaReader replicas;
  private final LoadingCache<Copy, List<Node>> keepers;

  public ReplicaAssignment(Catalog catalog, Set<String> absent, ReplicaReader replicas) {
    this.catalog = catalog;
    this.absent = absent;
    this.replicas = replicas;
    keepers =
        CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumSize(KEPT_RANKINGS)
            .build(
                CacheLoader.from(
                    at ->
                        replicas
                            .placement()
                            .best(at.partition, at.span, Placement.COPIES, absent)));
  }

  public Catalog catalog() {
    return catalog;
  }

  public Set<String> absent() {
    return absent;
  }

  public ReplicaReader replicas() {
    return replicas;
  }

  /** The first servers in rank that are not absent: the homes, or their substitutes. */
  List<Node> keepers(int partition, long span) {
    return keepers.getUnchecked(new Copy(partition, span));
  }
}
