package throng.proxy.sources;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.IntConsumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import throng.client.Report;

/**
 * The losses that nobody can see. Each has a twin run in which the phones switch off instead, and
 * the feeds get the very same reports. So the same must be stored, and for the twin that is right.
 */
class UnseenLossesTest {
  private static final int PHONES = TwoTowns.PHONES;

  /** Each is given a way to make so many of the east's phones go, or come back. */
  enum Story {
    /** This is also how a lag of only some phones starts. */
    SOME_PHONES_ARE_LOST_UPSTREAM {
      @Override
      void tell(TwoTowns towns, IntConsumer remove) {
        towns.start(towns.cluster.feed("east"));
        remove.accept(PHONES / 5);
        towns.run(60_000);
      }
    },
    A_BATCH_LACKS_SOME_PHONES {
      @Override
      void tell(TwoTowns towns, IntConsumer remove) {
        towns.build(towns.cluster.mute("east"));
        towns.east.polled = true;
        towns.run(100_000);
        remove.accept(PHONES / 25);
        towns.run(70_000);
      }
    },
    A_RESTARTED_FEED_LACKS_SOME_PHONES {
      @Override
      void tell(TwoTowns towns, IntConsumer remove) {
        towns.start(towns.cluster.feed("east"));
        towns.kill(towns.east);
        towns.restart(3, false);
        remove.accept(PHONES / 3);
        towns.east.feed = towns.runOf("east");
        towns.run(80_000);
      }
    },
    A_SOURCE_STOPS_BEFORE_IT_WAS_EVER_COMPLETE {
      @Override
      void tell(TwoTowns towns, IntConsumer remove) {
        towns.build(towns.cluster.feed("east"));
        towns.run(15_000);
        remove.accept(PHONES);
        towns.run(70_000);
      }
    };

    abstract void tell(TwoTowns towns, IntConsumer remove);
  }

  @ParameterizedTest
  @EnumSource
  void itLooksLikePhonesThatSwitchOff(Story story) {
    TwoTowns lost = new TwoTowns() {};
    story.tell(lost, phones -> lost.east.dropped = phones);
    TwoTowns off = new TwoTowns() {};
    story.tell(off, phones -> off.east.phones -= phones);

    assertThat(reports(lost)).isEqualTo(reports(off));
    assertThat(lost.now(lost.east)).matches(each -> each.whole() && each.counted() < 0.98);
    assertThat(off.now(off.east)).matches(each -> each.whole() && each.counted() > 0.99);
  }

  private static List<Report> reports(TwoTowns towns) {
    return towns.cluster.sent.stream().map(each -> each.report).toList();
  }
}
