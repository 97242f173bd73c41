package throng.client;

import com.google.common.base.Preconditions;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import throng.client.wire.Parcel;
import throng.client.wire.Rows;
import throng.model.Epochs;
import throng.model.Grid;
import throng.model.Parameters;
import throng.model.Rules;
import throng.net.Settings;
import throng.net.loop.Loop;
import throng.net.node.ClientEndpoint;
import throng.net.rpc.Network;

/**
 * Sends phones' reports to a cluster, and hears one verdict for each. It finds the proxies,
 * batches, resends through another proxy when one fails, and makes callers wait when the cluster is
 * behind. Any thread may use it.
 *
 * <pre>{@code
 * try (Feed feed = Feed.connect(folder, (tag, epoch, verdict, sent, answered) -> ...)) {
 *   feed.send(1, new Report("+15550100", System.currentTimeMillis(), 45.0, 10.0, 1.2, 90));
 * }
 * }</pre>
 */
public final class Feed implements AutoCloseable {
  /** The {@link #phone} of a text that names none. A report with it is invalid. */
  public static final long NO_PHONE = Long.MIN_VALUE + 1;

  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(20);

  /** By default, a position may be off by this many sides of the minimum area. */
  private static final int MAX_ERROR_CELLS = 2;

  private final Parameters parameters;
  private final Epochs epochs;
  private final Loop loop;
  private final HashFunction phoneHash;
  private final VerdictListener listener;
  private final FeedSession session;
  private @Nullable ClientEndpoint endpoint;
  private volatile double maxError;
  private volatile @Nullable Throwable listenerFailure;

  /**
   * A feed on a loop and network that the caller runs. On that loop, use {@link #offer} and {@link
   * #finish}, which never block.
   *
   * @param id a random number, never used before
   */
  public Feed(
      long id,
      Settings settings,
      byte[] phoneKey,
      Loop loop,
      Network network,
      VerdictListener verdicts) {
    this(id, true, settings, phoneKey, loop, network, verdicts);
  }

  @SuppressWarnings("NullAway.Init") // The listener first runs once the session exists.
  private Feed(
      long id,
      boolean wholeSource,
      Settings settings,
      byte[] phoneKey,
      Loop loop,
      Network network,
      VerdictListener verdicts) {
    this.loop = loop;
    parameters = settings.parameters();
    epochs = parameters.epochs();
    maxError = (double) MAX_ERROR_CELLS * parameters.minCell();
    ByteBuffer key = ByteBuffer.wrap(phoneKey);
    phoneHash = Hashing.sipHash24(key.getLong(), key.getLong());
    listener =
        (tag, epoch, verdict, sentMillis, answeredMillis) -> {
          if (verdict == Verdict.LATE) {
            noteLate();
          } else if (verdict == Verdict.INVALID) {
            noteInvalid();
          }
          try {
            verdicts.onVerdict(tag, epoch, verdict, sentMillis, answeredMillis);
          } catch (Throwable e) {
            // Whatever it is, it must not break off the accounts of a parcel's verdicts.
            listenerFailure = listenerFailure == null ? e : listenerFailure;
          }
        };
    session = new FeedSession(id, wholeSource, settings, loop, network, listener);
  }

  /**
   * One of many short-lived feeds with the same {@linkplain Parcel#source source}, under the wall
   * clock. Its end does not close the source. Otherwise it is as the constructor's.
   */
  public static Feed partOfSource(
      long id,
      Settings settings,
      byte[] phoneKey,
      Loop loop,
      Network network,
      VerdictListener verdicts) {
    return new Feed(id, false, settings, phoneKey, loop, network, verdicts);
  }

  /**
   * Connects with the settings and credentials in a feed's folder.
   *
   * @throws IOException if the folder can't be read, or the proxies don't answer within 20 s
   */
  public static Feed connect(Path folder, VerdictListener listener) throws IOException {
    ClientEndpoint endpoint = FeedFolder.open(folder);
    try {
      Feed feed =
          new Feed(
              new SecureRandom().nextLong(),
              endpoint.settings(),
              endpoint.credentials().phoneKey(),
              endpoint.loop(),
              endpoint.network(),
              listener);
      feed.awaitProxies();
      feed.endpoint = endpoint;
      return feed;
    } catch (IOException | RuntimeException e) {
      endpoint.close();
      throw e;
    }
  }

  /** Completes, on the feed's loop, once the proxies answer. {@link #connect} waits for it. */
  public CompletableFuture<Void> connected() {
    return session.connected().copy();
  }

  /** What the cluster was created with. */
  public Parameters parameters() {
    return parameters;
  }

