package throng.proxy.coverage;

import java.util.SortedMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import throng.model.Epochs;
import throng.model.Manifest;
import throng.model.Rules;
import throng.net.node.NodeContext;
import throng.proxy.decisions.Certificates;
import throng.proxy.decisions.CoverageMemory;
import throng.proxy.decisions.CoverageMemory.Source;
import throng.proxy.decisions.Ground;
import throng.proxy.sealing.EpochDraft;
import throng.proxy.storage.TileWeightReader;

/**
 * Gives a ledger that was lost its list of crowds back, from the blocks of the last epoch whose
 * coverage was known. The list is needed only if the wait for that epoch's phones ends without
 * them, so it is read once half of the wait is over. Sealing never waits for it.
 */
public final class StoredCrowds {
  private static final Logger LOG = LoggerFactory.getLogger(StoredCrowds.class);

  private final NodeContext context;
  private boolean reading;
  private @Nullable Read read;

  private record Read(long epoch, SortedMap<Ground, Integer> crowds) {}

  public StoredCrowds(NodeContext context) {
    this.context = context;
  }

  /** The memory with its crowds, if it has lost them and they have been read by now. */
  public CoverageMemory addTo(CoverageMemory memory, EpochDraft draft) {
    for (Source lost : memory.sources()) {
      if (lost.id() == Certificates.LOST
          && !lost.closed()
          && memory.crowds().isEmpty()
          && Epochs.isTime(lost.heard())
          && lost.heard() < draft.epoch() - draft.missingEpochs() / 2) {
        if (read != null && read.epoch == lost.heard()) {
          return memory.withTiles(read.crowds, memory.dark());
        }
        startReading(lost, draft);
      }
    }
    return memory;
  }

  private void startReading(Source lost, EpochDraft draft) {
    Manifest last = draft.before().last();
    if (reading || last == null) {
      return;
    }
    reading = true;
    Rules rules = draft.rules();
    context
        .loop()
        .when(
            new TileWeightReader(context, draft.catalog(), last.id())
                .read(lost.heard(), lost.phones()),
            weights -> {
              reading = false;
              read = new Read(lost.heard(), Crowds.ofTiles(weights.grid(), rules, weights.tiles()));
            },
            failure -> {
              reading = false;
              LOG.warn("can't read the crowds of epoch {}: {}", lost.heard(), failure.getMessage());
            });
  }
}
