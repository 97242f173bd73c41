package throng.checker.fault;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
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
          case OVERLOAD -> new Spell(testBed, load::setSurging);
          case DEAD_FEED, TAKEOVER -> new Outage(testBed, load, kind == FaultKind.TAKEOVER);
          case CLOSED_FEED -> new ClosedFeed(testBed, load.westernFeed());
          case DEAD_PRODUCER -> new Spell(testBed, on -> load.mainPart().setProducing(!on));
          case DEPLOY -> new Deploy(testBed, List.of(load.westernFeed(), load.mainPart()));
          case SWITCH_OFF -> new SwitchOff(testBed, load);
          case NO_FIX -> new Spell(testBed, load::setFixless);
          case LAPSE -> new Lapse(testBed, load);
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

  /** Changes the load for a while. */
  record Spell(TestBed testBed, Consumer<Boolean> inForce) implements Fault {
    @Override
    public void strike() {
      inForce.accept(true);
    }

    @Override
    public void follow() {
      testBed.clock().sleep(outageMillis(testBed));
    }

    @Override
    public void heal() {
      inForce.accept(false);
    }
  }

  /** Too few phones for {@code carry-too-short} are silent twice, with two epochs between. */
  record Lapse(TestBed testBed, LoadControl load) implements Fault {
    @Override
    public void strike() {
      load.setDozing(true);
    }

    @Override
    public void follow() {
      testBed.clock().sleep(outageMillis(testBed));
      load.setDozing(false);
      testBed.clock().sleep(2 * testBed.cluster().parameters().epochMillis());
      load.setDozing(true);
      testBed.clock().sleep(outageMillis(testBed));
    }

    @Override
    public void heal() {
      load.setDozing(false);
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
