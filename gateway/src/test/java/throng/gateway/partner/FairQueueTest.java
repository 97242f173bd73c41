package throng.gateway.partner;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class FairQueueTest {
  private final FairQueue lanes = new FairQueue(100, 50);
  private final Map<String, CompletableFuture<Void>> started = new LinkedHashMap<>();

  /** The first letter of a job's name is its key. */
  private void run(String job, long weight) {
    lanes.run(
        job.substring(0, 1),
        weight,
        () -> started.computeIfAbsent(job, name -> new CompletableFuture<>()));
  }

  @Test
  void aKeyWaitsForItsOwnWeightAndAllWaitForTheWhole() {
    run("a1", 30);
    run("a2", 30);
    run("b1", 1000);
    run("c1", 20);
    run("d1", 10);
    assertThat(started.keySet()).containsExactly("a1", "b1", "c1");

    started.get("a1").completeExceptionally(new IllegalStateException());
    assertThat(started.keySet()).containsExactly("a1", "b1", "c1", "d1");

    started.get("b1").complete(null);
    assertThat(started).containsKey("a2");
    assertThat(lanes.waiting()).isZero();
  }
}