  /** The service area, k and carry that are in force. */
  public Rules rules() {
    return session.proxies.rules();
  }

  /** The cluster's current epoch; {@link Epochs#NONE} if it has no time yet. */
  public long clockEpoch() {
    return session.clockEpoch();
  }

  /** Whether a position is in the service area. */
  public boolean serves(double lat, double lon) {
    return serves(lat, lon, Epochs.NONE);
  }

  /** Whether it will be in an epoch, by which the area may have been widened. */
  public boolean serves(double lat, double lon, long epoch) {
    return PositionUse.holds(session.proxies.boundsAt(epoch), lat, lon);
  }

  /** Sets the worst accuracy to take, in metres. It starts as twice the minimum area's side. */
  public void setMaxError(double metres) {
    Preconditions.checkArgument(metres > 0, "the maximum error must be more than 0 metres");
    maxError = metres;
  }

  /** Whether a report of this accuracy, in metres, is taken. One of unknown accuracy, NaN, is. */
  public boolean accurateEnough(double accuracy) {
    return Double.isNaN(accuracy) || (accuracy >= 0 && accuracy <= maxError);
  }

  /** What becomes of the position of a report of an epoch. */
  public PositionUse useOf(double lat, double lon, double accuracy, long epoch) {
    return PositionUse.of(session.proxies.boundsAt(epoch), maxError, lat, lon, accuracy);
  }

  /**
   * The keyed hash by which the proxies know a phone; {@link #NO_PHONE} if {@link
   * PhoneNames#problem} finds one.
   */
  public long phone(String name) {
    return PhoneNames.problem(name).isPresent()
        ? NO_PHONE
        : phoneHash
            .hashString(PhoneNames.canonical(name, parameters.country()), StandardCharsets.UTF_8)
            .asLong();
  }

  /**
   * Sends a report, first waiting while too many are under way.
   *
   * @param tag any number, by which the listener knows the report
   * @throws CancellationException if the thread is interrupted while it waits
   */
  public void send(long tag, Report report) {
    awaitRoom();
    offer(tag, report);
  }

  /**
   * As {@link #send(long, Report)}, with no allocation.
   *
   * @param phone from {@link #phone}
   */
  public void sendAt(
      long tag,
      long phone,
      long timeMillis,
      double lat,
      double lon,
      double speed,
      double heading,
      double accuracy) {
    awaitRoom();
    add(tag, phone, timeMillis, lat, lon, speed, heading, accuracy);
  }

  /**
   * As {@link #sendAt}, for a report from the middle of an epoch.
   *
   * @param phone from {@link #phone}
   */
  public void send(
      long tag, long phone, long epoch, double lat, double lon, double speed, double heading) {
    send(tag, phone, epoch, lat, lon, speed, heading, Double.NaN);
  }

  /** As the form above, with the position's accuracy in metres. */
  public void send(
      long tag,
      long phone,
      long epoch,
      double lat,
      double lon,
      double speed,
      double heading,
      double accuracy) {
    long middle = Epochs.isTime(epoch) ? epochs.referenceMillis(epoch) : Long.MAX_VALUE;
    sendAt(tag, phone, middle, lat, lon, speed, heading, accuracy);
  }

  /**
   * As {@link #sendAt}, for a phone that has no usable fix but is known to be in the service area,
   * in whose total it counts. Its verdict is {@code inaccurate}.
   */
  public void sendWithoutPosition(long tag, long phone, long timeMillis) {
    awaitRoom();
    checkListener();
    long epoch = epochs.at(timeMillis);
    if (phone == NO_PHONE || !Epochs.isTime(epoch)) {
      refuse(tag, epoch, Verdict.INVALID);
    } else {
      addWithoutPosition(tag, phone, epoch, timeMillis);
    }
  }

  /**
   * Tells coverage of a report that the caller could not read, and so can't send. If such reports
   * become more, the phones that fall silent are missing rather than switched off.
   */
  public void noteInvalid() {
    session.lateness.noteUnnamed();
  }

  /** Whether {@link #send} would not wait. */
  public boolean hasRoom() {
    return session.accumulator.hasRoom();
  }

  /** Sends a report without waiting. The caller obeys back-pressure by asking {@link #hasRoom}. */
  public void offer(long tag, Report report) {
    add(
        tag,
        phone(report.phone()),
        report.timeMillis(),
        report.lat(),
        report.lon(),
        report.speed(),
        report.heading(),
        report.accuracy());
  }

