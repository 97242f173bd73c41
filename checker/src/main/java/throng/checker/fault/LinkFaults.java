package throng.checker.fault;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import throng.checker.link.Links;

/** Faults of the network. */
final class LinkFaults {
  private LinkFaults() {}

  /**
   * Holds back what one side sends to the other.
   *
   * @param bothWays whether it holds back the other side's too
   */
  record Cut(Links links, List<String> from, List<String> to, boolean bothWays) implements Fault {
    @Override
    public void strike() {
      links.cut(from, to);
      if (bothWays) {
        links.cut(to, from);
      }
    }

    @Override
    public void heal() {
      links.mend();
    }
  }

  /** Slows a node's links, for an epoch more than the round's own time, so that one is sealed. */
  record Slow(TestBed testBed, Consumer<Links> slowing) implements Fault {
    private static final long DELAY_MILLIS = 100;

    /** A seventh of what 30,000 phones send with 10 s epochs. Heartbeats pass, and copies don't. */
    private static final int THIN_BYTES_PER_SECOND = 10_000;

    /** Delays all that a node sends and receives, which also narrows its links. */
    static Slow delay(TestBed testBed, String name) {
      return new Slow(testBed, links -> links.delay(name, DELAY_MILLIS));
    }

    static Slow thin(TestBed testBed, String name) {
      return new Slow(testBed, links -> links.throttle(name, THIN_BYTES_PER_SECOND));
    }

    @Override
    public void strike() {
      slowing.accept(testBed.links());
    }

    @Override
    public void follow() {
      testBed.clock().sleep(testBed.cluster().parameters().epochMillis());
    }

    @Override
    public void heal() {
      testBed.links().mend();
    }
  }

  /** Breaks all of a node's or feed's connections, twice a second. */
  static final class Flap implements Fault {
    private static final long PERIOD_MILLIS = 500;

    private final Links links;
    private final String name;
    private volatile boolean healed;

    Flap(Links links, String name) {
      this.links = links;
      this.name = name;
    }

    @Override
    public void strike() {
      if (!healed) {
        links.sever(name);
        CompletableFuture.delayedExecutor(PERIOD_MILLIS, TimeUnit.MILLISECONDS)
            .execute(this::strike);
      }
    }

    @Override
    public void heal() {
      healed = true;
    }
  }
}
