package throng.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;
import throng.gateway.memory.HeapAccount;
import throng.gateway.question.Question;
import throng.gateway.question.QuestionPlan;
import throng.gateway.question.Where;
import throng.gateway.question.Window;
import throng.gateway.read.SlidingCounts;
import throng.index.area.Area;
import throng.index.geometry.ReferenceFrame;
import throng.index.zones.TimeZones;
import throng.model.ClockSource;
import throng.net.http.Response;

class AnswerCacheTest {
  private static final long ROOM = 1 << 20;
  private static final String TRIANGLE =
      "{'type':'Polygon','coordinates':[[[10.1,45.1],[10.11,45.1],[%s],[10.1,45.1]]]}";

  private final GatewayCluster cluster = new GatewayCluster(1, ClockSource.FEED);
  private final ReferenceFrame frame = new ReferenceFrame(cluster.world.parameters());
  private final AnswerCache cache =
      new AnswerCache(new SlidingCounts(), new HeapAccount(Runnable::run, Long.MAX_VALUE), ROOM);

  @Test
  void aKeysQuestionsAboutOneAreaShareItAndAreChargedForItOnce() {
    Area first = askTwice("a", circle(500), "-20m");
    long one = cache.heapBytes();

    assertThat(askTwice("a", circle(500), "-10m")).isSameAs(first);
    assertThat(cache.heapBytes() - one).isPositive().isLessThan(first.heapBytes());
    assertThat(askTwice("b", circle(500), "-20m")).isNotSameAs(first);
    assertThat(cache.heapBytes()).isGreaterThan(2 * one);
  }

  /** On the grid of other epochs, they may be rounded apart. */
  @Test
  void drawingsThatThisGridRoundsTogetherAreNotShared() {
    Area one = askTwice("a", TRIANGLE.formatted("10.1,45.11"), "-20m");
    Area other = askTwice("a", TRIANGLE.formatted("10.1,45.1100000000001"), "-20m");

    assertThat(other.encode()).isEqualTo(one.encode());
    assertThat(other).isNotSameAs(one);
    assertThat(askTwice("a", TRIANGLE.formatted("10.10,45.110"), "-5m")).isSameAs(one);
  }

  @Test
  void anAreaLeavesWithItsLastQuestion() {
    Area first = askTwice("a", circle(500), "-20m");
    askTwice("a", circle(500), "-10m");
    for (int radius = 501; radius < 600; radius++) {
      askTwice("a", circle(radius), "-20m");
      assertThat(cache.heapBytes()).isBetween(1L, ROOM);
    }

    assertThat(cache.heapBytes()).isGreaterThan(ROOM * 3 / 4);
    assertThat(askTwice("a", circle(500), "-5m")).isNotSameAs(first);
  }

  private static String circle(int radius) {
    return "{'type':'Circle','center':[10.1,45.1],'radius':%d}".formatted(radius);
  }

  private Area askTwice(String key, String area, String from) {
    byte[] body =
        "{'area':%s,'from':'%s'}".formatted(area, from).replace('\'', '"').getBytes(UTF_8);
    AnswerCache.Asking asking = new AnswerCache.Asking(0, 0, key, false, ByteBuffer.wrap(body));
    Question question =
        cache.withKeptArea(
            asking, Question.read(frame, TimeZones.of(cluster.world.catalog()), body));
    Area used = ((Where.Drawn) question.where()).area();
    QuestionPlan plan = QuestionPlan.of(frame.epochs(), used, new Window(0, 120, 200));
    for (int times = 0; times < 2; times++) {
      cache.offer(asking, new AnswerCache.Last(question, plan, 0, Response.json(200, List.of())));
    }
    assertThat(cache.find(asking)).isNotNull();
    return used;
  }
}