  /**
   * Under the feed clock, lets time move to an epoch: any earlier report is late. It may send that
   * epoch and the next. Until it first advances or sends, it holds time still. Under the wall
   * clock, this only sends what is buffered.
   */
  public void advanceTo(long epoch) {
    session.accumulator.advanceTo(Math.min(epoch, Epochs.MAX));
  }

  /** Ends the feed. The future completes, on its loop, when every report has its verdict. */
  public CompletableFuture<Void> finish() {
    session.accumulator.end(rules().k());
    return session.finished();
  }

  /**
   * Ends a feed that was not meant to stop; {@link #finish} or {@link #close} must follow. Its
   * phones are then missing rather than switched off. Under the feed clock its last epoch stays
   * open, and the verdict of that epoch's reports is {@code unknown}.
   */
  public void abandon() {
    session.accumulator.abandon();
  }

  /**
   * Waits for every verdict, then disconnects. Under the feed clock it closes the last epoch. A
   * feed whose listener has thrown is {@linkplain #abandon abandoned}.
   */
  @Override
  public void close() {
    try {
      if (listenerFailure != null) {
        abandon();
      }
      finish().join();
    } finally {
      if (endpoint != null) {
        endpoint.close();
      }
    }
    checkListener();
  }

  private void awaitProxies() throws IOException {
    try {
      Uninterruptibles.getUninterruptibly(session.connected(), CONNECT_TIMEOUT);
    } catch (ExecutionException | TimeoutException e) {
      throw new IOException("the proxies don't answer (" + session.proxies.lastFailure() + ")", e);
    }
  }

  private void awaitRoom() {
    try {
      session.accumulator.awaitRoom();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CancellationException("interrupted while waiting to send");
    }
  }

  private void add(
      long tag,
      long phone,
      long timeMillis,
      double lat,
      double lon,
      double speed,
      double heading,
      double accuracy) {
    checkListener();
    long epoch = epochs.at(timeMillis);
    if (phone == NO_PHONE
        || !(Math.abs(lat) <= 90 && Math.abs(lon) <= 180)
        || !Epochs.isTime(epoch)) {
      refuse(tag, epoch, Verdict.INVALID);
      return;
    }
    PositionUse use = useOf(lat, lon, accuracy, epoch);
    if (use == PositionUse.NONE) {
      refuse(tag, epoch, Verdict.INACCURATE);
      return;
    }
    if (use == PositionUse.WITHHELD) {
      addWithoutPosition(tag, phone, epoch, timeMillis);
      return;
    }
    boolean moving = Report.knownMotion(speed, heading);
    Verdict refusal =
        session.future(epoch)
            ? Verdict.FUTURE
            : session.accumulator.add(
                tag,
                phone,
                epoch,
                timeMillis,
                units(lat),
                units(lon),
                moving ? (int) (speed * 100 + 0.5) : 0,
                moving
                    ? Math.floorMod(Math.round(heading * 100), 36_000)
                    : Report.headingOfStill(speed));
    if (refusal != null) {
      boolean inside = serves(lat, lon, epoch);
      if (inside) {
        session.noteRefusal(refusal, phone, timeMillis, units(lat), units(lon));
      }
      // A report that could not have counted at any time is no loss, and its verdict says so.
      refuse(
          tag,
          session.accumulator.epochOf(refusal, epoch, timeMillis),
          inside ? refusal : Verdict.OUTSIDE);
    }
  }

  private void addWithoutPosition(long tag, long phone, long epoch, long timeMillis) {
    Verdict refusal =
        session.future(epoch)
            ? Verdict.FUTURE
            : session.accumulator.add(tag, phone, epoch, timeMillis, Rows.NO_POSITION, 0, 0, 0);
    if (refusal != null) {
      session.noteRefusal(refusal, phone, timeMillis, Rows.NO_POSITION, 0);
      refuse(tag, session.accumulator.epochOf(refusal, epoch, timeMillis), Verdict.INACCURATE);
    }
  }

  private void refuse(long tag, long epoch, Verdict verdict) {
    long now = loop.wallMillis();
    synchronized (listener) {
      listener.onVerdict(tag, epoch, verdict, now, now);
    }
  }

  private void noteLate() {
    session.lateness.noteRefused();
  }

  /** Rounds down, so that a position stays in its cell, but not past a decimal's own error. */
  private static int units(double degrees) {
    return (int) Math.floor(degrees * Grid.UNITS_PER_DEGREE + 1e-5);
  }

  private void checkListener() {
    Throwable failure = listenerFailure;
    if (failure != null) {
      throw new IllegalStateException("the verdict listener failed: " + failure, failure);
    }
  }
}
