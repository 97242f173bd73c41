package throng.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A real gateway, of which one key asks all that 400 connections can. */
class GatewayOverloadIT {
  private static final String DIR = "c";
  private static final int CONNECTIONS = 400;
  private static final int MODEST_QUESTIONS = 50;

  private static final String ANSWERED = "200";
  private static final String REFUSED = "503, retry after 1";

  /** A gateway that refuses nothing fails the test after so many. */
  private static final int MOST_ANSWERS = 20_000;

  /** So many are refused for each that is answered, before the modest key asks. */
  private static final int TIMES_CAPACITY = 3;

  /** A long outline, swept for an hour, takes far more work than a refusal does. */
  private static final String DEAR =
      """
      {"area": {"type": "Circle", "center": [10.2, 45.1], "radius": 12000.%d}, "to": "+1h", "step": "10s"}
      """;

  @TempDir Path home;
  private Installed throng;
  private URI counts;
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  @AfterEach
  void down() throws Exception {
    throng.ok("down", "--dir", DIR);
  }

  @Test
  @SuppressWarnings("FutureReturnValueIgnored") // Each ends by giving back its connection.
  void theExcessIsRefusedAndAnotherKeyIsAnswered() throws Exception {
    upWithACrowd();
    String eager = newKey("eager");
    String modest = newKey("modest");
    Multiset<String> replies = ConcurrentHashMultiset.create();
    Semaphore connections = new Semaphore(CONNECTIONS);
    List<Integer> modestStatuses = new ArrayList<>();
    CompletableFuture<HttpResponse<Void>> modestReply = ask(modest, 0);

    for (int asked = 1; modestStatuses.size() < MODEST_QUESTIONS; asked++) {
      assertThat(replies.count(ANSWERED)).as("%s", replies).isLessThan(MOST_ANSWERS);
      connections.acquire();
      ask(eager, asked)
          .handle((reply, failure) -> failure == null ? describe(reply) : failure.toString())
          .thenAccept(replies::add)
          .thenRun(connections::release);
      if (modestReply.isDone()
          && replies.count(REFUSED) > TIMES_CAPACITY * replies.count(ANSWERED)) {
        modestStatuses.add(modestReply.join().statusCode());
        modestReply = ask(modest, asked);
      }
    }
    connections.acquire(CONNECTIONS);

    assertThat(replies.elementSet()).containsOnly(ANSWERED, REFUSED);
    assertThat(modestStatuses).containsOnly(200);
    assertThat(describe(ask(eager, 0).join())).as("after the flood").isEqualTo(ANSWERED);
  }

  private void upWithACrowd() throws Exception {
    throng = new Installed(home);
    throng.ok("up", "--dir", DIR, "--clock", "feed");
    throng.ok("feed", "--dir", DIR, Crowd.write(home, Crowd.rows(Crowd.LARGE, 0, 3)));
    URI url = URI.create(throng.ok("status", "--dir", DIR, "--json").json().get("url").asText());
    counts = url.resolve("/v1/count");
  }

  private String newKey(String name) throws Exception {
    String key =
        throng
            .ok("key", "create", name, "--dir", DIR, "--cost=1e9", "--rate=1e6", "--json")
            .json()
            .get("key")
            .asText();
    Installed.await(name + " is answered", () -> ask(key, 0).join().statusCode() == 200);
    return key;
  }

  private CompletableFuture<HttpResponse<Void>> ask(String key, int number) {
    return client.sendAsync(
        HttpRequest.newBuilder(counts)
            .header("Authorization", "Bearer " + key)
            .POST(BodyPublishers.ofString(DEAR.formatted(number)))
            .build(),
        BodyHandlers.discarding());
  }

  private static String describe(HttpResponse<Void> reply) {
    return reply.statusCode()
        + reply.headers().firstValue("Retry-After").map(", retry after "::concat).orElse("");
  }
}
