package throng.proxy.warming;

import java.util.OptionalLong;
import java.util.concurrent.Executors;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import throng.client.wire.Shedding;
import throng.model.Bounds;
import throng.model.Parameters;
import throng.model.Role;
import throng.net.loop.Loop;
import throng.net.node.NodeContext;
import throng.proxy.decisions.Decision;
import throng.proxy.decisions.LedgerClient;

/**
 * Before a large load, has a new proxy compile its scans and its judge, and touch its memory. Cold,
 * they take several times as long. It goes by the ledger's last load, or else by the size of the
 * service area. A small cluster pays nothing. See {@code journal/warming-up.md}.
 */
public final class WarmUp {
  /** Fewer phones on one proxy are in time even on cold code. */
  private static final long MANY_PHONES = 2_000_000;

  /** An entry, its index, an undo log and two epochs' rows. */
  private static final int BYTES_A_PHONE = 150;

  private static final int HOLDERS = 2;
  private static final int ROUNDS = 16;
  private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);

  private final Loop loop;
  private final LedgerClient ledger;
  private final Parameters parameters;
  private final LongConsumer reserve;
  private boolean begun;
  private boolean running;

  /** {@code reserve} makes so many bytes ahead of need, on any thread. */
  public WarmUp(NodeContext context, LedgerClient ledger, LongConsumer reserve) {
    this.ledger = ledger;
    this.reserve = reserve;
    loop = context.loop();
    parameters = context.settings().parameters();
  }

  /** Begins once this proxy has caught up with the ledger, and tells whether it is under way. */
  public boolean poll() {
    if (!begun && ledger.ledger().problems().isEmpty()) {
      begun = true;
      long phones = ledger.now().recent().stream().mapToLong(WarmUp::offeredPhones).max().orElse(0);
      int proxies = ledger.catalog().nodes(Role.PROXY).size();
      phonesToExpect(phones, proxies, parameters.initialRules().bounds()).ifPresent(this::begin);
    }
    return running;
  }

  /** Those of one proxy, if they may be many. They are 0 if the ledger has none to go by. */
  static OptionalLong phonesToExpect(long lastPhones, int proxies, Bounds bounds) {
    long own = lastPhones * HOLDERS / Math.max(HOLDERS, proxies);
    return own >= MANY_PHONES || (lastPhones == 0 && bounds.coversACountry())
        ? OptionalLong.of(own)
        : OptionalLong.empty();
  }

  private void begin(long phones) {
    running = true;
    long start = loop.elapsedMillis();
    loop.when(
        loop.offload(Executors.callable(() -> warm(phones))),
        done -> {
          running = false;
          LOG.info("has warmed up for a large load, in {} ms", loop.elapsedMillis() - start);
        },
        failure -> {
          running = false;
          LOG.warn("could not warm up", failure);
        });
  }

  private void warm(long phones) {
    Drill drill = new Drill(parameters);
    for (int round = 0; round < ROUNDS; round++) {
      drill.run();
    }
    JudgeDrill.run(parameters);
    reserve.accept(phones * BYTES_A_PHONE);
  }

  private static long offeredPhones(Decision decision) {
    long counted = decision.shards().stream().mapToLong(Decision.Shard::phones).sum();
    return counted * Shedding.ALL / decision.admitted();
  }
}
