package throng.proxy.sealing;

import com.google.common.collect.ImmutableSetMultimap;
import java.util.List;
import throng.model.Epochs;
import throng.proxy.wire.ProxyProtocol.Duty;

/**
 * The parcels that the sealer's own proxy has fetched for holders that can't reach each other.
 * Those holders then fetch from it, so a tallier and its standby still scan the same parcels.
 *
 * @param sources for each shard, the proxies all of whose parcels it has
 */
record Relay(long epoch, String proxy, ImmutableSetMultimap<Integer, String> sources) {
  static final Relay NONE = new Relay(Epochs.NONE, "", ImmutableSetMultimap.of());

  static Relay of(long epoch, String proxy, List<Duty> done) {
    return new Relay(
        epoch,
        proxy,
        done.stream()
            .collect(
                ImmutableSetMultimap.flatteningToImmutableSetMultimap(
                    Duty::shard, duty -> duty.sources().stream())));
  }
}
