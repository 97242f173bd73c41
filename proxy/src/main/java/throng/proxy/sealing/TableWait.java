package throng.proxy.sealing;

import com.google.common.collect.Sets;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hedges an epoch's wait for the second copies of some tables. Their standby may be starved, and so
 * may the holder that it replaced. So a third proxy copies each table from its tallier, and the
 * wait ends with whichever has it first. See {@code journal/bug-core-61}.
 */
final class TableWait {
  private static final Logger LOG = LoggerFactory.getLogger(TableWait.class);

  private final LateProxies lateProxies;
  private final Set<String> lateAtRollCall = new HashSet<>();
  private final Map<Integer, String> copiers = new TreeMap<>();
  private boolean logged;

  TableWait(LateProxies lateProxies) {
    this.lateProxies = lateProxies;
  }

  void noteLate(Set<String> proxies) {
    lateAtRollCall.addAll(proxies);
  }

  /** Takes what a roll call has shown. A copier that has turned late is replaced. */
  void note(EpochChoice choice) {
    List<Integer> awaited = choice.awaitedSecondTables();
    long epoch = choice.draft.epoch();
    Set<String> late = Sets.union(lateAtRollCall, lateProxies.expected(epoch));
    copiers.clear();
    for (int shard : awaited) {
      choice.plan.copier(shard, late).ifPresent(proxy -> copiers.put(shard, proxy));
    }
    if (!awaited.isEmpty() && !logged) {
      logged = true;
      LOG.info(
          "epoch {} waits until {} phone tables are in a second site; {} rebuild them, and {} copy them",
          epoch,
          awaited.size(),
          choice.plan.rebuilders(awaited),
          Set.copyOf(copiers.values()));
    }
  }

  /** By shard, the proxy that should copy its table. */
  Map<Integer, String> copiers() {
    return new TreeMap<>(copiers);
  }
}
