package throng.checker.fault;

import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import throng.checker.promise.Promise;
import throng.cluster.LocalCluster;
import throng.cluster.Membership;
import throng.cluster.NodeProcess;
import throng.model.Epochs;
import throng.model.Node;
import throng.model.Placement;

/** Faults that follow each other as soon as the cluster says that it is healthy. */
final class FaultsInTurn {
  private FaultsInTurn() {}

  /** Adds three storage servers. Then the three homes of some blocks die, and are removed. */
  record Removals(Rig rig, List<Node> spares, int partition, Consumer<String> notes)
      implements Fault {
    @Override
    public void prepare() throws IOException {
      for (Node spare : spares) {
        rig.add(spare);
      }
    }

    @Override
    public void strike() {}

    @Override
    public void follow() throws IOException {
      LocalCluster cluster = rig.cluster();
      Placement placement =
          new Placement(cluster.operator().knownCatalog(), cluster.parameters().epochs());
      List<Node> ranked = placement.rank(partition, rig.oldHours().endHour() - 1);
      for (Node home : ranked.subList(0, Placement.COPIES)) {
        Await.healthy(cluster);
        cluster.node(home.name()).kill();
        notes.accept("all is well, so " + home.name() + " is killed and removed");
        Copies left = Copies.of(cluster.operator(), rig.oldHours());
        if (left.fewerThan(Placement.COPIES - 1) > 0) {
          throw new Broken(
              Promise.P1,
              "all was well, and without %s, %d blocks have one copy or none"
                  .formatted(home.name(), left.fewerThan(Placement.COPIES - 1)));
        }
        new Membership(cluster.operator()).remove(home.name(), false, progress -> {});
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
  record Kills(Rig rig, NodeProcess first, NodeProcess second, boolean late, Consumer<String> notes)
      implements Fault {
    private static final double EARLY = 0.3;
    private static final double LATE = 0.95;

    @Override
    public void strike() {}

    @Override
    public void follow() throws IOException {
      Epochs epochs = rig.cluster().parameters().epochs();
      long early = (long) (EARLY * epochs.lengthMillis());
      long epoch = epochs.at(rig.clock().now() - early) + 1;
      long start = epochs.startMillis(epoch);
      rig.clock().sleepUntil(start + early);
      first.kill();
      first.start();
      if (late) {
        rig.clock().sleepUntil(start + (long) (LATE * epochs.lengthMillis()));
      }
      Await.healthy(rig.cluster());
      long struck = rig.clock().now();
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
