package throng.client;

import com.google.common.collect.Sets;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import throng.client.VerdictTracker.Account;
import throng.client.wire.Batch;
import throng.client.wire.FeedProtocol;
import throng.client.wire.Receipt;
import throng.client.wire.Screened;
import throng.model.Epochs;
import throng.model.Node;
import throng.net.CallException;
import throng.net.loop.Loop;

/**
 * Sends each parcel, through one proxy after another, until it has a receipt or is too late. An
 * urgent one first goes through two at once.
 */
final class Sender {
  private static final int BATCH_ROWS = 32 * 1024;
  private static final int BATCHES_PER_PROXY = 4;

  /** How long to try while the epoch stays open and none is published, as under the feed clock. */
  private static final long TIMEOUT_MILLIS = 90_000;

  private final long feed;
  private final Loop loop;
  private final ProxyMetadata proxies;
  private final ReportAccumulator accumulator;
  private final VerdictTracker tracker;
  private final SentCounts sentCounts;
  private final Runnable onReceipt;
  private final List<Flight> flights = new ArrayList<>();
  private Deque<PendingParcel> queue = new ArrayDeque<>();
  private long closedThrough = Epochs.NONE;
  private long latestEpoch = Epochs.NONE;

  /** A batch that is being filled, or is on its way. */
  private static final class Flight {
    final Node proxy;
    final long epoch;
    final List<PendingParcel> parcels = new ArrayList<>();
    int rows;
    boolean overtaken;

    Flight(Node proxy, long epoch) {
      this.proxy = proxy;
      this.epoch = epoch;
    }
  }

  Sender(
      long feed,
      Loop loop,
      ProxyMetadata proxies,
      ReportAccumulator accumulator,
      VerdictTracker tracker,
      SentCounts sentCounts,
      Runnable onReceipt) {
    this.feed = feed;
    this.loop = loop;
    this.proxies = proxies;
    this.accumulator = accumulator;
    this.tracker = tracker;
    this.sentCounts = sentCounts;
    this.onReceipt = onReceipt;
  }

  /**
   * Takes new parcels, and sends whatever waits.
   *
   * @param latest the last epoch that is not too far ahead; {@link Epochs#NONE} while the cluster
   *     has no time. Nothing is sent then, or a parcel from next year might be held until then.
   */
  void send(List<PendingParcel> parcels, long closed, long latest) {
    closedThrough = closed;
    latestEpoch = latest;
    parcels.forEach(this::open);
    for (Flight flight : flights) {
      if (!flight.overtaken && !proxies.answers(flight.proxy)) {
        flight.overtaken = true;
        flight.parcels.forEach(this::enqueue);
      }
    }
    hurry();
    dispatch();
  }

  /**
   * Makes urgent each parcel that lacks a receipt and has a row on its last chance, however early
   * it was made. A link that keeps answering is never given up, though it may be too slow for that.
   */
  private void hurry() {
    Stream.concat(queue.stream(), flights.stream().flatMap(flight -> flight.parcels.stream()))
        .filter(parcel -> !parcel.hurried && accumulator.hasLastChanceRow(parcel))
        .toList()
        .forEach(
            parcel -> {
              parcel.hurried = true;
              parcel.urgent = true;
              enqueue(parcel);
            });
  }

  /** A receipt means two sites, so a whole site that returns has lost no parcel. */
  void restarted(String proxy) {
    for (Account account : tracker.all()) {
      account.restarted.add(proxy);
      if (proxies.spanSites(account.restarted) && account.epoch > closedThrough) {
        account.waiting().forEach(this::seekAgain);
      }
    }
  }

  /** The oldest epoch with a parcel that lacks a receipt, or {@link Long#MAX_VALUE}. */
  long oldestUnreceipted() {
    long oldest = Long.MAX_VALUE;
    for (PendingParcel parcel : queue) {
      oldest = parcel.unreceipted ? Math.min(oldest, parcel.epoch) : oldest;
    }
    for (Flight flight : flights) {
      oldest = flight.overtaken ? oldest : Math.min(oldest, flight.epoch);
    }
    return oldest;
  }

  private void open(PendingParcel parcel) {
    tracker.open(parcel);
    parcel.seekingSince = loop.runningMillis();
    if (parcel.epoch <= closedThrough) {
      parcel.ifMissing = Verdict.LATE;
    }
    enqueue(parcel);
  }

  private void seekAgain(PendingParcel parcel) {
    accumulator.setUnreceipted(parcel, true);
    parcel.seekingSince = loop.runningMillis();
    enqueue(parcel);
  }

  private void enqueue(PendingParcel parcel) {
    if (parcel.unreceipted && !parcel.queued) {
      parcel.queued = true;
      queue.add(parcel);
    }
  }

  private void dispatch() {
    Deque<PendingParcel> waiting = queue;
    queue = new ArrayDeque<>();
    Map<Node, Flight> filling = new HashMap<>();
    int launched = flights.size();
    long now = loop.runningMillis();
    for (PendingParcel parcel : waiting) {
      parcel.queued = false;
      long waited = now - Math.max(parcel.seekingSince, proxies.publishedAt());
      if (parcel.epoch <= closedThrough || waited > TIMEOUT_MILLIS) {
        stopSeeking(parcel);
      } else if (latestEpoch == Epochs.NONE
          || (parcel.epoch > latestEpoch && !proxies.twoGaveTheTime())) {
        enqueue(parcel);
      } else if (parcel.epoch > latestEpoch) {
        parcel.ifMissing = Verdict.FUTURE;
        sentCounts.withdraw(parcel);
        stopSeeking(parcel);
      } else if (parcel.unreceipted && !board(parcel, filling)) {
        enqueue(parcel);
      }
    }
    flights.subList(launched, flights.size()).forEach(this::launch);
  }

