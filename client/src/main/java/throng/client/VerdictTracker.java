package throng.client;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import throng.client.wire.Rows;
import throng.client.wire.Shards;
import throng.model.Grid;
import throng.model.Node;
import throng.net.loop.Loop;

/** Every parcel that waits for verdicts, by epoch and shard. Each gets them exactly once, here. */
final class VerdictTracker {
  private final Loop loop;
  private final ReportAccumulator accumulator;
  private final ProxyMetadata proxies;
  private final VerdictListener listener;
  private final TreeMap<Long, Account> epochs = new TreeMap<>();

  /** One epoch's parcels. */
  static final class Account {
    final long epoch;

    /** For each shard, its parcels in sequence. */
    final List<List<PendingParcel>> shards =
        Stream.<List<PendingParcel>>generate(ArrayList::new).limit(Shards.COUNT).toList();

    /** The shards about which a proxy is being asked. */
    final Set<Integer> asking = new HashSet<>();

    /**
     * The proxies that lacked a ruling when last asked. Each gets its turn again after the rest.
     */
    final Set<Node> stumped = new HashSet<>();

    /** The proxies that have restarted since the epoch's first parcel. */
    final Set<String> restarted = new HashSet<>();

    /** The last moment at which no verdict could be expected yet. */
    long dueSince;

    /** The last moment at which the epoch was not known to be published, or verdicts came. */
    long publishedSince;

    int unanswered;

    private Account(long epoch, long now) {
      this.epoch = epoch;
      dueSince = now;
      publishedSince = now;
    }

    Stream<PendingParcel> waiting() {
      return shards.stream().flatMap(List::stream).filter(parcel -> !parcel.answered);
    }
  }

  VerdictTracker(
      Loop loop, ReportAccumulator accumulator, ProxyMetadata proxies, VerdictListener listener) {
    this.loop = loop;
    this.accumulator = accumulator;
    this.proxies = proxies;
    this.listener = listener;
  }

  /** Oldest first. */
  Collection<Account> all() {
    return epochs.values();
  }

  /** Gives a parcel its sequence number. */
  void open(PendingParcel parcel) {
    Account account =
        epochs.computeIfAbsent(parcel.epoch, epoch -> new Account(epoch, loop.runningMillis()));
    List<PendingParcel> shard = account.shards.get(parcel.shard);
    parcel.sequence = shard.size();
    shard.add(parcel);
    account.unanswered++;
  }

  /** Forgets finished epochs up to one after which no parcel, and so no sequence, can be sent. */
  void forgetThrough(long closed) {
    epochs.headMap(closed, true).values().removeIf(account -> account.unanswered == 0);
  }

  /** A row whose verdict is null will get one as part of another parcel. */
  void answer(PendingParcel parcel, IntFunction<@Nullable Verdict> verdictOfRow) {
    answer(parcel, verdictOfRow, row -> parcel.epoch);
  }

  private void answer(
      PendingParcel parcel,
      IntFunction<@Nullable Verdict> verdictOfRow,
      IntToLongFunction epochOfRow) {
    if (parcel.answered) {
      return;
    }
    long now = loop.wallMillis();
    for (int row = 0; parcel.hasReports() && row < parcel.size(); row++) {
      Verdict verdict = verdictOfRow.apply(row);
      if (verdict != null) {
        listener.onVerdict(
            parcel.tag(row), epochOfRow.applyAsLong(row), verdict, parcel.sentMillis, now);
      }
    }
    Account account = epochs.get(parcel.epoch);
    if (account != null) {
      account.unanswered--;
    }
    accumulator.answered(parcel);
  }

  /**
   * Settles a parcel that is known not to be in its epoch. If lateness or a fault kept it out, its
   * rows try the open epoch. They don't after an overload, which that would feed.
   */
  void refuse(PendingParcel parcel) {
    if (parcel.answered) {
      return;
    }
    parcel.list(proxies.optOuts::lists);
    if (parcel.ifMissing != Verdict.LATE && parcel.ifMissing != Verdict.UNAVAILABLE) {
      accumulator.markUnheard(parcel, new BitSet());
      answer(parcel, row -> missed(parcel, row));
      return;
    }
    ReportAccumulator.SecondTry again = accumulator.addAgain(parcel);
    accumulator.markUnheard(parcel, again.taken());
    answer(
        parcel,
        row -> {
          if (again.shed().get(row)) {
            return ownReason(parcel, row, Verdict.OVERLOADED);
          }
          return again.taken().get(row) ? null : missed(parcel, row);
        },
        row -> again.shed().get(row) ? again.epoch() : parcel.epoch);
  }

  /** Answers for a parcel whose fate nobody can prove. */
  void giveUp(PendingParcel parcel) {
    answer(parcel, row -> parcel.exposures == 0 ? missed(parcel, row) : Verdict.UNKNOWN);
  }

  /** A row that could not have counted at any time keeps that reason, if its time is wrong too. */
  private Verdict missed(PendingParcel parcel, int row) {
    if (parcel.listed.get(row)) {
      return Verdict.EXCLUDED;
    }
    boolean untimely = parcel.ifMissing == Verdict.FUTURE || accumulator.tooOld(parcel, row);
    return untimely ? ownReason(parcel, row, parcel.ifMissing) : parcel.ifMissing;
  }

  /** A row that took no effect is {@code outside} if it could have had none in the area. */
  Verdict ownReason(PendingParcel parcel, int row, Verdict otherwise) {
    Rows rows = parcel.rows();
    if (rows.latitude(row) == Rows.NO_POSITION) {
      return otherwise;
    }
    boolean inside =
        PositionUse.holds(
            proxies.boundsAt(parcel.epoch),
            rows.latitude(row) / Grid.UNITS_PER_DEGREE,
            rows.longitude(row) / Grid.UNITS_PER_DEGREE);
    return inside ? otherwise : Verdict.OUTSIDE;
  }
}
