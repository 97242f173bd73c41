package throng.cluster.admin;

import com.google.common.base.Stopwatch;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import throng.cluster.admin.ClusterStatus.Member;
import throng.model.Catalog;
import throng.model.Node;
import throng.protocol.InventoryProtocol.Shortfall;

/** Waits until the storage servers that answer hold their shares, for as long as they get on. */
public final class RepairWaiter {
  /** They may have months of history to copy. */
  private static final Duration TIME_TO_REFILL = Duration.ofDays(1);

  /** Enough for a search that has failed to be tried again twice. */
  private static final Duration TIME_TO_STALL = Duration.ofSeconds(30);

  private final AdminClient admin;
  private final Catalog catalog;
  private final Consumer<String> progress;
  private final Stopwatch sinceChange = Stopwatch.createStarted();
  private Map<Node, Shortfall> last = Map.of();
  private List<Member> unfilled = List.of();

  private RepairWaiter(AdminClient admin, Catalog catalog, Consumer<String> progress) {
    this.admin = admin;
    this.catalog = catalog;
    this.progress = ProgressThrottle.throttled(progress);
  }

  /** Returns the servers that still lack something. */
  public static List<Member> await(AdminClient admin, Catalog catalog, Consumer<String> progress)
      throws IOException {
    RepairWaiter repairWaiter = new RepairWaiter(admin, catalog, progress);
    Polling.until(TIME_TO_REFILL, repairWaiter::isOver);
    return repairWaiter.unfilled;
  }

  private boolean isOver() throws IOException {
    Map<Node, Shortfall> now = new StorageSurvey(admin, catalog, false).shortfalls();
    if (!now.equals(last)) {
      last = now;
      sinceChange.reset().start();
    }
    unfilled =
        admin.ask(
            now.entrySet().stream()
                .filter(
                    at -> !at.getValue().isEmpty() || at.getValue().catalog() < catalog.version())
                .map(Map.Entry::getKey)
                .toList());
    unfilled.stream().findFirst().map(Member::describe).ifPresent(progress);
    return unfilled.isEmpty() || sinceChange.elapsed().compareTo(TIME_TO_STALL) > 0;
  }
}
