package throng.index.geometry;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import org.jspecify.annotations.Nullable;
import throng.model.EpochTotals;
import throng.model.Epochs;
import throng.model.Parameters;
import throng.model.Partitions;
import throng.model.Placement;
import throng.model.Rules;

/** A cluster's frames, one for each of the rules that its epochs were made under. Thread-safe. */
public final class ReferenceFrames {
  private static final int MAX_CACHED = 32;

  private final Parameters parameters;
  private final LoadingCache<Rules, ReferenceFrame> frames;

  /** Nearly every epoch has the rules of the one before, and threads contend for the cache. */
  private volatile @Nullable ReferenceFrame last;

  public ReferenceFrames(Parameters parameters) {
    this.parameters = parameters;
    frames =
        CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumSize(MAX_CACHED)
            .build(CacheLoader.from(rules -> new ReferenceFrame(parameters, rules)));
  }

  public ReferenceFrame of(Rules rules) {
    ReferenceFrame frame = last;
    if (frame == null || !frame.rules().equals(rules)) {
      frame = frames.getUnchecked(rules);
      last = frame;
    }
    return frame;
  }

  /** The frame of a stored epoch. */
  public ReferenceFrame of(EpochTotals totals) {
    return of(totals.rules(parameters));
  }

  /**
   * The frame of a partition throughout a span. Rules change only on the hour, but for the upgrade
   * from version 1, whose partitions are its own.
   *
   * @param last the totals of the newest manifest of that span
   */
  public ReferenceFrame of(int partition, EpochTotals last) {
    return Partitions.version(partition) == 1 ? of(parameters.versionOneRules()) : of(last);
  }

  public Parameters parameters() {
    return parameters;
  }

  public Epochs epochs() {
    return parameters.epochs();
  }

  public int epochsPerSpan() {
    return (int) (Placement.SPAN_MILLIS / parameters.epochMillis());
  }
}
