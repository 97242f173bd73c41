package throng.proxy.intake;

import com.google.common.collect.EvictingQueue;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import throng.client.wire.Sites;
import throng.model.ClockSource;
import throng.model.Node;
import throng.net.loop.Loop;
import throng.net.node.NodeContext;
import throng.net.rpc.Empty;
import throng.protocol.InventoryProtocol;
import throng.proxy.peers.PeerClient;
import throng.proxy.wire.ProxyProtocol;
import throng.proxy.wire.ProxyProtocol.Padding;

/**
 * The holders whose links carry their share of this proxy's copies, but could not carry what
 * another proxy's loss would add. Only {@code status} goes by the result.
 *
 * <p>A copy that is quick for its size proves its link. A slow one may be too small to tell, as
 * when the link is long. Then the link is measured, with padding that doubles until it can tell.
 */
final class ThinLinks {
  /** In each such time, the largest call on a link is its sample. */
  private static final long SAMPLE_MILLIS = 1000;

  /** For so many samples a copy's proof stands, and a link that is thin is left alone. */
  private static final int SAMPLES = 8;

  /** Padding costs traffic, so its proof stands for longer. */
  private static final int PADDED_SAMPLES = 60;

  /** An operator who asks for a new proof waits for no more than so many. */
  private static final int MEASURING_SAMPLES = 30;

  /** A busy machine can only make a sample slower, so it takes so many, and no proof between. */
  private static final int FAILURES = 3;

  /**
   * The only link that a fault leaves must carry so many times all of this proxy's copies. The loss
   * of one proxy in three overloads it under four times.
   */
  private static final int NEEDED_TIMES = 5;

  /**
   * A call that is quicker than this and so many round trips may only have waited for busy loops,
   * or been ramping up.
   */
  private static final long NOISE_MILLIS = 100;

  private static final int NOISE_ROUND_TRIPS = 5;

  /** Padding starts at what a sound link carries in this time, lest it block one that is thin. */
  private static final long FIRST_PADDING_MILLIS = 10;

  private static final int MAX_PADDING_BYTES = 32 << 20;

  /** When all are slow the cause is load, and no link is to blame. */
  private static final int TIMES_SLOWER = 3;

  private final String self;
  private final Loop loop;
  private final PeerClient peers;

  /** Whether padding would be in nobody's way. */
  private final BooleanSupplier quiet;

  private final Map<Node, Link> links = new LinkedHashMap<>();
  private final Queue<Long> sentBytes = EvictingQueue.create(SAMPLES);
  private long bytesNow;
  private CompletableFuture<Empty> measured = CompletableFuture.completedFuture(Empty.VALUE);
  private int measuringFor;

  private record Sample(long bytes, long millis, boolean padded) {
    static final Sample NONE = new Sample(0, 0, false);
  }

  private static final class Link {
    final Queue<Long> emptyMillis = EvictingQueue.create(SAMPLES);

    /** In bytes a millisecond. */
    final Queue<Double> rates = EvictingQueue.create(SAMPLES);

    double neededRate;
    Sample largest = Sample.NONE;
    int underWay;
    int provenFor = SAMPLES;
    int failures;
    int restsFor;
    long paddingBytes;
    boolean wantsPadding;
    boolean padding;

    double bestRate() {
      return rates.isEmpty() ? 0 : Collections.max(rates);
    }

    void forgetProof() {
      provenFor = 0;
      restsFor = 0;
      failures = 0;
      rates.clear();
    }

    boolean isJudged() {
      return provenFor > 0 || failures >= FAILURES || (restsFor > SAMPLES && !padding);
    }

    void judge() {
      long empty = Collections.min(emptyMillis);
      long millis = Math.max(0, largest.millis - empty);
      // The clock may have cut a millisecond off.
      double rate = largest.bytes / (millis + 1.0);
      rates.add(rate);
      if (rate >= neededRate) {
        provenFor = Math.max(provenFor, largest.padded ? PADDED_SAMPLES : SAMPLES);
        failures = 0;
        paddingBytes = 0;
      } else if (millis >= NOISE_MILLIS + NOISE_ROUND_TRIPS * empty) {
        // The stalls of a whole minute must not add up to a verdict as padding's proof runs out.
        failures += provenFor <= SAMPLES ? 1 : 0;
        restsFor = failures < FAILURES ? 1 : SAMPLES;
        paddingBytes = Math.max(paddingBytes, largest.bytes);
      } else {
        paddingBytes = Math.max(paddingBytes, 2 * largest.bytes);
      }
    }
  }

  /** Under the feed clock, feeds send as fast as the links allow, so none is thin. */
  ThinLinks(NodeContext context, PeerClient peers, BooleanSupplier quiet) {
    this.quiet = quiet;
    this.peers = peers;
    self = context.self().name();
    loop = context.loop();
    if (context.settings().parameters().clock() == ClockSource.WALL) {
      loop.repeat(SAMPLE_MILLIS, this::tick);
      context.router().answer(ProxyProtocol.PAD, padding -> Empty.VALUE);
      context.router().on(InventoryProtocol.MEASURE_LINKS, empty -> measure());
    } else {
      context.router().answer(InventoryProtocol.MEASURE_LINKS, empty -> empty);
    }
  }

