package throng.bench;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import throng.bench.phones.DriverClock;
import throng.bench.phones.FeedOutcome;
import throng.bench.phones.PhoneDrivers;
import throng.bench.phones.SimulationSpec;
import throng.bench.questions.Answers;
import throng.bench.questions.Board;
import throng.bench.questions.FreshnessProbe;
import throng.bench.questions.PeakSearch;
import throng.bench.questions.QuestionDriver;
import throng.bench.questions.QuestionMix;
import throng.bench.servers.InjectedFault;
import throng.bench.servers.Meter;
import throng.bench.servers.ProcessGauge;
import throng.cluster.LocalCluster;
import throng.cluster.partner.GatewayClient;
import throng.model.Role;

/** The timed part of a benchmark: phones, questions, meters and the fault, side by side. */
final class MeasuredRun {
  private static final Duration COUNTABLE_TIMEOUT = Duration.ofMinutes(2);

  /** Finding the leader takes a round of calls, so it is done this long before the fault. */
  private static final long AIM_MILLIS = 900;

  /** Each new epoch slows questions for a moment, so a trial lasts a whole number of them. */
  private static final int TRIAL_EPOCHS = 2;

  /** One of the things that go on at once. */
  private interface Activity {
    void run() throws IOException, InterruptedException;
  }

  private final EpochSchedule schedule;
  private final SimulationSpec story;
  private final Consumer<String> say;
  private final List<Activity> activities = new ArrayList<>();
  private final NavigableMap<Long, FeedOutcome> outcomes = new ConcurrentSkipListMap<>();
  private final ConcurrentMap<Long, Long> countableMillis = new ConcurrentHashMap<>();
  private final Answers coldAnswers = new Answers();
  private final Meter meter;

  MeasuredRun(EpochSchedule schedule, SimulationSpec story, Meter meter, Consumer<String> say) {
    this.schedule = schedule;
    this.story = story;
    this.meter = meter;
    this.say = say;
  }

  void feed(PhoneDrivers drivers) {
    activities.add(
        () -> {
          drivers.go(story, schedule.first(), schedule.end(), true, this::finished);
          drivers.await();
        });
  }

  /** Asks at a steady rate, from when there is an epoch to count. */
  void ask(
      QuestionDriver driver,
      QuestionMix mix,
      int perSecond,
      GatewayClient gateway,
      Answers answers) {
    activities.add(
        () -> {
          long from = warmUp(driver, mix, perSecond, gateway);
          driver.ask(mix, perSecond, from, schedule.millis(schedule.end()), List.of(answers));
          driver.drain();
        });
  }

  /** As {@link #ask}, but the measured time goes to as many trials of a search as it holds. */
  void search(
      QuestionDriver driver,
      QuestionMix mix,
      PeakSearch search,
      GatewayClient gateway,
      Answers answers) {
    activities.add(
        () -> {
          long length = schedule.seconds(0, TRIAL_EPOCHS) * 1000;
          long from = warmUp(driver, mix, search.perSecond(), gateway);
          while (from + length <= schedule.millis(schedule.end())) {
            Answers trial = new Answers();
            driver.ask(mix, search.perSecond(), from, from + length, List.of(answers, trial));
            driver.drain();
            say.accept("trial " + search.add(trial));
            from = System.currentTimeMillis();
          }
        });
  }

  /** Asks for the board half-way between two epochs, so that no answer is a repeat. */
  void show(Board board, GatewayClient gateway) {
    activities.add(
        () -> {
          awaitCountable(gateway, schedule.first());
          for (long epoch = schedule.first() + 1; epoch < schedule.end(); epoch++) {
            long due = schedule.parameters().epochs().referenceMillis(epoch);
            if (System.currentTimeMillis() < due) {
              DriverClock.sleepUntil(due);
              board.ask(gateway, epoch >= schedule.measured());
            }
          }
        });
  }

  /** An epoch is countable once it is at every gateway that is watched. */
  void watch(GatewayClient gateway) {
    activities.add(
        () -> {
          for (long epoch = schedule.measured(); epoch < schedule.end(); epoch++) {
            countableMillis.merge(epoch, awaitCountable(gateway, epoch), Math::max);
          }
        });
  }

