package throng.testkit;

import static throng.testkit.EventQueue.MICROS_PER_MILLI;

import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.spec.NamedParameterSpec;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import throng.model.Catalog;
import throng.model.Epochs;
import throng.model.Node;
import throng.model.Parameters;
import throng.model.PublisherKeys;
import throng.model.Role;
import throng.model.Signed;
import throng.net.CallException;
import throng.net.node.NodeStatus;
import throng.net.node.Service;

/**
 * Runs the real logic of many nodes on the calling thread, in virtual time. The seed decides every
 * latency and order, so a run can be replayed. A task that throws, or a bug in a handler, ends the
 * run with an {@link AssertionError} that names the seed.
 */
public final class World {
  /** The true time when a world begins. */
  public static final long START_MILLIS = Instant.parse("2027-01-05T16:00:00Z").toEpochMilli();

  private static final long AWAIT_MILLIS = 600_000;
  private static final KeyPair PUBLISHING_KEYS = fixedKeys();

  private final List<PublisherKeys.Retired> retiredKeys = new ArrayList<>();
  private KeyPair publishingKeys = PUBLISHING_KEYS;

  private record Direction(String from, String to) {}

  /** The service of a machine that only makes calls. */
  private static final class Caller implements Service {
    @Override
    public NodeStatus status() {
      return new NodeStatus(true, false, Epochs.NONE, 0, false, List.of());
    }

    @Override
    public void close() {}
  }

  private final long seed;
  private final SplittableRandom random;
  private final Parameters parameters;
  private final EventQueue events = new EventQueue();
  private final Map<String, SimMachine<?>> machines = new LinkedHashMap<>();
  private final Map<Direction, SimLink> wires = new LinkedHashMap<>();
  private final List<Consumer<DeliveredRequest>> taps = new ArrayList<>();
  private Catalog catalog;
  private @Nullable Throwable bug;

  public World(long seed, Parameters parameters, Catalog catalog) {
    this.seed = seed;
    this.random = new SplittableRandom(seed);
    this.parameters = parameters;
    this.catalog = catalog;
  }

  /** Adds a machine, and starts its process. */
  public <S extends Service> SimMachine<S> start(Node node, SimMachine.Factory<S> factory) {
    SimMachine<S> machine = new SimMachine<>(this, node, factory);
    if (machines.putIfAbsent(node.name(), machine) != null) {
      throw new IllegalArgumentException("there is already a " + node.name());
    }
    machine.start();
    return machine;
  }

  /** Adds a machine that only makes calls, through its {@link SimMachine#network}. */
  public SimMachine<Service> client(String name, Role role) {
    return start(new Node(name, role, name, 0, "", false, false), context -> new Caller());
  }

  public SimMachine<?> machine(String name) {
    SimMachine<?> machine = machines.get(name);
    if (machine == null) {
      throw new IllegalArgumentException("there is no " + name);
    }
    return machine;
  }

  public List<SimMachine<?>> machines() {
    return List.copyOf(machines.values());
  }

  public Parameters parameters() {
    return parameters;
  }

  /** The catalog in the settings of each process that starts. */
  public Catalog catalog() {
    return catalog;
  }

  public void setCatalog(Catalog catalog) {
    this.catalog = catalog;
  }

  public PublisherKeys publisherKeys() {
    return new PublisherKeys(publishingKeys.getPublic(), retiredKeys);
  }

  /** Has the nodes that start from now on know a key as one that a rotation replaced. */
  public void retire(PublisherKeys.Retired key) {
    retiredKeys.add(key);
  }

  /** Replaces the signing key, for the nodes that start from now on. */
  public void rotate(KeyPair next, long lastEpoch) {
    retire(new PublisherKeys.Retired(publishingKeys.getPublic(), lastEpoch, catalog.version()));
    publishingKeys = next;
  }

  public PrivateKey signingKey() {
    return publishingKeys.getPrivate();
  }

  /** For the test's own choices. */
  public RandomGenerator random() {
    return random;
  }

  /** The true time. */
  public long nowMillis() {
    return START_MILLIS + events.nowMicros() / MICROS_PER_MILLI;
  }

