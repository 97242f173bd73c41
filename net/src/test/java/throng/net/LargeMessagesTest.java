package throng.net;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.net.NetFixture.TIMEOUT_MILLIS;
import static throng.net.NetFixture.failureOf;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import throng.model.Node;
import throng.model.Role;
import throng.net.CallException.Code;
import throng.net.NetFixture.Running;
import throng.net.rpc.Codec;
import throng.net.rpc.RpcMethod;

class LargeMessagesTest extends AbstractNetTest {
  private static final RpcMethod<Items, Items> ECHO =
      RpcMethod.of(201, "items", Items.class, Items.class, Role.PROXY);
  private static final RpcMethod<Texts, Texts> WRONG_REQUEST =
      RpcMethod.of(201, "items", Texts.class, Texts.class, Role.PROXY);
  private static final RpcMethod<Items, Numbers> WRONG_REPLY =
      RpcMethod.of(201, "items", Items.class, Numbers.class, Role.PROXY);

  /** How many items each kind of thread has encoded or decoded. */
  private static final Multiset<String> CODED = ConcurrentHashMultiset.create();

  private static final int LARGE = 200_000;

  record Item(int number) {
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static Item read(int number) {
      note();
      return new Item(number);
    }

    @JsonValue
    int write() {
      note();
      return number;
    }

    private static void note() {
      CODED.add(Thread.currentThread().getName().startsWith("loop") ? "loop" : "other");
    }
  }

  record Items(List<Item> items) {}

  record Texts(List<List<String>> items) {}

  record Numbers(int items) {}

  private Node server;
  private Running caller;

  @BeforeEach
  void start() throws IOException {
    server = fixture.node("p1", Role.PROXY);
    fixture.start(server, (context, http) -> context.router().answer(ECHO, items -> items));
    caller = fixture.start("p2", Role.PROXY);
    CODED.clear();
  }

  @Test
  void aSmallOneStaysOnTheLoops() {
    Items items = items(100);

    assertThat(call(ECHO, items).join()).isEqualTo(items);
    assertThat(CODED.elementSet()).containsExactly("loop");
  }

  @Test
  void aLoopEncodesOnlyEnoughOfALargeOneToKnowIt() {
    Items items = items(LARGE);

    assertThat(call(ECHO, items).join()).isEqualTo(items);
    assertThat(CODED.count("other")).isEqualTo(4 * LARGE);
    // Each item takes five bytes, and each of the two loops tries once.
    assertThat(CODED.count("loop")).isLessThan(Codec.LARGE_BYTES / 2);
  }

  @Test
  void aLargeOneThatIsMalformedFailsOnlyItsCall() {
    Texts texts = new Texts(IntStream.range(0, LARGE).mapToObj(i -> List.of("a")).toList());

    CallException request = failureOf(call(WRONG_REQUEST, texts));
    CallException reply = failureOf(call(WRONG_REPLY, items(LARGE)));

    assertThat(List.of(request.code(), reply.code())).containsExactly(Code.INVALID, Code.INTERNAL);
    assertThat(request).hasMessageContaining("malformed items");
    assertThat(reply).hasMessage("malformed reply to items");
    assertThat(call(ECHO, items(1)).join()).isEqualTo(items(1));
  }

  private <Q, R> CompletableFuture<R> call(RpcMethod<Q, R> method, Q request) {
    return caller.onLoop(
        () -> caller.context().network().call(server, method, request, TIMEOUT_MILLIS));
  }

  private static Items items(int count) {
    return new Items(IntStream.range(0, count).mapToObj(i -> new Item(1_000_000 + i)).toList());
  }
}
