package throng.broker;

import com.google.common.base.Stopwatch;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import throng.kafka.format.Format;
import throng.model.Parameters;

/** Measures one member that has one core for all its threads, while it reads a live topic. */
public final class SpeedRun {
  private static final long WARM_UP_MILLIS = 80_000;
  private static final long MEASURED_MILLIS = 60_000;

  private SpeedRun() {}

  public static void main(String[] args) throws IOException, InterruptedException {
    String core = args.length > 0 ? args[0] : "0";
    int count = args.length > 1 ? Integer.parseInt(args[1]) : 4_000_000;
    try (Rig rig = new Rig(3)) {
      System.out.println(
          "| Format | Counted a second | Cores | µs a report | Longest lag, s | Memory, MB |\n|---|---|---|---|---|---|");
      for (Format.Kind format : Format.Kind.values()) {
        String topic = format.toString();
        if (args.length < 3 || args[2].equals(topic)) {
          rig.broker.createTopic(topic, Rig.PARTITIONS);
          try (Phones phones = new Phones(rig.broker, topic, count, format);
              Member member = rig.startMember(topic, format, "taskset", "-c", core)) {
            measure(format, member);
          }
          rig.broker.admin().deleteTopics(List.of(topic));
        }
      }
    }
  }

  private static void measure(Format.Kind format, Member member) throws InterruptedException {
    Thread.sleep(WARM_UP_MILLIS);
    // Verdicts come in a burst early in each epoch, so both readings are taken late in one.
    Thread.sleep(Math.floorMod(8000 - System.currentTimeMillis(), Parameters.DEFAULT_EPOCH_MILLIS));
    Map<String, Double> before = member.metrics();
    Stopwatch time = Stopwatch.createStarted();
    double lag = 0;
    while (time.elapsed().toMillis() < MEASURED_MILLIS) {
      lag = Math.max(lag, member.metric("throng_feed_lag_seconds"));
      Thread.sleep(Longs.constrainToRange(MEASURED_MILLIS - time.elapsed().toMillis(), 0, 2000));
    }
    Map<String, Double> after = member.metrics();
    ToDoubleFunction<String> rate =
        name -> (Member.sum(after, name) - Member.sum(before, name)) * 1000 / MEASURED_MILLIS;
    double cores = rate.applyAsDouble("process_cpu_seconds_total");
    System.out.printf(
        "| %s | %,.0f | %.2f | %.2f | %.1f | %.0f |%n",
        format,
        rate.applyAsDouble("throng_feed_verdicts_total{verdict=\"counted\"}"),
        cores,
        1e6 * cores / rate.applyAsDouble("throng_feed_verdicts_total"),
        lag,
        Member.sum(after, "process_resident_memory_bytes") / 1e6);
  }
}
