package throng.checker.fault;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import throng.model.Parameters;

/** Faults of the feeds and their phones. Each lasts for longer than a phone is carried. */
final class FeedFaults {
  /** So many epochs are sealed after the last carry has run out. */
  private static final int EPOCHS_AFTER_CARRY = 2;

  private FeedFaults() {}

  /** Empty if that is another kind of fault. */
  static Optional<Fault> of(FaultKind kind, TestBed testBed, LoadControl load) {
    return Optional.ofNullable(
        switch (kind) {
          case OVERLOAD -> new Surge(testBed, load);
          case DEAD_FEED, TAKEOVER -> new Outage(testBed, load, kind == FaultKind.TAKEOVER);
          case CLOSED_FEED -> new ClosedFeed(testBed, load.westernFeed());
          case DEAD_PRODUCER -> new DeadProducer(testBed, load.mainPart());
          case DEPLOY -> new Deploy(testBed, List.of(load.westernFeed(), load.mainPart()));
          case SWITCH_OFF -> new SwitchOff(testBed, load);
          default -> null;
        });
  }

  /** Stops a feed as for a deploy that does not overlap. */
  record ClosedFeed(TestBed testBed, FeedControl feed) implements Fault {
    @Override
    public void strike() {}

    @Override
    public void follow() {
      feed.closeOldestRun();
      testBed.clock().sleep(outageMillis(testBed));
    }

    @Override
    public void heal() throws IOException {
      feed.startRun();
    }
  }

  /** Loses a feed's reports before they reach it. */
  record DeadProducer(TestBed testBed, FeedControl feed) implements Fault {
    @Override
    public void strike() {
      feed.setProducing(false);
    }

    @Override
    public void follow() {
      testBed.clock().sleep(outageMillis(testBed));
    }

    @Override
    public void heal() {
      feed.setProducing(true);
    }
  }

  /** Replaces each feed's run by another, with two epochs in which both run. */
  record Deploy(TestBed testBed, List<FeedControl> feeds) implements Fault {
    @Override
    public void strike() {}

    @Override
    public void follow() throws IOException {
      for (FeedControl feed : feeds) {
        feed.startRun();
      }
      testBed.clock().sleep(2 * testBed.cluster().parameters().epochMillis());
      feeds.forEach(FeedControl::closeOldestRun);
      testBed.clock().sleep(outageMillis(testBed));
    }

    @Override
    public void heal() {}
  }

  /** Nobody is kept out by this, though the counts fall. */
  record SwitchOff(TestBed testBed, LoadControl load) implements Fault {
    @Override
    public void strike() {
      load.switchOff();
    }

    @Override
    public void follow() {
      testBed.clock().sleep(outageMillis(testBed));
    }

    @Override
    public void heal() {}
  }

  /** Offers the proxies more than they can take. */
  record Surge(TestBed testBed, LoadControl load) implements Fault {
    @Override
    public void strike() {
      load.setSurging(true);
    }

    @Override
    public void follow() {
      testBed.clock().sleep(outageMillis(testBed));
    }

    @Override
    public void heal() {
      load.setSurging(false);
    }
  }

  private static long outageMillis(TestBed testBed) {
    Parameters parameters = testBed.cluster().parameters();
    return parameters.carryMillis() + EPOCHS_AFTER_CARRY * parameters.epochMillis();
  }

  /** Cuts the western feed off, and perhaps gives its phones to another. */
  record Outage(TestBed testBed, LoadControl load, boolean takenOver) implements Fault {
    @Override
    public void strike() {
      new LinkFaults.Cut(testBed.links(), List.of(TestBed.WESTERN_FEED), testBed.everyone(), true)
          .strike();
    }

    @Override
    public void follow() {
      testBed.clock().sleep(outageMillis(testBed));
      if (takenOver) {
        load.setTakenOver(true);
        testBed.clock().sleep(testBed.cluster().parameters().carryMillis());
      }
    }

    @Override
    public void heal() {
      testBed.links().mend();
      load.setTakenOver(false);
    }
  }
}
