package throng.broker;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Stopwatch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.config.TopicConfig;
import throng.cluster.NodeProcess;
import throng.kafka.format.Format;
import throng.model.Parameters;
import throng.model.Role;

/**
 * Kills every proxy under an hour's carry, and starts them again. The topic has that hour, so
 * counts must be whole, and say so, within three minutes. No count may be complete while it is
 * short.
 */
public final class RestartRun {
  private static final String TOPIC = "events";
  private static final long CARRY = Parameters.MAX_CARRY_MILLIS;
  private static final long EPOCH = Parameters.DEFAULT_EPOCH_MILLIS;
  private static final int PARTITIONS = 16;
  private static final Duration LIMIT = Duration.ofMinutes(3);
  private static final Duration FIRST_READING = Duration.ofSeconds(60);

  private final Rig rig;
  private final int phones;
  private final List<String> failures = new ArrayList<>();
  private final CompletableFuture<Void> caughtUp = new CompletableFuture<>();
  private volatile boolean over;

  private RestartRun(Rig rig, int phones) {
    this.rig = rig;
    this.phones = phones;
  }

  public static void main(String[] args) throws IOException, InterruptedException {
    int phones = args.length > 0 ? Integer.parseInt(args[0]) : 100_000;
    List<String> failures;
    try (Rig rig = new Rig(3, CARRY)) {
      failures = new RestartRun(rig, phones).run();
    }
    FaultRun.exit(failures);
  }

  private List<String> run() throws IOException, InterruptedException {
    rig.broker.createTopic(
        TOPIC, PARTITIONS, Map.of(TopicConfig.RETENTION_MS_CONFIG, Long.toString(2 * CARRY)));
    CompletableFuture<Void> producing = CompletableFuture.runAsync(this::produce);
    CompletableFuture.anyOf(caughtUp, producing).join();
    Member member = rig.startMember(TOPIC, Format.Kind.JSON);
    watch("the first reading", FIRST_READING);
    for (NodeProcess proxy : rig.cluster.nodes(Role.PROXY)) {
      proxy.kill();
    }
    rig.cluster.start(line -> {});
    // The newest answer is from before the fault until then.
    Thread.sleep(2 * EPOCH);
    if (!watch("the restart", LIMIT.minusMillis(2 * EPOCH))) {
      failures.add("counts were not complete in time: " + member.metrics());
    }
    over = true;
    producing.join();
    return failures;
  }

  /** Prints each epoch's count until one is complete, and says whether one was in time. */
  private boolean watch(String after, Duration limit) throws IOException, InterruptedException {
    Stopwatch time = Stopwatch.createStarted();
    for (; time.elapsed().compareTo(limit) < 0; Thread.sleep(EPOCH)) {
      JsonNode answer = rig.cluster.partner().post("/v1/count", FaultRun.city()).join().json();
      double share = answer.path("people").path("count").asDouble() / phones;
      System.out.printf(
          "%d s into watching %s: %.1f%%, complete %s%n",
          time.elapsed().toSeconds(), after, 100 * share, answer.path("complete"));
      if (answer.path("complete").asBoolean()) {
        if (share < 0.99) {
          failures.add("a short count is complete: " + answer);
        }
        return true;
      }
    }
    return false;
  }

  /** From over a carry ago. Two in five are idle, and the others report every two minutes or so. */
  private void produce() {
    SplittableRandom random = new SplittableRandom(1);
    Encoder encoder = new Encoder(Format.Kind.JSON);
    try (KafkaProducer<byte[], byte[]> producer = rig.broker.producer()) {
      for (long millis = System.currentTimeMillis() - CARRY * 11 / 10; !over; millis++) {
        while (System.currentTimeMillis() < millis) {
          caughtUp.complete(null);
          Thread.sleep(10);
        }
        for (int phone = (int) (millis % EPOCH); phone < phones; phone += (int) EPOCH) {
          boolean idle = phone / PARTITIONS % 5 < 2;
          if ((millis / EPOCH + phone / PARTITIONS) % (CARRY * 9 / 10 / EPOCH) == 0
              || (!idle && random.nextInt(12) == 0)) {
            byte[] value = encoder.encode(phone, millis - random.nextInt(5000, 20_000));
            producer.send(new ProducerRecord<>(TOPIC, phone % PARTITIONS, millis, null, value));
          }
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