  /** Drops every proof, and completes once each link has been judged again, or can't be. */
  private CompletableFuture<Empty> measure() {
    if (measured.isDone() && !links.isEmpty()) {
      measured = new CompletableFuture<>();
      measuringFor = MEASURING_SAMPLES;
      links.values().forEach(Link::forgetProof);
    }
    return measured.copy();
  }

  /** Times a copy that has just been sent. */
  void time(Node holder, long bytes, CompletableFuture<?> call) {
    bytesNow += bytes;
    time(links.computeIfAbsent(holder, unused -> new Link()), bytes, false, call);
  }

  Set<String> thin() {
    double best = links.values().stream().mapToDouble(Link::bestRate).max().orElse(0);
    Set<String> thin = new TreeSet<>();
    links.forEach(
        (holder, link) -> {
          if (link.provenFor == 0
              && link.failures >= FAILURES
              && TIMES_SLOWER * link.bestRate() < best) {
            thin.add(holder.name());
          }
        });
    return thin;
  }

  /** A copy that shares its link says nothing. Padding is so large that it does. */
  private void time(Link link, long bytes, boolean padded, CompletableFuture<?> call) {
    boolean alone = link.underWay++ == 0;
    long sentAt = loop.runningMillis();
    loop.when(
        call,
        answer -> {
          link.underWay--;
          if ((alone || padded) && bytes > link.largest.bytes) {
            link.largest = new Sample(bytes, loop.runningMillis() - sentAt, padded);
          }
        },
        failure -> link.underWay--);
  }

  private void tick() {
    sentBytes.add(bytesNow);
    bytesNow = 0;
    double neededRate =
        NEEDED_TIMES
            * sentBytes.stream().mapToDouble(Long::doubleValue).sum()
            / (SAMPLES * SAMPLE_MILLIS);
    links.keySet().retainAll(neededRate == 0 ? Set.of() : peers.apart());
    links.forEach((holder, link) -> tick(holder, link, neededRate * shareOf(holder)));
    padNext();
    if (!measured.isDone()
        && (--measuringFor == 0 || links.values().stream().allMatch(Link::isJudged))) {
      measured.complete(Empty.VALUE);
    }
  }

  /**
   * The part of the needed rate that falls to one holder, after the loss of any other site. The
   * rest that are left count by half, since tables and parcels must be fetched from whoever has
   * them.
   */
  private double shareOf(Node holder) {
    List<String> holders = Lists.transform(peers.apart(), Node::name);
    Sites sites = peers.shards().sites();
    long mostLost =
        holders.stream()
            .filter(lost -> sites.apart(lost, holder.name()))
            .mapToLong(lost -> holders.stream().filter(each -> !sites.apart(lost, each)).count())
            .max()
            .orElse(1);
    return 1 / (1 + Math.max(0, holders.size() - mostLost - 1) / 2.0);
  }

  private void tick(Node holder, Link link, double neededRate) {
    link.neededRate = neededRate;
    link.emptyMillis.add(peers.links().probeMillis(holder));
    link.provenFor = Math.max(0, link.provenFor - 1);
    link.restsFor = Math.max(0, link.restsFor - 1);
    if (link.largest.bytes > 0) {
      link.judge();
    }
    link.largest = Sample.NONE;
    link.wantsPadding = link.provenFor == 0 && link.restsFor == 0 && !link.padding;
  }

  /**
   * Links share their machines' ports, and a check has them all measured at once. So paddings go
   * one after another, and each proxy has its own order. While a proxy is down, its work needs the
   * links, and {@code status} fails anyway.
   */
  private void padNext() {
    if (links.values().stream().anyMatch(link -> link.padding)
        || !quiet.getAsBoolean()
        || !peers.others().stream().allMatch(peers::up)) {
      return;
    }
    List<Node> order = new ArrayList<>(peers.all());
    Collections.rotate(order, -Lists.transform(order, Node::name).indexOf(self));
    for (Node holder : order) {
      Link link = links.get(holder);
      if (link != null && link.wantsPadding) {
        pad(holder, link);
        return;
      }
    }
  }

  private void pad(Node holder, Link link) {
    long least = (long) (link.neededRate * FIRST_PADDING_MILLIS);
    int bytes = (int) Math.min(MAX_PADDING_BYTES, Math.max(link.paddingBytes, least));
    link.wantsPadding = false;
    link.padding = true;
    link.restsFor = bytes == MAX_PADDING_BYTES ? PADDED_SAMPLES : 0;
    CompletableFuture<Empty> call =
        peers.call(holder, ProxyProtocol.PAD, new Padding(new byte[bytes]));
    time(link, bytes, true, call);
    loop.when(call, answer -> padded(link), failure -> padded(link));
  }

  private void padded(Link link) {
    link.padding = false;
    padNext();
  }
}
