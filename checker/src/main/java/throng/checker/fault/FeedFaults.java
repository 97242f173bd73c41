package throng.checker.fault;

import java.util.List;
import throng.model.Parameters;

/** Faults that keep phones from the cluster for longer than they are carried. */
final class FeedFaults {
  /** So many epochs are sealed after the last carry has run out. */
  private static final int EPOCHS_AFTER_CARRY = 2;

  private FeedFaults() {}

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
