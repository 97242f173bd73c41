package throng.gateway.watch;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.util.List;
import throng.gateway.question.Batch;
import throng.gateway.read.ManifestFollower;

/**
 * What a debounced watch keeps from one event for the next. No event depends on it.
 *
 * @param stamp of all that could make the same readings come out otherwise, or other items count
 */
record Recent(HashCode stamp, Track.Kept present, Track.Kept forecast) {
  static final Recent NONE = new Recent(HashCode.fromInt(0), Track.Kept.NONE, Track.Kept.NONE);

  /** Itself, or no readings if they no longer hold. */
  Recent validFor(ManifestFollower follower, List<Batch.Item> items) {
    Hasher now = Hashing.murmur3_128().newHasher();
    now.putInt(follower.history()).putLong(follower.catalog().version());
    now.putLong(Math.floorDiv(follower.range().expiredBefore(), follower.frames().epochsPerSpan()));
    items.forEach(item -> now.putInt(item.id().length()).putUnencodedChars(item.id()));
    HashCode current = now.hash();
    return current.equals(stamp) ? this : new Recent(current, Track.Kept.NONE, Track.Kept.NONE);
  }

  int items() {
    return present.byKey().size() + forecast.byKey().size();
  }

  int readings() {
    return present.readings() + forecast.readings();
  }
}
