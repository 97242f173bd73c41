package throng.proxy.publishing;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import throng.model.Epochs;
import throng.model.Manifest;
import throng.protocol.Prepared;
import throng.proxy.storage.StorageHighWatermark;

/**
 * What the servers' {@link Prepared} manifests prove of the epochs that a ledger has lost. If a
 * server that is down has one's manifest, any majority of the others shows it as prepared.
 */
final class Preparations {
  private final Predicate<Set<String>> isMajority;

  /** By server. One that has lost its disk has no notice, and so is no witness. */
  private final Map<String, Optional<Manifest>> witnesses = new TreeMap<>();

  Preparations(Predicate<Set<String>> isMajority) {
    this.isMajority = isMajority;
  }

  void note(String server, StorageHighWatermark shown) {
    if (shown.prepares()) {
      witnesses.put(server, shown.prepared());
    } else {
      witnesses.remove(server);
    }
  }

  /** Whether it is sure that no manifest after an epoch has left. */
  boolean noneAfter(long epoch) {
    return isMajority.test(witnesses.keySet()) && after(epoch).isEmpty();
  }

  /**
   * The only manifest after an epoch that can have left, if it follows storage's newest. Ledgers
   * that were lost in turn may have prepared rivals, and then only every server's word can tell.
   */
  Optional<Manifest> onlyAfter(long epoch, @Nullable Manifest newest) {
    List<Manifest> pending = after(epoch);
    return pending.stream()
        .filter(only -> pending.size() == 1 && isMajority.test(witnesses.keySet()))
        .filter(only -> only.previous() == epoch)
        .filter(only -> newest == null ? epoch == Epochs.NONE : only.parent().equals(newest.id()))
        .findFirst();
  }

  private List<Manifest> after(long epoch) {
    return witnesses.values().stream()
        .flatMap(Optional::stream)
        .filter(manifest -> manifest.epoch() > epoch)
        .distinct()
        .toList();
  }
}
