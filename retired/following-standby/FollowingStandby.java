package throng.proxy.phones;

import static throng.proxy.phones.PhoneEntries.STANDING;
import static throng.proxy.phones.PhoneEntries.WORDS;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import throng.proxy.phones.JournalingTallier.Journal;
import throng.proxy.places.Visits;
import throng.proxy.places.WatchedPhone;

/**
 * A standby that runs no rule. It takes {@link PlainReports} from its own parcels, and all else
 * from its tallier's journal. It shares the tallier's visitors, which a real one would have to be
 * sent.
 */
public final class FollowingStandby {
  /** A phone is settled again within so many epochs of 10 s after a plain report. */
  private static final int OUTDATING_EPOCHS = 5;

  private final int shard;
  private final BufferPool pool;
  private final int keptEpochs;
  private final PhoneEntries entries;
  private final PhoneBatch batch = new PhoneBatch();
  private final Deque<Epoch> kept = new ArrayDeque<>();
  private PhoneTable.@Nullable State state;

  private record Epoch(ScanContext context, List<HeldParcel> parcels, Journal journal) {}

  /**
   * Starts with no phones.
   *
   * @param keepsParcels whether it applies rows only to take over, and not in each epoch
   */
  public FollowingStandby(int shard, BufferPool pool, boolean keepsParcels) {
    this.shard = shard;
    this.pool = pool;
    keptEpochs = keepsParcels ? OUTDATING_EPOCHS : 0;
    entries = new PhoneEntries(pool);
  }

  /** Takes an epoch's parcels, in the order in which the tallier had them. */
  public void follow(ScanContext context, List<HeldParcel> parcels, Journal journal) {
    state = journal.state();
    kept.add(new Epoch(context, parcels, journal));
    if (keptEpochs == 0) {
      replay();
    } else if (kept.size() > keptEpochs) {
      applyOthers(kept.remove().journal);
    }
  }

  /** The tallier's last table. This standby is then of no more use. */
  public PhoneTable takeOver() {
    replay();
    return PhoneTable.of(pool, entries, Objects.requireNonNull(state));
  }

  private void replay() {
    for (Epoch epoch : kept) {
      applyPlain(epoch);
      applyOthers(epoch.journal);
    }
    kept.clear();
  }

  private void applyPlain(Epoch epoch) {
    ScanContext context = epoch.context;
    PlainReports plain =
        new PlainReports(context, epoch.journal.state().tick(), context.stepFrom(Visits.NONE));
    DraftRows rows = new DraftRows(shard, context.window(), pool);
    rows.extendTo(epoch.parcels);
    NewRows taken = batch.newRows;
    while (rows.readNew(taken, batch.spare)) {
      entries.findOrAdd(taken.ranks, taken.size, taken.slots, 0);
      for (int i = 0; i < taken.size; i++) {
        taken.entries[STANDING][i] = entries.word(taken.slots[i], STANDING);
      }
      plain.examine(taken);
      for (int i = 0; i < taken.size; i++) {
        taken.faults[i] = epoch.journal.plain().get((int) taken.names[i]) ? 0 : 1;
      }
      plain.apply(taken, entries);
    }
    rows.free();
  }

  private void applyOthers(Journal journal) {
    long[] others = journal.others();
    for (int from = 0; from < others.length; from += PhoneBatch.SIZE * WORDS) {
      int count = Math.min(PhoneBatch.SIZE, (others.length - from) / WORDS);
      for (int i = 0; i < count; i++) {
        batch.ranks[i] = WatchedPhone.phone(others[from + i * WORDS]);
      }
      entries.findOrAdd(batch.ranks, count, batch.slots, 0);
      for (int i = 0; i < count; i++) {
        entries.writeWatch(batch.slots[i], others, from + i * WORDS);
        entries.writeReport(batch.slots[i], others, from + i * WORDS, 0);
      }
    }
  }
}
