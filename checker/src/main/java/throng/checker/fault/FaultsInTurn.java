package throng.checker.fault;

import com.google.common.util.concurrent.Futures;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import throng.checker.promise.Promise;
import throng.cluster.LocalCluster;
import throng.cluster.NodeAdmin;
import throng.cluster.NodeProcess;
import throng.model.Epochs;
import throng.model.Node;
import throng.model.Placement;

/** Faults that follow each other as soon as the cluster says that it is healthy. */
final class FaultsInTurn {
  private FaultsInTurn() {}

  /** Strikes, holds and heals each of some faults, which are named. */
  record Series(TestBed testBed, Map<String, Fault> faults, long holdMillis, Consumer<String> notes)
      implements Fault {
    @Override
    public void strike() {}

    @Override
    public void follow() throws IOException {
      for (Map.Entry<String, Fault> next : faults.entrySet()) {
        Await.healthy(testBed.cluster());
        next.getValue().strike();
        notes.accept("all is well, so " + next.getKey());
        next.getValue().follow();
        testBed.clock().sleep(holdMillis);
        next.getValue().heal();
      }
    }

    @Override
    public void heal() {}
  }

  /** Adds three storage servers. Then the three homes of some blocks die, and are removed. */
  record Removals(TestBed testBed, List<Node> spares, int partition, Consumer<String> notes)
      implements Fault {
    @Override
    public void prepare() throws IOException {
      for (Node spare : spares) {
        testBed.add(spare);
      }
    }

    @Override
    public void strike() {}

    @Override
    public void follow() throws IOException {
      LocalCluster cluster = testBed.cluster();
      Placement placement =
          new Placement(cluster.admin().knownCatalog(), cluster.parameters().epochs());
      List<Node> ranked = placement.rank(partition, testBed.oldHours().endHour() - 1);
      for (Node home : ranked.subList(0, Placement.COPIES)) {
        Await.healthy(cluster);
        cluster.node(home.name()).kill();
        notes.accept("all is well, so " + home.name() + " is killed and removed");
        demandCopies(Placement.COPIES - 1);
        // The command may wait for the repair itself, and status must not rely on that.
        FutureTask<Void> removal =
            new FutureTask<>(
                () -> {
                  new NodeAdmin(cluster.admin()).remove(home.name(), false, progress -> {});
                  return null;
                });
        Thread thread = new Thread(removal, "removal");
        thread.setDaemon(true);
        thread.start();
        Await.clear(() -> removal.isDone() ? Optional.empty() : Await.unhealthy(cluster.status()));
        if (!removal.isDone()) {
          demandCopies(Placement.COPIES);
        }
        Futures.getChecked(removal, IOException.class, Await.TIMEOUT);
      }
    }

    private void demandCopies(int copies) throws BrokenPromiseException {
      long lacking =
          CopyCounter.of(testBed.cluster().admin(), testBed.oldHours()).fewerThan(copies);
      if (lacking > 0) {
        throw new BrokenPromiseException(
            Promise.P1,
            "all was well, and %d blocks were on fewer than %d live servers"
                .formatted(lacking, copies));
      }
    }

    @Override
    public void heal() {}
  }

  /**
   * Kills a proxy early in an epoch and starts it at once, and then kills another.
   *
   * @param late whether the second waits, if all is well by then, until the epoch is nearly over
   */
  record Kills(
      TestBed testBed, NodeProcess first, NodeProcess second, boolean late, Consumer<String> notes)
      implements Fault {
    private static final double EARLY = 0.3;
    private static final double LATE = 0.95;

    @Override
    public void strike() {}

    @Override
    public void follow() throws IOException {
      Epochs epochs = testBed.cluster().parameters().epochs();
      long early = (long) (EARLY * epochs.lengthMillis());
      long epoch = epochs.at(testBed.clock().now() - early) + 1;
      long start = epochs.startMillis(epoch);
      testBed.clock().sleepUntil(start + early);
      first.kill();
      first.start();
      if (late) {
        testBed.clock().sleepUntil(start + (long) (LATE * epochs.lengthMillis()));
      }
      Await.healthy(testBed.cluster());
      long struck = testBed.clock().now();
      second.kill();
      notes.accept(
          "%s was killed %d ms into epoch %d, and %s at %d ms, when all was well"
              .formatted(first.name(), early, epoch, second.name(), struck - start));
    }

    @Override
    public void heal() throws IOException {
      second.start();
    }
  }
}
