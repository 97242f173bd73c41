package throng.broker;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import throng.kafka.format.Format;

/**
 * Sends a mobile network's events through a topic, under a long carry. Once counts are complete,
 * the producer stalls for five minutes, and then catches up at three times its rate.
 */
public final class StallRun {
  private static final String TOPIC = "events";
  private static final int PHONES = 100_000;
  private static final long EPOCH = 10_000;
  private static final long MINUTE = 60_000;
  private static final long STALL = 5 * MINUTE;
  private static final int CATCH_UP = 3;

  private final SplittableRandom random = new SplittableRandom(1);
  private final Encoder encoder = new Encoder(Format.Kind.JSON);
  private final List<String> failures = new ArrayList<>();
  private final long carry;
  private final long start = System.currentTimeMillis() / EPOCH * EPOCH;
  private final long settled;
  private final long stalled;
  private final long caughtUp;
  private final long end;

  private StallRun(long carry) {
    this.carry = carry;
    settled = start + carry + 3 * EPOCH;
    stalled = settled + 2 * MINUTE;
    caughtUp = stalled + STALL + STALL / (CATCH_UP - 1);
    end = caughtUp + 2 * MINUTE;
  }

  public static void main(String[] args) throws IOException, InterruptedException {
    long carry = MINUTE * (args.length > 0 ? Integer.parseInt(args[0]) : 60);
    List<String> failures;
    try (Rig rig = new Rig(3, carry)) {
      rig.broker.createTopic(TOPIC, Rig.PARTITIONS);
      Member member = rig.startMember(TOPIC, Format.Kind.JSON);
      while (member.process().isAlive() && member.metric("throng_feed_partitions") == 0) {
        Thread.sleep(100);
      }
      StallRun run = new StallRun(carry);
      run.produce(rig);
      run.check(rig, member);
      failures = run.failures;
    }
    FaultRun.exit(failures);
  }

  private void produce(Rig rig) throws IOException, InterruptedException {
    try (KafkaProducer<byte[], byte[]> producer = rig.broker.producer()) {
      for (long millis = start; millis < end + EPOCH; millis++) {
        long due = millis < stalled ? millis : stalled + STALL + (millis - stalled) / CATCH_UP;
        while (System.currentTimeMillis() < Math.max(millis, due)) {
          Thread.sleep(10);
        }
        for (int phone = (int) (millis % EPOCH); phone < PHONES; phone += (int) EPOCH) {
          if (reports(phone, millis / EPOCH)) {
            byte[] value = encoder.encode(phone, millis - random.nextInt(5000, 20_000));
            producer.send(new ProducerRecord<>(TOPIC, phone % Rig.PARTITIONS, null, value));
          }
        }
      }
    }
  }

  /** A fifth are idle, and silent for nine tenths of the carry. The others average two minutes. */
  private boolean reports(int phone, long epoch) {
    return (epoch + phone / 5) % (carry * 9 / 10 / EPOCH) == 0
        || (phone % 5 > 0 && random.nextLong(2 * MINUTE) < EPOCH);
  }

  private void check(Rig rig, Member member) throws IOException {
    expect(rig, "before", settled, stalled, true);
    expect(rig, "meanwhile", stalled + 2 * EPOCH, caughtUp - EPOCH, false);
    expect(rig, "after", caughtUp + 2 * EPOCH, end, true);
    String verdicts = "throng_feed_verdicts_total";
    double refused =
        member.metric(verdicts)
            + member.metric("throng_feed_skipped_total")
            - member.metric(verdicts + "{verdict=\"counted\"")
            - member.metric(verdicts + "{verdict=\"duplicate\"");
    System.out.printf("%.0f of %.0f reports were refused%n", refused, member.metric(verdicts));
    if (refused > 0) {
      failures.add("some reports were refused: " + member.metrics());
    }
  }

  private void expect(Rig rig, String phase, long from, long to, boolean whole) throws IOException {
    JsonNode series =
        rig.cluster
            .partner()
            .count(
                FaultRun.city()
                    .put("from", Instant.ofEpochMilli(from).toString())
                    .put("to", Instant.ofEpochMilli(to).toString())
                    .put("step", EPOCH / 1000))
            .path("series");
    int least = PHONES;
    for (JsonNode point : series) {
      int count = point.path("count").asInt();
      least = Math.min(least, count);
      if (point.path("complete").asBoolean(!whole) != whole || (whole && count < 0.99 * PHONES)) {
        failures.add(phase + ": " + point);
      }
    }
    System.out.printf("%s: %d epochs, the least count %d%n", phase, series.size(), least);
  }
}
