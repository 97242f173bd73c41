package throng.checker;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import javax.net.ssl.SSLContext;
import throng.checker.evidence.Exclusions;
import throng.checker.evidence.FaultTimes;
import throng.checker.evidence.OldHours;
import throng.checker.evidence.RunClock;
import throng.checker.evidence.TimeInterval;
import throng.checker.fault.CopyCounter;
import throng.checker.promise.Findings;
import throng.checker.promise.Promise;
import throng.city.City;
import throng.cluster.admin.AdminClient;
import throng.cluster.folder.FolderResolver;
import throng.cluster.partner.GatewayClient;
import throng.model.ClockSource;
import throng.model.Parameters;
import throng.model.Placement;
import throng.net.tls.Credentials;

/**
 * Loads and checks a cluster that already runs, on any machines, while something else causes the
 * faults. They must be over when the plan's time is, as the run then demands progress.
 */
final class ClusterAudit implements Closeable {
  /** What takes a relay, or a look at the servers' disks. */
  static final List<String> NOT_CHECKED =
      List.of("the bytes that storage receives", "servers' files, logs and metrics");

  private static final long TIME_FOR_COPIES_MILLIS = 300_000;
  private static final long POLL_MILLIS = 1_000;

  private final Path dir;
  private final AdminClient admin;
  private final RunClock clock = new RunClock(0);
  private final Findings findings = new Findings();

  /** Opens a cluster's folder: one that has an operator's and a feed's folder in it. */
  ClusterAudit(Path dir) throws IOException {
    this.dir = dir;
    admin = AdminClient.open(dir);
  }

  Parameters parameters() {
    return admin.parameters();
  }

  SeedOutcome run(LoadPlan plan, Path folder, boolean safetyOnly, Consumer<String> progress)
      throws IOException {
    if (parameters().clock() != ClockSource.WALL
        || !parameters().bounds().equals(City.HALVERN.bounds())) {
      throw new IllegalArgumentException("the cluster must serve Halvern, on the wall clock");
    }
    String key = FolderResolver.partnerKey(dir);
    SSLContext tls = Credentials.load(FolderResolver.operator(dir)).sslContext();
    Path feed = FolderResolver.feed(dir);
    CheckedWorkload.Access access =
        new CheckedWorkload.Access(admin, name -> feed, url -> new GatewayClient(url, key, tls));
    try (CheckedWorkload workload =
        new CheckedWorkload(
            plan,
            0,
            access,
            OldHours.none(parameters()),
            Exclusions.none(parameters()),
            folder,
            clock,
            findings)) {
      long firstEpoch = workload.start();
      progress.accept("under load; faults may begin");
      clock.sleep(plan.duration().toMillis());
      long healed = clock.now();
      progress.accept("faults must be over");
      awaitCopies(firstEpoch, parameters().epochs().at(healed) + 1);
      workload.stop();
      workload.retireSources();
      FaultTimes times = new FaultTimes();
      times.all().add(TimeInterval.ALWAYS);
      if (safetyOnly) {
        times.addBeyondBudget(TimeInterval.ALWAYS);
      }
      workload.check(times, true);
    }
    return SeedOutcome.of(
        plan, folder, findings, safetyOnly ? SeedOutcome.SAFETY : SeedOutcome.SERVICE);
  }

  private void awaitCopies(long from, long to) {
    long deadline = clock.now() + TIME_FOR_COPIES_MILLIS;
    while (CopyCounter.of(admin, from, to).fewerThan(Placement.COPIES) > 0) {
      if (clock.now() > deadline) {
        findings.add(Promise.AVAILABLE, "some blocks never got back to three copies");
        return;
      }
      clock.sleep(POLL_MILLIS);
    }
  }

  @Override
  public void close() {
    admin.close();
  }
}
