package throng.client;

import static throng.client.Feed.NO_PHONE;

import com.google.common.base.Preconditions;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import throng.client.wire.CoarseFix;
import throng.client.wire.Rows;
import throng.model.Epochs;
import throng.model.Parameters;

/**
 * Decides what is sent of each report, whichever way it came in, and refuses the others at once.
 */
final class ReportFilter {
  private final int minCell;
  private final Epochs epochs;
  private final GuardedListener listener;
  private final FeedSession session;
  volatile double maxError = CoarseFix.MAX_METRES;
  volatile double defaultAccuracy = Double.NaN;
  volatile SharedPoints points = new SharedPoints();
  volatile LongPredicate optedOut = phone -> false;

  ReportFilter(Parameters parameters, GuardedListener listener, FeedSession session) {
    this.listener = listener;
    this.session = session;
    epochs = parameters.epochs();
    minCell = parameters.minCell();
  }

  boolean serves(double lat, double lon, long epoch) {
    return PositionUse.holds(session.proxies.boundsAt(epoch), lat, lon);
  }

  PositionUse useOf(double lat, double lon, double accuracy, long epoch) {
    return PositionUse.of(session.proxies.boundsAt(epoch), maxError, lat, lon, stated(accuracy));
  }

  /** A position that is not on Earth is no fix. */
  private PositionUse useOfAny(double lat, double lon, double accuracy) {
    boolean onEarth = Math.abs(lat) <= 90 && Math.abs(lon) <= 180;
    return onEarth ? useOf(lat, lon, accuracy, Epochs.NONE) : PositionUse.NO_FIX;
  }

  /** No fix is exact, so an accuracy of 0 states none. */
  private double stated(double accuracy) {
    double usual = defaultAccuracy;
    return (Double.isNaN(accuracy) || accuracy == 0) && usual > 0 ? usual : accuracy;
  }

  /** Whether a report with no accuracy is at a point that can't be its phone's own. */
  private boolean isShared(long phone, double lat, double lon, long epoch) {
    long epochsOfCarry = session.proxies.rules().carryMillis() / epochs.lengthMillis();
    return serves(lat, lon, epoch)
        && points.add(phone, lat, lon, session.clockEpoch() / Math.max(1, epochsOfCarry));
  }

  void noteInvalid() {
    session.accumulator.addNameless(Rows.NO_POSITION, Rows.NOT_EVEN_ROUGHLY);
  }

  void noteInvalid(double lat, double lon) {
    if (serves(lat, lon, Epochs.NONE)) {
      session.accumulator.addNameless(Rows.units(lat), Rows.units(lon));
    }
  }

  void noteInvalid(Remains row) {
    long phone = row.phone();
    double lat = row.lat();
    double lon = row.lon();
    PositionUse use = useOfAny(lat, lon, row.accuracy());
    boolean placed = use != PositionUse.NO_FIX;
    if (phone == NO_PHONE && placed && !isMisread(lat, lon)) {
      noteInvalid(lat, lon);
    } else if (phone == NO_PHONE) {
      noteInvalid();
    } else if (optedOut.test(phone)) {
      noteAlive(row.timeMillis());
    } else if (session.accumulator.repeatsInvalid(phone)) {
      noteInvalid(new Remains(NO_PHONE, row.timeMillis(), lat, lon, row.accuracy()));
    } else if (!placed) {
      session.accumulator.addMisread(phone, Rows.NO_POSITION, Rows.NO_FIX, 0);
    } else if (use == PositionUse.WITHHELD) {
      session.accumulator.addMisread(
          phone, Rows.NO_POSITION, Rows.rough(lat, lon), Rows.remainder(lat, lon));
    } else if (serves(lat, lon, Epochs.NONE)) {
      int word = row.accuracy() > minCell ? CoarseFix.word(row.accuracy()) : Rows.NO_VELOCITY;
      session.accumulator.addMisread(phone, Rows.units(lat), Rows.units(lon), word);
    } else {
      markIfMisread(phone, lat, lon, Epochs.NONE);
    }
  }

  void noteSkipped(long reports) {
    Preconditions.checkArgument(reports >= 0, "the number of skipped reports is negative");
    if (reports > 0) {
      session.accumulator.addSkipped(reports);
    }
  }

  void addRough(long tag, long phone, long timeMillis, int rough, int remainder) {
    listener.check();
    long epoch = epochs.at(timeMillis);
    if (optedOut.test(phone)) {
      exclude(tag, timeMillis);
    } else if (phone == NO_PHONE || !Epochs.isTime(epoch)) {
      noteInvalid(new Remains(phone, timeMillis, Double.NaN, Double.NaN, Double.NaN));
      refuse(tag, epoch, Verdict.INVALID);
    } else {
      addWithoutPosition(tag, phone, timeMillis, rough, remainder);
    }
  }

  private void exclude(long tag, long timeMillis) {
    noteAlive(timeMillis);
    refuse(tag, epochs.at(timeMillis), Verdict.EXCLUDED);
  }

  /** Of a phone that has opted out, the proxies learn only that its source is alive. */
  private void noteAlive(long timeMillis) {
    long epoch = epochs.at(timeMillis);
    if (Epochs.isTime(epoch) && !session.future(epoch)) {
      session.accumulator.addLeftOut(timeMillis);
    }
  }

