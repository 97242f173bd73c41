package throng.client;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import throng.client.wire.Label;
import throng.client.wire.Label.Kind;
import throng.client.wire.Parcel;
import throng.client.wire.Shards;
import throng.client.wire.Shedding;
import throng.model.Epochs;

/** The parcels that are being filled, by epoch, lane and shard. Its caller holds a lock. */
final class OpenParcels {
  private static final int LEAST_CAPACITY = 16;
  private static final int LANES = Lane.values().length;

  /** Rows of different lanes never share a parcel. */
  enum Lane {
    USUAL(Kind.REPORTS),
    URGENT(Kind.REPORTS),
    MARKS(Kind.MARKS),
    NAMELESS(Kind.NAMELESS);

    private final Kind kind;

    Lane(Kind kind) {
      this.kind = kind;
    }
  }

  private final LongSupplier wallMillis;
  private final IntSupplier series;
  private final Consumer<PendingParcel> onOpened;
  private final Map<Long, PendingParcel[]> filling = new HashMap<>();
  private List<PendingParcel> parcels = new ArrayList<>();
  private OpenEpochs open = OpenEpochs.UNKNOWN;
  private long lastEpoch = Epochs.NONE;
  private PendingParcel[] lastFilling = new PendingParcel[0];
  private int lastAdmitted;
  private int capacity = LEAST_CAPACITY;

  OpenParcels(LongSupplier wallMillis, IntSupplier series, Consumer<PendingParcel> onOpened) {
    this.wallMillis = wallMillis;
    this.series = series;
    this.onOpened = onOpened;
  }

  void follow(OpenEpochs now) {
    open = now;
    lastEpoch = Epochs.NONE;
  }

  /** Whether an epoch takes a phone. */
  boolean admits(long phone, long epoch) {
    turnTo(epoch);
    return lastAdmitted == Shedding.ALL || Shedding.admits(phone, lastAdmitted);
  }

  /** One with room. */
  @SuppressWarnings("EnumOrdinal")
  PendingParcel of(long phone, long epoch, Lane lane) {
    turnTo(epoch);
    int shard = Shards.of(phone);
    int slot = lane.ordinal() * Shards.COUNT + shard;
    PendingParcel parcel = lastFilling[slot];
    if (parcel == null || parcel.size() == Parcel.MAX_ROWS) {
      Label label = new Label(lane.kind, series.getAsInt());
      int room = lane.kind.isReports() ? capacity : LEAST_CAPACITY;
      parcel = new PendingParcel(epoch, shard, label, wallMillis.getAsLong(), room);
      lastFilling[slot] = parcel;
      enter(parcel);
    }
    return parcel;
  }

  /** One of their own for a missed parcel's rows, which keep the time of their first send. */
  PendingParcel again(PendingParcel missed, long epoch) {
    PendingParcel parcel =
        new PendingParcel(epoch, missed.shard, missed.label, missed.sentMillis, missed.size());
    parcel.again = true;
    enter(parcel);
    return parcel;
  }

  boolean hasEpochBefore(long epoch) {
    return filling.keySet().stream().anyMatch(each -> each < epoch);
  }

  /** Gives them all, which have so many rows. */
  List<PendingParcel> take(int rows) {
    List<PendingParcel> taken = parcels;
    // The next parcels will be about as large as these, so most never have to grow.
    capacity = Math.min(Parcel.MAX_ROWS, LEAST_CAPACITY + rows / Shards.COUNT * 5 / 4);
    parcels = new ArrayList<>();
    filling.clear();
    lastEpoch = Epochs.NONE;
    return taken;
  }

  private void turnTo(long epoch) {
    if (epoch != lastEpoch) {
      lastFilling = filling.computeIfAbsent(epoch, none -> new PendingParcel[LANES * Shards.COUNT]);
      lastAdmitted = open.admitted(epoch);
      lastEpoch = epoch;
    }
  }

  private void enter(PendingParcel parcel) {
    parcels.add(parcel);
    onOpened.accept(parcel);
  }
}