  /** Meters the nodes throughout the measurement. */
  void meterOnly() {
    activities.add(
        () -> {
          startMeter();
          meterUntil(schedule.millis(schedule.end()));
        });
  }

  /** Meters the nodes, and strikes the leader and the busiest storage server half-way. */
  void meterAndStrike(LocalCluster cluster, InjectedFault fault, Answers answers) {
    activities.add(
        () -> {
          startMeter();
          meterUntil(schedule.faultMillis() - AIM_MILLIS);
          List<ProcessGauge> victims = aim(cluster);
          DriverClock.sleepUntil(schedule.faultMillis());
          victims.forEach(victim -> meter.markFailed(victim.node()));
          answers.markFault();
          for (ProcessGauge victim : victims) {
            fault.strike(victim.process());
          }
          say.accept(fault + ": " + victims.stream().map(victim -> victim.node().name()).toList());
          meterUntil(schedule.millis(schedule.end()));
        });
  }

  /** Does all that was asked for at once, and stops at the first failure. */
  void go() throws IOException, InterruptedException {
    ExecutorService threads = Executors.newCachedThreadPool();
    try {
      var running = new ExecutorCompletionService<Boolean>(threads);
      for (Activity activity : activities) {
        Callable<Boolean> task =
            () -> {
              activity.run();
              return true;
            };
        running.submit(task);
      }
      for (int i = 0; i < activities.size(); i++) {
        running.take().get();
      }
    } catch (ExecutionException e) {
      throw new IOException("the run failed: " + Throwables.getRootCause(e), e);
    } finally {
      threads.shutdownNow();
    }
  }

  EpochSchedule schedule() {
    return schedule;
  }

  /** By epoch, the warm-up included. */
  NavigableMap<Long, FeedOutcome> outcomes() {
    return outcomes;
  }

  /** What became of the reports that were due from an epoch on. */
  FeedOutcome total(long from) {
    FeedOutcome total = new FeedOutcome();
    outcomes.tailMap(from).values().forEach(total::add);
    return total;
  }

  SimulationSpec phones() {
    return story;
  }

  /** When each measured epoch became countable. */
  Map<Long, Long> countableMillis() {
    return countableMillis;
  }

  /** The questions of the warm-up, which met a gateway that had never been asked any. */
  Answers coldAnswers() {
    return coldAnswers;
  }

  Meter meter() {
    return meter;
  }

  private void finished(long epoch, FeedOutcome outcome) {
    outcomes.put(epoch, outcome);
    say.accept(
        "%s epoch %d of %d: %s"
            .formatted(
                epoch < schedule.measured() ? "warm-up " : "measured",
                epoch - schedule.first() + 1,
                schedule.end() - schedule.first(),
                outcome.summary(true)));
  }

  /** Returns the time at which the measurement starts. */
  private long warmUp(QuestionDriver driver, QuestionMix mix, int perSecond, GatewayClient gateway)
      throws IOException, InterruptedException {
    long until = schedule.millis(schedule.measured());
    long from = awaitCountable(gateway, schedule.first());
    driver.ask(mix, perSecond, from, until, List.of(coldAnswers));
    return until;
  }

  private long awaitCountable(GatewayClient gateway, long epoch)
      throws IOException, InterruptedException {
    long closing = schedule.closingMillis(epoch);
    DriverClock.sleepUntil(closing);
    return new FreshnessProbe(story.city(), schedule.parameters().epochs())
        .await(gateway, epoch, closing + COUNTABLE_TIMEOUT.toMillis());
  }

  private void startMeter() throws InterruptedException {
    DriverClock.sleepUntil(schedule.millis(schedule.measured()));
    meter.start();
  }

  private void meterUntil(long millis) throws InterruptedException {
    long next;
    do {
      next = Math.min(millis, System.currentTimeMillis() + meter.interval().toMillis());
      DriverClock.sleepUntil(next);
      meter.sample();
    } while (next < millis);
  }

  private List<ProcessGauge> aim(LocalCluster cluster) throws IOException {
    String leader =
        cluster
            .admin()
            .status()
            .leader()
            .orElseThrow(() -> new IOException("no proxy leads"))
            .name();
    String busiest = meter.busiest(Role.STORAGE).name();
    return ProcessGauge.of(List.of(cluster.node(leader), cluster.node(busiest)));
  }
}
