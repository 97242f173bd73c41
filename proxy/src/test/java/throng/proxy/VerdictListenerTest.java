package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import throng.client.Feed;
import throng.client.Report;
import throng.client.Verdict;
import throng.model.ClockSource;

/** A call that ran the listener would have to wait for the feed's loop, and could deadlock. */
class VerdictListenerTest {
  private final ProxyCluster cluster = new ProxyCluster(1, 3, 10_000, ClockSource.WALL);
  private final List<Verdict> heard = new ArrayList<>();
  private final Feed feed =
      cluster.feed("a", (tag, epoch, verdict, sent, answered) -> heard.add(verdict));

  @Test
  void noCallOfTheFeedRunsTheListener() {
    cluster.world.runFor(5000);
    long now = cluster.world.nowMillis();
    long listed = feed.phone("listed");
    feed.optOut(phone -> phone == listed);

    feed.offer(1, new Report("slow", now - 3_600_000, 45.0005, 10.0005, 0, 0));
    feed.offer(2, new Report("fast", now + 3_600_000, 45.0005, 10.0005, 0, 0));
    feed.offer(3, new Report("lost", now, 145, 10, 0, 0));
    feed.offer(4, new Report("listed", now, 45.0005, 10.0005, 0, 0));
    assertThat(heard).isEmpty();

    cluster.finish(feed);
    assertThat(heard)
        .containsExactly(Verdict.LATE, Verdict.FUTURE, Verdict.INVALID, Verdict.EXCLUDED);
    assertThatIllegalStateException()
        .isThrownBy(() -> feed.offer(5, new Report("lost", now, 145, 10, 0, 0)));
  }

  @Test
  void refusalsThatWaitForTheListenerTakeUpRoom() {
    Report bad = new Report("lost", cluster.world.nowMillis(), 145, 10, 0, 0);
    int offered = 0;
    while (feed.hasRoom() && offered < 1_000_000) {
      feed.offer(offered++, 1, bad);
    }
    assertThat(feed.hasRoom()).isFalse();

    cluster.world.runFor(100);
    assertThat(heard).hasSize(offered);
    assertThat(feed.hasRoom()).isTrue();
  }
}