  /**
   * Gives {@link Verdict#LATE} or {@link Verdict#FUTURE} if that is the report's verdict already.
   */
  @Nullable Verdict add(
      long tag,
      long phone,
      long timeMillis,
      double lat,
      double lon,
      double speed,
      double heading,
      double given) {
    listener.check();
    double accuracy = stated(given);
    long epoch = epochs.at(timeMillis);
    if (optedOut.test(phone)) {
      exclude(tag, timeMillis);
      return null;
    }
    if (phone == NO_PHONE
        || !Epochs.isTime(epoch)
        || !(Math.abs(lat) <= 90 && Math.abs(lon) <= 180)) {
      noteInvalid(new Remains(phone, timeMillis, lat, lon, accuracy));
      refuse(tag, epoch, Verdict.INVALID);
      return null;
    }
    PositionUse use = useOf(lat, lon, accuracy, epoch);
    if (use == PositionUse.NO_FIX) {
      addWithoutPosition(tag, phone, timeMillis, Rows.NO_FIX, 0);
      return null;
    }
    if (use == PositionUse.NONE) {
      noteInvalid(lat, lon);
      refuse(tag, epoch, Verdict.INACCURATE);
      return null;
    }
    // A cell's point has no speed, so a moving phone is spared the look.
    boolean shared =
        use != PositionUse.WITHHELD
            && Double.isNaN(accuracy)
            && !(speed > 0 && !Report.impossibleSpeed(speed))
            && isShared(phone, lat, lon, epoch);
    if (use == PositionUse.WITHHELD || (shared && !session.proxies.takeSharedPoints())) {
      addWithoutPosition(tag, phone, timeMillis, Rows.rough(lat, lon), Rows.remainder(lat, lon));
      return null;
    }
    boolean inside = serves(lat, lon, epoch);
    if (!inside && markIfMisread(phone, lat, lon, epoch)) {
      refuse(tag, epoch, Verdict.OUTSIDE);
      return null;
    }
    // A fix that is over the limit only says that its phone has left.
    int word =
        accuracy > minCell && accuracy <= maxError
            ? CoarseFix.word(accuracy)
            : shared ? Rows.SHARED_POINT : Report.velocityWord(speed, heading);
    Verdict refusal =
        session.accumulator.add(
            tag,
            phone,
            timeMillis,
            Rows.units(lat),
            Rows.units(lon),
            word,
            session.future(epoch),
            inside);
    if (refusal != null) {
      // A report that could not have counted at any time is no loss, and its verdict says so.
      refuse(
          tag,
          session.accumulator.epochOf(refusal, epoch, timeMillis),
          inside ? refusal : Verdict.OUTSIDE);
    }
    return inside && refusal != Verdict.OVERLOADED ? refusal : null;
  }

  /** As {@link #markIfMisread} tells it. */
  @SuppressWarnings("ArgumentSelectionDefectChecker") // The swap is meant.
  private boolean isMisread(double lat, double lon) {
    return !serves(lat, lon, Epochs.NONE)
        && (serves(lon, lat, Epochs.NONE) || lat == 0 || lon == 0);
  }

  /** A position that is outside may be swapped, or half unset. Then its phone has not left. */
  @SuppressWarnings("ArgumentSelectionDefectChecker") // The swap is meant.
  private boolean markIfMisread(long phone, double lat, double lon, long epoch) {
    if (serves(lon, lat, epoch)) {
      session.accumulator.addMisread(phone, Rows.units(lon), Rows.units(lat), Rows.NO_VELOCITY);
      return true;
    } else if (lat == 0 || lon == 0) {
      session.accumulator.addMisread(phone, Rows.NO_POSITION, Rows.NO_FIX, 0);
      return true;
    }
    return false;
  }

  void mark(long phone, long timeMillis, double lat, double lon, double accuracy) {
    if (optedOut.test(phone)) {
      return;
    }
    if (phone == NO_PHONE) {
      noteInvalid(lat, lon);
      return;
    }
    PositionUse use = useOfAny(lat, lon, accuracy);
    ReportAccumulator rows = session.accumulator;
    if (use == PositionUse.NO_FIX) {
      rows.addMark(phone, timeMillis, Rows.NO_POSITION, Rows.NO_FIX, 0);
    } else if (use == PositionUse.WITHHELD) {
      int remainder = Rows.remainder(lat, lon);
      rows.addMark(phone, timeMillis, Rows.NO_POSITION, Rows.rough(lat, lon), remainder);
    } else if (serves(lat, lon, Epochs.NONE)) {
      int word = accuracy > minCell ? CoarseFix.word(accuracy) : Rows.NO_VELOCITY;
      rows.addMark(phone, timeMillis, Rows.units(lat), Rows.units(lon), word);
    }
  }

  private void addWithoutPosition(long tag, long phone, long timeMillis, int rough, int remainder) {
    long epoch = epochs.at(timeMillis);
    Verdict refusal =
        session.accumulator.add(
            tag,
            phone,
            timeMillis,
            Rows.NO_POSITION,
            rough,
            remainder,
            session.future(epoch),
            true);
    if (refusal != null) {
      refuse(tag, session.accumulator.epochOf(refusal, epoch, timeMillis), refusal);
    }
  }

  private void refuse(long tag, long epoch, Verdict verdict) {
    session.refusals.add(tag, epoch, verdict);
  }
}
