package throng.proxy.metrics;

import io.prometheus.metrics.core.metrics.Gauge;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import throng.model.ClockSource;
import throng.model.Epochs;
import throng.net.loop.Loop;
import throng.net.node.NodeContext;

/**
 * Says where an epoch's time goes: how long after its end this proxy finished each phase. A metric
 * has the newest epoch's times, and the debug log every epoch's. Under the feed clock there are
 * none, since an epoch ends at no time of day.
 */
public final class EpochPhases {
  /** In the order in which an epoch passes them. */
  public enum Phase {
    /** A holder has taken its last parcel. */
    TAKEN,
    /** A holder has been told to take no more. */
    FROZEN,
    /** The sealer has the holders' inventories. */
    SURVEYED,
    /** A tallier has the parcels that only others held. */
    UNITED,
    /** A tallier has scanned its shards. */
    SCANNED,
    /** The sealer has every tallier's reply. */
    TALLIED,
    /** A cloaker has the tallies of its partitions. */
    GATHERED,
    /** A cloaker has made its blocks. */
    CLOAKED,
    /** The sealer has every block. */
    COLLECTED,
    /** The sealer has judged the sources, and made the manifest. */
    JUDGED,
    /** The sealer knows that the standbys have the parcels. */
    STOOD_BY,
    /** A proxy has learnt the decision. */
    DECIDED,
    /** Most storage servers have the publisher's notice. */
    NOTICED,
    /** Three storage servers have each block. */
    STORED,
    /** Most storage servers have the manifest. */
    PUBLISHED,
    /** A holder has the tables and verdicts of all its shards. */
    RULED;

    final String label = name().toLowerCase(Locale.ROOT);
  }

  private static final Logger LOG = LoggerFactory.getLogger(EpochPhases.class);

  private final Loop loop;
  private final Epochs epochs;
  private final boolean timed;
  private final long startMillis;
  private final Gauge seconds;
  private final Map<Phase, Long> newest = new EnumMap<>(Phase.class);

  public EpochPhases(NodeContext context) {
    loop = context.loop();
    epochs = context.settings().parameters().epochs();
    timed = context.settings().parameters().clock() == ClockSource.WALL;
    startMillis = loop.wallMillis();
    seconds =
        Gauge.builder()
            .name("throng_epoch_phase_seconds")
            .help("How long after an epoch's end this proxy last finished each phase")
            .labelNames("phase")
            .register(context.metrics());
  }

  /**
   * Notes a phase as finished now. One that is done in pieces ends with its last. An epoch that
   * ended before this proxy started is not timed, since the ledger may only be replaying it.
   */
  public void finished(Phase phase, long epoch) {
    if (!timed
        || epochs.endMillis(epoch) < startMillis
        || epoch < newest.getOrDefault(phase, epoch)) {
      return;
    }
    long millis = loop.wallMillis() - epochs.endMillis(epoch);
    // Parcels come all through an epoch, and only those after its end hold it up.
    if (millis >= 0) {
      newest.put(phase, epoch);
      seconds.labelValues(phase.label).set(millis / 1e3);
      LOG.debug("epoch {} {} after {} ms", epoch, phase.label, millis);
    }
  }

  /** Notes a phase as finished when some work succeeds, which it must do on the loop. */
  public <T> CompletableFuture<T> ending(Phase phase, long epoch, CompletableFuture<T> work) {
    return work.thenApply(
        result -> {
          finished(phase, epoch);
          return result;
        });
  }
}
