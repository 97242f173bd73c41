package throng.proxy.sources;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import throng.client.Feed;
import throng.client.FeedSource;
import throng.client.Report;
import throng.client.wire.Account.Reread;
import throng.client.wire.Account.Span;
import throng.model.SourceRule;
import throng.proxy.ProxyCluster;

/** A log is read again after every proxy has restarted, under a carry of five minutes. */
class RereadsTest extends TwoTowns {
  private static final long CARRY = 300_000;

  @Test
  void onlyAWholeReadingOfTheLastLossMakesItsSourceComplete() {
    use(ProxyCluster.withLongCarry(30, Long.MAX_VALUE));
    Feed member = memberOf(FeedSource.named("topic"), "a", 1);
    west = town(Town.WEST, PHONES, member);
    east = town(Town.EAST, PHONES, member);
    east.periodMillis = 280_000;
    run(CARRY);
    settle();
    assertThat(member.parts().lostTables()).isZero();
    long earlier = loseTables(member);
    long loss = loseTables(member);
    assertThat(loss).isGreaterThan(earlier).isPositive();

    long now = cluster.world.nowMillis();
    Span times = new Span(now - CARRY + 20_000, now);
    List<Report> past =
        cluster.sent.stream()
            .map(each -> each.report)
            .filter(each -> each.timeMillis() >= times.first())
            .toList();
    for (Reread flawed :
        List.of(
            new Reread(earlier, times, past.size(), 0),
            new Reread(loss, new Span(now - CARRY / 4, now), past.size(), 0),
            new Reread(loss, times, past.size() * 3L / 4, 0),
            new Reread(loss, times, past.size(), 40_000))) {
      member.parts().noteReread(0, flawed);
      run(20_000);
      assertThat(failed("topic")).as("%s", flawed).contains(SourceRule.TABLE_LOST);
    }

    member.parts().noteReread(0, null);
    member.parts().turnToPastOf(0);
    long oldest = member.parts().oldestUsefulMillis().orElseThrow() + 10_000;
    past.stream()
        .filter(each -> each.timeMillis() >= oldest)
        .forEach(each -> cluster.send(member, each));
    member.parts().turnTo(0);
    run(20_000);
    member.parts().noteReread(0, new Reread(loss, times, past.size(), 0));
    run(30_000);

    assertWholeNow();
    assertThat(member.parts().lostTables()).isZero();
  }

  private long loseTables(Feed member) {
    restart(3, false);
    run(25_000);
    return member.parts().lostTables();
  }
}