  /** Has the test act later, on no machine. */
  public void schedule(long delayMillis, Runnable action) {
    events.after(delayMillis * MICROS_PER_MILLI, action);
  }

  /** Shows a tap every request that reaches another node. It may crash or cut off that node. */
  public void tap(Consumer<DeliveredRequest> tap) {
    taps.add(tap);
  }

  /** Holds up all that one machine sends to another: its calls, and its replies. */
  public void cut(String from, String to) {
    wire(from, to).cut();
  }

  /** Cuts both ways between these machines and all the others. */
  public void isolate(Collection<String> side) {
    for (String inside : side) {
      for (String outside : machines.keySet()) {
        if (!side.contains(outside)) {
          cut(inside, outside);
          cut(outside, inside);
        }
      }
    }
  }

  /** Sets the delay, each way, between one machine and all that there are so far. */
  public void delay(String name, long millis) {
    others(name).forEach(other -> delay(name, other, millis));
  }

  /** Sets the delay, each way, between two machines. */
  public void delay(String one, String other, long millis) {
    wire(one, other).delay(millis * MICROS_PER_MILLI);
    wire(other, one).delay(millis * MICROS_PER_MILLI);
  }

  /** Limits what each of a machine's connections carries, each way. 0 lifts the limit. */
  public void throttle(String name, long bytesPerSecond) {
    others(name).forEach(other -> throttle(name, other, bytesPerSecond));
  }

  /** The same, between two machines. */
  public void throttle(String one, String other, long bytesPerSecond) {
    wire(one, other).throttle(bytesPerSecond);
    wire(other, one).throttle(bytesPerSecond);
  }

  private List<String> others(String name) {
    return machines.keySet().stream().filter(other -> !other.equals(name)).toList();
  }

  public void heal(String from, String to) {
    wire(from, to).heal();
  }

  public void heal() {
    wires.values().forEach(SimLink::heal);
  }

  public void runFor(long millis) {
    run(() -> false, millis);
  }

  /** Runs until a condition holds, and fails if it does not within a time. */
  public void runUntil(BooleanSupplier condition, long withinMillis) {
    if (!run(condition, withinMillis)) {
      throw new AssertionError(where() + ": still waiting after " + withinMillis + " ms");
    }
  }

  /** Runs until a future completes. Returns its value, or throws what it failed with. */
  public <T> T await(CompletableFuture<T> future) {
    runUntil(future::isDone, AWAIT_MILLIS);
    try {
      return future.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof CallException call ? call : e;
    }
  }

  EventQueue events() {
    return events;
  }

  SplittableRandom splitRandom() {
    return random.split();
  }

  SimLink wire(String from, String to) {
    return wires.computeIfAbsent(
        new Direction(from, to), key -> new SimLink(events, random.split()));
  }

  @Nullable SimProcess process(String name) {
    SimMachine<?> machine = machines.get(name);
    return machine == null ? null : machine.process();
  }

  void delivered(DeliveredRequest delivery) {
    List.copyOf(taps).forEach(tap -> tap.accept(delivery));
  }

  /** Ends the run after this event. Throwing would only fail some future. */
  void fail(Throwable failure) {
    if (bug == null) {
      bug = failure;
    }
  }

  private boolean run(BooleanSupplier done, long millis) {
    long limitMicros = events.nowMicros() + millis * MICROS_PER_MILLI;
    try {
      boolean stepped = true;
      while (stepped && bug == null && !done.getAsBoolean()) {
        stepped = events.step(limitMicros);
      }
    } catch (RuntimeException | AssertionError e) {
      fail(e);
    }
    if (bug != null) {
      throw new AssertionError(where() + ": " + bug, bug);
    }
    return done.getAsBoolean();
  }

  private String where() {
    return "seed " + seed + ", " + (nowMillis() - START_MILLIS) + " ms in";
  }

  private static KeyPair fixedKeys() {
    try {
      // Seeded before its first use, this generator gives the same bytes in every run.
      SecureRandom fixed = SecureRandom.getInstance("SHA1PRNG");
      fixed.setSeed(1);
      KeyPairGenerator generator = KeyPairGenerator.getInstance(Signed.ALGORITHM);
      generator.initialize(NamedParameterSpec.ED25519, fixed);
      return generator.generateKeyPair();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }
}
