package throng.checker.fault;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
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

  /** Delays all that a node sends and receives, which also narrows its links. */
  record Delay(Links links, String name) implements Fault {
    private static final long MILLIS = 100;

    @Override
    public void strike() {
      links.delay(name, MILLIS);
    }

    @Override
    public void heal() {
      links.mend();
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