  private boolean board(PendingParcel parcel, Map<Node, Flight> filling) {
    Optional<Node> first = proxies.pick(parcel.shard, parcel.refusers);
    boolean boarded = first.isPresent() && board(parcel, first.get(), filling);
    if (first.isPresent() && parcel.urgent) {
      Optional<Node> second =
          proxies.pick(parcel.shard, Sets.union(parcel.refusers, Set.of(first.get())));
      boarded |= second.isPresent() && board(parcel, second.get(), filling);
      parcel.urgent = !boarded;
    }
    return boarded;
  }

  private boolean board(PendingParcel parcel, Node proxy, Map<Node, Flight> filling) {
    Flight flight = filling.get(proxy);
    if (flight == null || flight.epoch != parcel.epoch || flight.rows >= BATCH_ROWS) {
      // Batches that wait for a slow holder's copy must not keep an urgent parcel from its way.
      int most = parcel.urgent ? 2 * BATCHES_PER_PROXY : BATCHES_PER_PROXY;
      if (flights.stream().filter(each -> each.proxy.equals(proxy)).count() >= most) {
        return false;
      }
      flight = new Flight(proxy, parcel.epoch);
      filling.put(proxy, flight);
      flights.add(flight);
    }
    flight.parcels.add(parcel);
    flight.rows += parcel.size();
    parcel.exposures++;
    return true;
  }

  private void launch(Flight flight) {
    Batch batch =
        new Batch(
            flight.epoch,
            flight.parcels.stream().map(each -> each.parcel(feed, proxies.takeLabels())).toList());
    loop.when(
        proxies.submit(flight.proxy, batch),
        answer -> land(flight, answer),
        failure ->
            land(
                flight,
                failure.code() == CallException.Code.UNREACHABLE
                    ? Screened.untaken(Receipt.RETRY)
                    : Screened.of(Receipt.RETRY)));
  }

  private void land(Flight flight, Screened answer) {
    flights.remove(flight);
    Receipt receipt = answer.receipt();
    LongSet listed = new LongOpenHashSet(answer.listed());
    boolean waitsForSlowerFeed =
        receipt == Receipt.OVERLOADED
            && FeedProtocol.beyondSlowestFeed(flight.epoch, closedThrough + 1);
    for (PendingParcel parcel : flight.parcels) {
      if (!listed.isEmpty() && !parcel.answered && parcel.list(listed::contains)) {
        parcel.exposures--;
        repack(parcel);
        continue;
      }
      if (waitsForSlowerFeed) {
        parcel.seekingSince = loop.runningMillis();
      }
      if (receipt == Receipt.HELD) {
        sentCounts.enter(parcel);
      }
      parcel.exposures -= answer.mayHold() ? 0 : 1;
      boolean ruledOut = isFinalRefusal(parcel, flight.proxy, receipt);
      // A parcel that waited for room until its epoch closed was not sent late.
      if (receipt != Receipt.LATE || parcel.ifMissing != Verdict.OVERLOADED) {
        parcel.ifMissing = reason(receipt == Receipt.FUTURE && !ruledOut ? Receipt.RETRY : receipt);
      }
      if (!parcel.listed.isEmpty() && receipt != Receipt.HELD) {
        repack(parcel);
      } else if (receipt == Receipt.HELD || ruledOut) {
        stopSeeking(parcel);
      } else if (!flight.overtaken) {
        enqueue(parcel);
      }
      if (receipt == Receipt.HELD && !parcel.hasReports()) {
        // It has no verdicts to wait for. Should it be lost yet, the feed's due rows say so.
        tracker.answer(parcel, row -> null);
        parcel.release();
      }
    }
    if (receipt == Receipt.RETRY || receipt == Receipt.OVERLOADED) {
      proxies.avoid(flight.proxy);
    }
    dispatch();
    onReceipt.run();
  }

  /** One proxy's clock may be wrong, so it takes two to rule out an epoch. */
  private static boolean isFinalRefusal(PendingParcel parcel, Node proxy, Receipt receipt) {
    if (receipt != Receipt.LATE && receipt != Receipt.FUTURE) {
      return false;
    }
    parcel.refusers = Sets.union(parcel.refusers, Set.of(proxy)).immutableCopy();
    return parcel.refusers.size() > 1;
  }

  /**
   * Sends a parcel's other rows at once, without its listed ones. While some proxy may hold it,
   * they wait for its ruling instead, since each row has one verdict.
   */
  private void repack(PendingParcel parcel) {
    accumulator.setUnreceipted(parcel, false);
    if (parcel.exposures > 0 || parcel.answered) {
      return;
    }
    if (parcel.listed.cardinality() < parcel.size()) {
      PendingParcel rest = parcel.unlisted();
      accumulator.adopt(rest);
      if (parcel.due) {
        sentCounts.enter(rest);
      }
      open(rest);
    }
    sentCounts.withdraw(parcel);
    tracker.answer(parcel, row -> parcel.listed.get(row) ? Verdict.EXCLUDED : null);
  }

  private void stopSeeking(PendingParcel parcel) {
    accumulator.setUnreceipted(parcel, false);
    if (parcel.exposures == 0) {
      tracker.refuse(parcel);
    }
  }

  private static Verdict reason(Receipt receipt) {
    return switch (receipt) {
      case HELD, RETRY -> Verdict.UNAVAILABLE;
      case LATE -> Verdict.LATE;
      case FUTURE -> Verdict.FUTURE;
      case OVERLOADED -> Verdict.OVERLOADED;
    };
  }
}
