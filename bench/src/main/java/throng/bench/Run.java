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
import throng.bench.phones.Movers;
import throng.bench.phones.Outcome;
import throng.bench.phones.Story;
import throng.bench.phones.WallClock;
import throng.bench.questions.Answers;
import throng.bench.questions.Asker;
import throng.bench.questions.Lookout;
import throng.bench.questions.PeakSearch;
import throng.bench.questions.QuestionMix;
import throng.bench.servers.Fault;
import throng.bench.servers.Meter;
import throng.bench.servers.ProcessGauge;
import throng.client.Verdict;
import throng.cluster.LocalCluster;
import throng.cluster.Partner;
import throng.model.Role;

/** The timed part of a benchmark: phones, questions, meters and the fault, side by side. */
final class Run {
  private static final Duration COUNTABLE_PATIENCE = Duration.ofMinutes(2);

  /** Finding the leader takes a round of calls, so it is done this long before the fault. */
  private static final long AIM_MILLIS = 900;

  /** Each new epoch slows questions for a moment, so a trial lasts a whole number of them. */
  private static final int TRIAL_EPOCHS = 2;

  /** One of the things that go on at once. */
  private interface Activity {
    void run() throws IOException, InterruptedException;
  }

  private final Timetable timetable;
  private final Story story;
  private final Consumer<String> say;
  private final List<Activity> activities = new ArrayList<>();
  private final NavigableMap<Long, Outcome> outcomes = new ConcurrentSkipListMap<>();
  private final ConcurrentMap<Long, Long> countableMillis = new ConcurrentHashMap<>();
  private final Answers coldAnswers = new Answers();
  private final Meter meter;

  Run(Timetable timetable, Story story, Meter meter, Consumer<String> say) {
    this.timetable = timetable;
    this.story = story;
    this.meter = meter;
    this.say = say;
  }

  void feed(Movers movers) {
    activities.add(
        () -> {
          movers.go(story, timetable.first(), timetable.end(), true, this::finished);
          movers.await();
        });
  }

  /** Asks at a steady rate, from when there is an epoch to count. */
  void ask(Asker asker, QuestionMix mix, int perSecond, Partner gateway, Answers answers) {
    activities.add(
        () -> {
          long from = warmUp(asker, mix, perSecond, gateway);
          asker.ask(mix, perSecond, from, timetable.millis(timetable.end()), List.of(answers));
          asker.drain();
        });
  }

  /** As {@link #ask}, but the measured time goes to as many trials of a search as it holds. */
  void search(Asker asker, QuestionMix mix, PeakSearch search, Partner gateway, Answers answers) {
    activities.add(
        () -> {
          long length = timetable.seconds(0, TRIAL_EPOCHS) * 1000;
          long from = warmUp(asker, mix, search.perSecond(), gateway);
          while (from + length <= timetable.millis(timetable.end())) {
            Answers trial = new Answers();
            asker.ask(mix, search.perSecond(), from, from + length, List.of(answers, trial));
            asker.drain();
            say.accept("trial " + search.add(trial));
            from = System.currentTimeMillis();
          }
        });
  }

  /** An epoch is countable once it is at every gateway that is watched. */
  void watch(Partner gateway) {
    activities.add(
        () -> {
          for (long epoch = timetable.measured(); epoch < timetable.end(); epoch++) {
            countableMillis.merge(epoch, awaitCountable(gateway, epoch), Math::max);
          }
        });
  }

  /** Meters the nodes throughout the measurement. */
  void meterOnly() {
    activities.add(
        () -> {
          startMeter();
          meterUntil(timetable.millis(timetable.end()));
        });
  }

  /** Meters the nodes, and strikes the leader and the busiest storage server half-way. */
  void meterAndStrike(LocalCluster cluster, Fault fault, Answers answers) {
    activities.add(
        () -> {
          startMeter();
          meterUntil(timetable.faultMillis() - AIM_MILLIS);
          List<ProcessGauge> victims = aim(cluster);
          WallClock.sleepUntil(timetable.faultMillis());
          victims.forEach(victim -> meter.markFailed(victim.node()));
          answers.markFault();
          for (ProcessGauge victim : victims) {
            fault.strike(victim.process());
          }
          say.accept(fault + ": " + victims.stream().map(victim -> victim.node().name()).toList());
          meterUntil(timetable.millis(timetable.end()));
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

  Timetable timetable() {
    return timetable;
  }

  /** By epoch, the warm-up included. */
  NavigableMap<Long, Outcome> outcomes() {
    return outcomes;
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

  private void finished(long epoch, Outcome outcome) {
    outcomes.put(epoch, outcome);
    say.accept(
        "%s epoch %d of %d: %,d of %,d counted, the slowest acknowledged after %.1f s"
            .formatted(
                epoch < timetable.measured() ? "warm-up " : "measured",
                epoch - timetable.first() + 1,
                timetable.end() - timetable.first(),
                outcome.count(Verdict.COUNTED),
                outcome.offered(),
                outcome.acknowledged().getMaxValue() / 1e3));
  }

  /** Returns the time at which the measurement starts. */
  private long warmUp(Asker asker, QuestionMix mix, int perSecond, Partner gateway)
      throws IOException, InterruptedException {
    long until = timetable.millis(timetable.measured());
    long from = awaitCountable(gateway, timetable.first());
    asker.ask(mix, perSecond, from, until, List.of(coldAnswers));
    return until;
  }

  private long awaitCountable(Partner gateway, long epoch)
      throws IOException, InterruptedException {
    long closing = timetable.closingMillis(epoch);
    WallClock.sleepUntil(closing);
    return new Lookout(story.city(), timetable.parameters().epochs())
        .await(gateway, epoch, closing + COUNTABLE_PATIENCE.toMillis());
  }

  private void startMeter() throws InterruptedException {
    WallClock.sleepUntil(timetable.millis(timetable.measured()));
    meter.start();
  }

  private void meterUntil(long millis) throws InterruptedException {
    long next;
    do {
      next = Math.min(millis, System.currentTimeMillis() + meter.interval().toMillis());
      WallClock.sleepUntil(next);
      meter.sample();
    } while (next < millis);
  }

  private List<ProcessGauge> aim(LocalCluster cluster) throws IOException {
    String leader =
        cluster
            .operator()
            .status()
            .leader()
            .orElseThrow(() -> new IOException("no proxy leads"))
            .name();
    String busiest = meter.busiest(Role.STORAGE).name();
    return ProcessGauge.of(List.of(cluster.node(leader), cluster.node(busiest)));
  }
}
