package throng.proxy.sources;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import throng.client.Report;
import throng.model.Coverage;
import throng.proxy.ProxyCluster;

/**
 * The losses that nobody can see. Each has a twin run in which the phones switch off instead, and
 * the feeds get the very same reports. So the same must be stored, and for the twin that is right.
 */
@Execution(ExecutionMode.CONCURRENT)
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
    A_SOURCE_CLOSES_BEFORE_IT_WAS_EVER_COMPLETE {
      @Override
      void tell(TwoTowns towns, IntConsumer remove) {
        towns.build(towns.cluster.feed("east"));
        towns.run(15_000);
        remove.accept(PHONES);
        towns.close(towns.east);
        towns.run(70_000);
      }
    },
    A_RUN_CLOSES_BESIDE_ONE_THAT_LACKS_SOME_PHONES {
      @Override
      void tell(TwoTowns towns, IntConsumer remove) {
        towns.start(towns.cluster.feed("east"));
        towns.town(Town.EAST, PHONES, towns.east.feed);
        towns.east.feed = towns.runOf("east");
        towns.run(15_000);
        towns.close(towns.scenario.towns.remove(2));
        remove.accept(PHONES / 10);
        towns.run(380_000);
      }
    },
    A_FURTHER_RUN_CLOSES_WITHIN_AN_EPOCH {
      @Override
      void tell(TwoTowns towns, IntConsumer remove) {
        towns.west = towns.town(Town.WEST, PHONES, towns.runOf("both"));
        towns.settle();
        towns.east = towns.town(Town.EAST, PHONES, towns.runOf("both"));
        towns.run(6000);
        towns.close(towns.east);
        remove.accept(PHONES);
        towns.run(80_000);
      }
    },
    A_FEED_NEVER_SENDS_A_ROW {
      @Override
      void tell(TwoTowns towns, IntConsumer remove) {
        towns.build(towns.cluster.feed("east"));
        remove.accept(PHONES);
        towns.run(60_000);
      }
    },
    AN_UNNAMED_RUN_DIES_WITH_THE_LEDGER {
      @Override
      void tell(TwoTowns towns, IntConsumer remove) {
        towns.start(towns.runOf("west"));
        towns.kill(towns.east);
        remove.accept(PHONES);
        towns.restart(3, true);
        towns.run(100_000);
      }
    },
    A_FEW_UNREADABLE_ROWS_ARE_ALL_THAT_IDLE_PHONES_SEND {
      @Override
      void tell(TwoTowns towns, IntConsumer remove) {
        towns.build(null);
        towns.west.periodMillis = 5000;
        towns.east.phones = 30;
        Town garbled = new Town(Town.EAST, 30, towns.west.feed);
        garbled.spoil = each -> Flaw.NO_PHONE.apply(Flaw.NO_PLACE.apply(each));
        towns.settle();
        remove.accept(30);
        runWith(garbled, towns, 120);
      }
    },
    A_JSON_REQUEST_NEVER_ARRIVES {
      @Override
      void tell(TwoTowns towns, IntConsumer remove) {
        towns.build(towns.cluster.mute("east"));
        towns.town(Town.EAST + 1e-5, 8 * PHONES, towns.east.feed);
        towns.east.polled = true;
        towns.run(100_000);
        remove.accept(PHONES);
        towns.run(50_000);
      }
    },
    A_RUN_DIES_BESIDE_ONE_THAT_LACKS_A_FEW_PHONES_UNDER_A_LONG_CARRY {
      @Override
      void tell(TwoTowns towns, IntConsumer remove) {
        towns.use(ProxyCluster.withCarry(400_000, 20, Long.MAX_VALUE));
        towns.east = towns.town(Town.EAST, 2 * PHONES, towns.runOf("city"));
        towns.run(480_000);
        towns.town(Town.EAST, 2 * PHONES, towns.east.feed);
        towns.east.feed = towns.runOf("city");
        towns.run(20_000);
        towns.kill(towns.scenario.towns.remove(1));
        remove.accept(2 * PHONES * 7 / 200);
        towns.run(480_000);
      }
    },
    /** In the twin, the phones of those rows are somewhere else. */
    A_FEW_ROWS_WITH_NEITHER_PHONE_NOR_POSITION_ARE_ALL_FROM_ONE_TOWN {
      @Override
      void tell(TwoTowns towns, IntConsumer remove) {
        towns.build(null);
        towns.west.periodMillis = 5000;
        towns.east.phones = 30;
        remove.accept(30);
        Town garbled = new Town(Town.EAST, 30, towns.west.feed);
        garbled.spoil = each -> Flaw.NO_PHONE.apply(Flaw.NO_PLACE.apply(each));
        runWith(garbled, towns, 160);
      }
    },
    A_FEW_PHONES_THAT_NEVER_HAD_A_FIX_ARE_ALL_FROM_ONE_TOWN {
      @Override
      void tell(TwoTowns towns, IntConsumer remove) {
        towns.build(null);
        towns.east.phones = 10;
        remove.accept(10);
        Town blind = new Town(Town.EAST, 10, towns.west.feed);
        blind.spoil = Flaw.NO_FIX;
        runWith(blind, towns, 160);
      }
    },
    A_KILLED_RUN_RETURNS_LATER_WITHOUT_A_FEW_PHONES {
      @Override
      void tell(TwoTowns towns, IntConsumer remove) {
        towns.start(towns.runOf("west"));
        towns.kill(towns.east);
        towns.run(150_000);
        remove.accept(PHONES / 25);
        towns.east.feed = towns.runOf("west");
        towns.run(400_000);
      }
    },
    /** They are under a tenth of the town, and under 1% of the feed. */
    A_KILLED_RUNS_SUCCESSOR_LACKS_A_FEW_OF_ONE_TOWN {
      @Override
      void tell(TwoTowns towns, IntConsumer remove) {
        towns.west = towns.town(Town.WEST, 5 * PHONES, towns.runOf("city"));
        towns.east = towns.town(Town.EAST, PHONES / 2, towns.west.feed);
        towns.settle();
        replaceTheRunOfBoth(towns, remove, PHONES / 32);
        towns.run(250_000);
      }
    },
    /** They run out no faster than a night's phones do. */
    OR_SOME_THAT_REPORT_SELDOM_UNDER_A_LONG_CARRY {
      @Override
      void tell(TwoTowns towns, IntConsumer remove) {
        towns.use(ProxyCluster.withCarry(600_000, 30, Long.MAX_VALUE));
        towns.west = towns.town(Town.WEST, 4 * PHONES, towns.runOf("city"));
        towns.east = towns.town(Town.EAST, 2 * PHONES, towns.west.feed);
        towns.scenario.towns.forEach(each -> each.periodMillis = 240_000);
        towns.run(660_000);
        replaceTheRunOfBoth(towns, remove, 2 * PHONES * 7 / 100);
        towns.run(700_000);
      }
    },
    A_BRIEF_HOLE_TAKES_FIRST_REPORTS {
      @Override
      void tell(TwoTowns towns, IntConsumer remove) {
        towns.use(ProxyCluster.withLongCarry(15, Long.MAX_VALUE));
        towns.west = towns.town(Town.WEST, PHONES / 2, towns.cluster.feed("both"));
        towns.run(400_000);
        towns.east = towns.town(Town.EAST, PHONES, towns.west.feed);
        remove.accept(PHONES);
        towns.west.dropped = towns.west.phones;
        towns.run(towns.east.periodMillis);
        towns.west.dropped = 0;
        towns.east.phones = 0;
        towns.run(100_000);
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

  @Test
  void soDoPhonesThatAreYetToReportAgainAfterMoreThanACarry() {
    List<TwoTowns> twins =
        twins(
            (towns, seldom) -> {
              towns.west = towns.town(Town.WEST, 10 * PHONES, towns.cluster.feed("both"));
              towns.east = towns.town(Town.EAST, PHONES, towns.west.feed);
              towns.settle();
              towns.east.polled = true;
              towns.east.periodMillis = TwoTowns.HOUR_MILLIS;
              towns.east.phones = seldom ? PHONES : 0;
              towns.run(60_000);
            });

    assertThat(twins).allMatch(towns -> towns.now(towns.east).said().equals(Coverage.COMPLETE));
  }

  @Test
  void andIdlePhonesThatReportTogetherInABriefHole() {
    List<TwoTowns> twins =
        twins(
            (towns, lost) -> {
              towns.use(ProxyCluster.withLongCarry(30, Long.MAX_VALUE));
              towns.west = towns.town(Town.WEST, PHONES, towns.cluster.feed("both"));
              towns.east = towns.town(Town.EAST, PHONES / 8, towns.west.feed);
              towns.east.polled = true;
              towns.east.periodMillis = 200_000;
              towns.run(800_000 - towns.cluster.world.nowMillis() % 200_000 - 1000);
              towns.west.dropped = PHONES;
              towns.east.dropped = towns.east.phones;
              towns.east.phones = lost ? towns.east.phones : 0;
              towns.run(2500);
              towns.west.dropped = 0;
              towns.run(150_000);
            });

    assertThat(twins).noneMatch(towns -> towns.now(towns.east).whole());
  }

  @Test
  void phonesThatMoveOrSwitchOffWhileTheirFeedIsDownSeemToStay() {
    List<TwoTowns> twins =
        twins(
            (towns, change) -> {
              towns.start(towns.cluster.feed("east"));
              towns.kill(towns.east);
              if (change) {
                towns.east.phones /= 4;
                towns.town(Town.WEST + 1e-5, PHONES / 4, null);
              }
              towns.run(60_000);
            });

    assertThat(twins).allMatch(towns -> towns.now(towns.west).whole());
    assertThat(twins).allMatch(towns -> Math.abs(towns.newest().coverage() - 0.5) < 0.02);
    assertThat(twins.get(0).now(twins.get(0).west).counted()).isLessThan(0.85);
  }

  /** Two runs that get the same reports, of which the first has the loss. */
  private static List<TwoTowns> twins(BiConsumer<TwoTowns, Boolean> story) {
    List<TwoTowns> twins = List.of(new TwoTowns() {}, new TwoTowns() {});
    story.accept(twins.get(0), true);
    story.accept(twins.get(1), false);
    assertThat(reports(twins.get(0))).isEqualTo(reports(twins.get(1)));
    return twins;
  }

  private static void replaceTheRunOfBoth(TwoTowns towns, IntConsumer remove, int phones) {
    towns.kill(towns.west);
    remove.accept(phones);
    towns.west.feed = towns.runOf("city");
    towns.east.feed = towns.west.feed;
  }

  private static void runWith(Town garbled, TwoTowns towns, int steps) {
    garbled.spoiledPercent = 101;
    for (int step = 0; step < steps; step++) {
      garbled
          .step(towns.cluster.world.nowMillis(), phone -> {})
          .forEach(row -> towns.cluster.send(garbled.feed, row));
      towns.run(Town.STEP_MILLIS);
    }
  }

  private static List<Report> reports(TwoTowns towns) {
    return towns.cluster.sent.stream().map(each -> each.report).toList();
  }
}
