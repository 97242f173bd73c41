package throng.proxy.places;

import throng.model.Epochs;
import throng.model.Input;
import throng.model.Output;

/**
 * One shard's phones that have yet to prove a {@code min_stay}, and the latest run of epochs in
 * which a fault may have hidden the start of a stay.
 *
 * @param waiting by place, in the latest epoch
 * @param waitingBefore the same, in the last epoch before the run was noted
 * @param previousFault the last epoch of the run before it
 */
record UnprovedStays(
    CountTable waiting,
    CountTable waitingBefore,
    long previousFault,
    long firstFault,
    long lastFault) {
  static final UnprovedStays NONE = unknownBefore(Epochs.NONE);

  /** Of a shard that remembers nothing from before an epoch, so that any stay may be old. */
  static UnprovedStays unknownBefore(long epoch) {
    return new UnprovedStays(CountTable.EMPTY, CountTable.EMPTY, epoch, epoch, epoch);
  }

  /** With a fault from one epoch through another. */
  UnprovedStays withFault(long from, long through) {
    return from <= lastFault + 1
        ? new UnprovedStays(
            waiting, waitingBefore, previousFault, Math.min(from, firstFault), through)
        : new UnprovedStays(waiting, waiting, lastFault, from, through);
  }

  UnprovedStays withWaiting(CountTable now) {
    return new UnprovedStays(now, waitingBefore, previousFault, firstFault, lastFault);
  }

  /**
   * The most of the waiting phones that would be present in an epoch but for a fault. Nobody who
   * came during the fault is due until it is a {@code min_stay} old.
   */
  CountTable overdue(long epoch, PlaceIndex index) {
    Epochs epochs = index.epochs();
    CountTable.Builder overdue = new CountTable.Builder(1);
    waiting
        .places()
        .forEach(
            place -> {
              long minStay = index.minStayMillis(place);
              long settling = index.settlingEpochs(place);
              int most = waiting.get(place, 0);
              if (epoch - index.firstEpoch(place) >= settling) {
                long doubted = Math.max(previousFault, index.firstEpoch(place));
                if (epoch - lastFault >= settling) {
                  return;
                } else if (firstFault - doubted >= settling
                    && (epoch - firstFault) * epochs.lengthMillis() < minStay) {
                  most = Math.min(most, waitingBefore.get(place, 0));
                }
              }
              overdue.row(place)[0] = most;
            });
    return overdue.build();
  }

  void write(Output out) {
    waiting.write(out);
    waitingBefore.write(out);
    out.signed(previousFault).signed(firstFault).signed(lastFault);
  }

  static UnprovedStays read(Input in) {
    return new UnprovedStays(
        CountTable.read(in), CountTable.read(in), in.signed(), in.signed(), in.signed());
  }
}
