package throng.client;

import com.google.common.base.Preconditions;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import throng.client.FeedSession.Run;
import throng.client.ids.InvalidIdException;
import throng.client.wire.Origin;
import throng.client.wire.Rows;
import throng.model.Epochs;
import throng.model.Parameters;
import throng.model.Rules;
import throng.model.SourceStatus;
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

  private final Parameters parameters;
  private final Epochs epochs;
  private final Loop loop;
  private final FeedIds ids;
  private final GuardedListener listener;
  private final FeedSession session;
  private final ReportFilter filter;
  private @Nullable ClientEndpoint endpoint;

  /**
   * A feed on a loop and network that the caller runs. On that loop, use {@link #offer} and {@link
   * #finish}, which never block.
   *
   * @param run a random number, new for each run
   */
  public Feed(
      int run,
      FeedSource source,
      Settings settings,
      byte[] phoneKey,
      Loop loop,
      Network network,
      VerdictListener verdicts) {
    this(run, source, settings, FormerProxies.unsaved(), phoneKey, loop, network, verdicts);
  }

  /** As the form above, for a feed whose folder keeps the proxies that have left. */
  public Feed(
      int run,
      FeedSource source,
      Settings settings,
      FormerProxies former,
      byte[] phoneKey,
      Loop loop,
      Network network,
      VerdictListener verdicts) {
    this(
        Run.of(source.origin(settings.name()), run, source.index()),
        settings,
        former,
        phoneKey,
        loop,
        network,
        verdicts);
  }

  private Feed(
      Run run,
      Settings settings,
      FormerProxies former,
      byte[] phoneKey,
      Loop loop,
      Network network,
      VerdictListener verdicts) {
    this.loop = loop;
    parameters = settings.parameters();
    epochs = parameters.epochs();
    ids = new FeedIds(phoneKey, settings);
    OptOutFollower optOuts = new OptOutFollower(ids, !run.origin().request(), loop, network);
    listener = new GuardedListener(verdicts);
    session = new FeedSession(run, settings, former, optOuts, loop, network, listener);
    filter = new ReportFilter(parameters, listener, session);
    filter.optedOut = optOuts::excludes;
  }

  /**
   * A feed for one JSON request, inside the proxy that took it. It never shares its id with a feed
   * from the constructor.
   *
   * @param run its low 31 bits tell it from the source's other requests
   */
  public static Feed forRequest(
      int run,
      Origin origin,
      int part,
      Settings settings,
      byte[] phoneKey,
      Loop loop,
      Network network,
      VerdictListener verdicts) {
    return new Feed(
        Run.of(origin, run, part),
        settings,
        FormerProxies.unsaved(),
        phoneKey,
        loop,
        network,
        verdicts);
  }

  /** As the form below, for the source that is named after the feed's certificate. */
  public static Feed connect(Path folder, VerdictListener listener) throws IOException {
    return connect(folder, FeedSource.DEFAULT, listener);
  }

  /**
   * Connects with the settings and credentials in a feed's folder.
   *
   * @throws IOException if the folder can't be read, or the proxies don't answer within 20 s
   */
  public static Feed connect(Path folder, FeedSource source, VerdictListener listener)
      throws IOException {
    ClientEndpoint endpoint = FeedFolder.open(folder);
    try {
      Feed feed =
          new Feed(
              new SecureRandom().nextInt(),
              source,
              endpoint.settings(),
              FormerProxies.of(folder, endpoint.settings()),
              endpoint.credentials().phoneKey(),
              endpoint.loop(),
              endpoint.network(),
              listener);
      feed.session.awaitConnected();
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

  /** The version of the catalog that the proxies have told of. Ask on the feed's loop. */
  public long catalogVersion() {
    return session.proxies.catalogVersion();
  }

  /** The service area, k and carry that are in force. */
  public Rules rules() {
    return session.proxies.rules();
  }

  /** Whether this feed's source was complete in the newest epoch, and why not. */
  public SourceStatus source() {
    return session.proxies.source();
  }

  /** Has the feed's own thread tell a listener of each newer {@link #source}. It must not block. */
  public void onSource(Consumer<SourceStatus> listener) {
    session.proxies.onSource(status -> loop.execute(() -> listener.accept(status)));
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
    return filter.serves(lat, lon, epoch);
  }

  /** Sets the worst accuracy to take, in metres. It starts as 25,000. */
  public void setMaxError(double metres) {
    Preconditions.checkArgument(metres > 0, "the maximum error must be more than 0 metres");
    filter.maxError = metres;
  }

  /** States the accuracy, in metres, of each report that gives none, or 0. NaN states none. */
  public void setDefaultAccuracy(double metres) {
    Preconditions.checkArgument(
        metres > 0 || Double.isNaN(metres), "the accuracy must be more than 0 metres");
    filter.defaultAccuracy = metres;
  }

  /** Lets feeds that are too short-lived to find shared points alone find them together. */
  public Feed sharing(SharedPoints points) {
    filter.points = points;
    return this;
  }

  /**
   * Never sends the phones that a file names, beside those in the cluster's own list; their verdict
   * is {@code excluded}. The cluster must have stated its kind of id. The file is read again when
   * it changes, as {@link OptOutList} says. While it can't be, sending waits, and after 3 s throws
   * an {@link java.io.UncheckedIOException}.
   *
   * @param notes hears of each reading, and of how many names have matched, on any thread
   */
  public void optOut(Path file, Consumer<String> notes) throws IOException {
    // Only the proxies know the newest kind of id.
    session.awaitConnected();
    OptOutList list = new OptOutList(file, ids::hash, notes, System::currentTimeMillis);
    list.watchUntil(session.finished());
    session.proxies.optOuts.files.add(list);
    optOut(phone -> list.await().excludes(phone));
  }

  /** As the form above, for a caller that has the list read already. */
  public void optOut(ListedPhones listed) {
    ids.use(listed.kind);
    optOut(listed::excludes);
  }

  /** Never sends a {@link #phone} that passes a test, beside those that have opted out already. */
  public synchronized void optOut(LongPredicate phones) {
    // The cluster's list comes last, since a feed's own list counts the phones that it matches.
    filter.optedOut = phones.or(filter.optedOut);
  }

  public boolean hasOptedOut(long phone) {
    return filter.optedOut.test(phone);
  }

  /**
   * Whether the files and the cluster's list had a phone when they were last read. It is quicker
   * than {@link #hasOptedOut}, by which every report is still checked.
   */
  public boolean wasListed(long phone) {
    return session.proxies.optOuts.lists(phone);
  }

  /** What becomes of the position of a report of an epoch. */
  public PositionUse useOf(double lat, double lon, double accuracy, long epoch) {
    return filter.useOf(lat, lon, accuracy, epoch);
  }

  /** The keyed hash by which the proxies know a phone; {@link #NO_PHONE} if a text is no id. */
  public long phone(String id) {
    return ids.phoneOrNone(id);
  }

  /** As {@link #phone}, but throws an {@link InvalidIdException}, which says what is wrong. */
  public long parsePhone(String id) {
    return ids.hash().of(id);
  }

  /**
   * Sends a report, first waiting while too many are under way.
   *
   * @param tag any number, by which the listener knows the report
   * @throws CancellationException if the thread is interrupted while it waits
   */
  public void send(long tag, Report report) {
    session.awaitRoom();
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
    sendIfTimely(tag, phone, timeMillis, lat, lon, speed, heading, accuracy);
  }

  /**
   * As {@link #sendAt}, and gives {@link Verdict#LATE} or {@link Verdict#FUTURE} if the report is
   * refused as that at once. The listener hears of it all the same.
   */
  public @Nullable Verdict sendIfTimely(
      long tag,
      long phone,
      long timeMillis,
      double lat,
      double lon,
      double speed,
      double heading,
      double accuracy) {
    session.awaitRoom();
    return filter.add(tag, phone, timeMillis, lat, lon, speed, heading, accuracy);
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
    sendWithoutPosition(tag, phone, timeMillis, Rows.NOT_EVEN_ROUGHLY, 0);
  }

  /**
   * As the form above, with a poor fix's {@link Rows#rough} position and its {@link
   * Rows#remainder}.
   */
  public void sendWithoutPosition(long tag, long phone, long timeMillis, int rough, int remainder) {
    session.awaitRoom();
    filter.addRough(tag, phone, timeMillis, rough, remainder);
  }

  /**
   * Says that a phone is on, though no report of it can be sent. For a carry it is then missing
   * where it was, unless a report of it stands. It has no verdict, and never waits.
   *
   * @param timeMillis from when, if that is in the open epoch or the next; otherwise from now
   * @param lat with {@code lon}, NaN if it is not known
   */
  public void mark(long phone, long timeMillis, double lat, double lon, double accuracy) {
    filter.mark(phone, timeMillis, lat, lon, accuracy);
  }

  /** Declares a report that the caller received but could not read, and so can't send. */
  public void noteInvalid() {
    filter.noteInvalid();
  }

  /** As the form above, for a report whose position is known. One outside the area is no loss. */
  public void noteInvalid(double lat, double lon) {
    filter.noteInvalid(lat, lon);
  }

  /**
   * As the forms above, with all that could be read of it. Its phone is then {@linkplain #mark
   * missing} for a carry, unless another report of it stands.
   */
  public void noteInvalid(Remains row) {
    filter.noteInvalid(row);
  }

  /** Declares reports that the caller passed over, such as a backlog that is too old to count. */
  public void noteSkipped(long reports) {
    filter.noteSkipped(reports);
  }

  public FeedParts parts() {
    return new FeedParts(session);
  }

  /** Whether {@link #send} would not wait. */
  public boolean hasRoom() {
    return session.hasRoom();
  }

  /** Sends a report without waiting. The caller obeys back-pressure by asking {@link #hasRoom}. */
  public void offer(long tag, Report report) {
    offer(tag, phone(report.phone()), report);
  }

  /** As the form above, for a caller that already has the report's {@link #phone}. */
  public void offer(long tag, long phone, Report report) {
    filter.add(
        tag,
        phone,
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
   * Ends a feed that was not meant to stop; {@link #finish} or {@link #close} must follow. Under
   * the feed clock its recording has then not ended: the last epoch stays open, and the verdict of
   * that epoch's reports is {@code unknown}. Under the wall clock it is the same as closing.
   */
  public void abandon() {
    session.accumulator.abandon();
  }

  /**
   * Waits for every verdict, then disconnects. Under the wall clock, the source is expected back,
   * and is not complete until it is. Under the feed clock this closes the last epoch. A feed whose
   * listener has thrown is {@linkplain #abandon abandoned}.
   */
  @Override
  public void close() {
    try {
      if (listener.failed()) {
        abandon();
      }
      finish().join();
      session.proxies.optOuts.files.forEach(OptOutList::tellMatches);
    } finally {
      if (endpoint != null) {
        endpoint.close();
      }
    }
    listener.check();
  }
}
