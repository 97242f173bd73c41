package throng.client;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.BitSet;
import java.util.function.LongSupplier;
import throng.client.OpenParcels.Lane;
import throng.client.wire.Rows;
import throng.model.Epochs;

/**
 * Packs marks and nameless rows, which tell the proxies of reports that can't be sent. Neither
 * grows with a backlog: an epoch has one mark a phone, and so many nameless rows. Positions and
 * velocity words are as in {@link Rows}. Its caller holds a lock.
 */
final class Marks {
  /** Enough to say where they are. The account counts the rest. */
  private static final int MAX_NAMELESS = 1 << 16;

  /** At up to 32 bytes each, a sixteenth of the heap. Beyond that, a phone may be marked again. */
  private static final long MAX_REMEMBERED = Runtime.getRuntime().maxMemory() / 512;

  private final Epochs epochs;
  private final OpenParcels parcels;
  private final LongSupplier openEpoch;
  private final Runnable onRow;
  private long epoch = Epochs.NONE;
  private LongSet marked = new LongOpenHashSet();
  private LongSet markedNext = new LongOpenHashSet();
  private int nameless;

  /** {@code openEpoch} gives {@link Epochs#NONE} while no epoch is known to take such rows. */
  Marks(Epochs epochs, OpenParcels parcels, LongSupplier openEpoch, Runnable onRow) {
    this.epochs = epochs;
    this.parcels = parcels;
    this.openEpoch = openEpoch;
    this.onRow = onRow;
  }

  /** Lets go of what it knows of closed epochs, and says whether one is open. */
  boolean follow() {
    long open = openEpoch.getAsLong();
    if (open > epoch) {
      marked = open == epoch + 1 ? markedNext : new LongOpenHashSet();
      markedNext = new LongOpenHashSet();
      nameless = 0;
      epoch = open;
    }
    return open != Epochs.NONE;
  }

  /**
   * Marks a phone from a time in the open epoch or the next, and for any other time from the open
   * one's middle. Says whether the proxies will know what they should: a shed phone needs no mark.
   */
  boolean add(long phone, long timeMillis, int latitude, int longitude, int word, int part) {
    if (!follow()) {
      return false;
    }
    long own = epochs.at(timeMillis);
    long into = own == epoch + 1 ? own : epoch;
    LongSet known = into == epoch ? marked : markedNext;
    if (known.size() >= MAX_REMEMBERED) {
      known.clear();
    }
    if (parcels.admits(phone, into) && known.add(phone)) {
      long from = own == into ? timeMillis : epochs.referenceMillis(into);
      int stamp = Rows.stamp((int) (from - epochs.startMillis(into)), part);
      parcels.of(phone, into, Lane.MARKS).add(0, phone, latitude, longitude, word, stamp);
      onRow.run();
    }
    return true;
  }

  /** Marks the phones of a parcel, but for some rows. */
  void addAll(PendingParcel parcel, BitSet except) {
    Rows rows = parcel.rows();
    for (int row = 0; row < parcel.size(); row++) {
      if (!except.get(row) && !parcel.listed.get(row)) {
        add(
            rows.phone(row),
            PartAccounts.NEVER,
            rows.latitude(row),
            rows.longitude(row),
            parcel.word(row),
            parcel.part(row));
      }
    }
  }

  void addNameless(int latitude, int longitude, int part) {
    if (follow() && nameless < MAX_NAMELESS) {
      long number = nameless++;
      parcels
          .of(number, epoch, Lane.NAMELESS)
          .add(0, number, latitude, longitude, Rows.NO_VELOCITY, Rows.stamp(0, part));
      onRow.run();
    }
  }
}
