package throng.gateway.watch;

import static java.util.concurrent.CompletableFuture.completedFuture;

import throng.gateway.RequestPipeline;
import throng.gateway.question.Footprint;
import throng.gateway.question.Limits;
import throng.gateway.question.Problem;
import throng.model.Epochs;
import throng.net.MemoryBudget.Reservation;
import throng.net.http.BodySink;
import throng.net.loop.Loop;

/**
 * One open stream. It asks for an event only once the client has taken the last, so a slow client
 * falls behind, and nothing queues for it.
 */
final class Watcher {
  /** How often the key and the data's age are checked while no epoch comes. */
  private static final long CHECK_MILLIS = 1000;

  private static final long KEEP_ALIVE_MILLIS = 15_000;

  /** For how long storage may fail before the client is told, and so can try another gateway. */
  static final long FAULT_PATIENCE_MILLIS = 5000;

  /** For how long a key's limit may keep a watch behind before the client is told. */
  static final long LIMIT_PATIENCE_MILLIS = 60_000;

  private final Loop loop;
  private final EventSource source;
  private final UnsentEvents unsent;
  private final Subscription asked;
  private final String keyHash;
  private final BodySink sink;
  private final Reservation statesHeld;
  private long epoch;
  private ClientStates states = ClientStates.NEW;
  private boolean busy;
  private boolean retrying;
  private long newestSeen = Epochs.NONE;
  private long dueMillis;
  private long sentMillis;
  private long answeredMillis;
  private long caughtUpMillis;

  Watcher(
      Loop loop,
      EventSource source,
      UnsentEvents unsent,
      Subscription asked,
      String keyHash,
      BodySink sink) {
    this.loop = loop;
    this.source = source;
    this.unsent = unsent;
    this.asked = asked;
    this.keyHash = keyHash;
    this.sink = sink;
    statesHeld = asked.request().memory().another();
    loop.when(sink.closed(), closed -> statesHeld.release(), never -> {});
    caughtUpMillis = loop.elapsedMillis();
  }

  /** Sends an event, and goes on from it. */
  void send(WatchEvent event) {
    // Equal watches share their states, so a key may have thousands of the usual size.
    if (event.states().items() > Limits.MAX_BATCH_ITEMS
        && !sink.closed().isDone()
        && !statesHeld.resize(event.states().heapBytes())) {
      write(WatchEvent.error(Footprint.tooMuch()), sink::end);
      return;
    }
    epoch = event.epoch();
    states = event.states();
    write(event.text(), this::advance);
  }

  /** Takes the newest epoch that the gateway knows. */
  void poll(long newest) {
    if (!busy && (loop.elapsedMillis() >= dueMillis || (newest != newestSeen && !retrying))) {
      newestSeen = newest;
      advance();
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void advance() {
    busy = true;
    completedFuture(asked)
        .thenCompose(same -> source.after(asked, epoch, states))
        .whenComplete(
            (event, failure) -> {
              if (failure != null) {
                fail(RequestPipeline.problem(failure));
              } else {
                event.ifPresentOrElse(this::send, this::rest);
              }
            });
  }

  private void rest() {
    answeredMillis = loop.elapsedMillis();
    caughtUpMillis = answeredMillis;
    if (answeredMillis - sentMillis >= KEEP_ALIVE_MILLIS) {
      write(WatchEvent.KEEP_ALIVE, this::advance);
    } else {
      pause(/* failed= */ false);
    }
  }

  /** A problem that names a field, as stale data does, is the client's to hear at once. */
  private void fail(Problem problem) {
    long now = loop.elapsedMillis();
    boolean patient =
        problem.kind() == Problem.Kind.OVER_LIMIT
            ? now - caughtUpMillis < LIMIT_PATIENCE_MILLIS
            : now - answeredMillis < FAULT_PATIENCE_MILLIS;
    if (!patient || problem.retryAfterSeconds() == 0 || problem.field() != null) {
      write(WatchEvent.error(problem), sink::end);
    } else if (now - sentMillis >= KEEP_ALIVE_MILLIS) {
      write(WatchEvent.KEEP_ALIVE, this::advance);
    } else {
      pause(/* failed= */ true);
    }
  }

  private void pause(boolean failed) {
    busy = false;
    retrying = failed;
    dueMillis = loop.elapsedMillis() + CHECK_MILLIS;
  }

  private void write(byte[] text, Runnable then) {
    busy = true;
    loop.when(
        unsent.write(keyHash, sink, text),
        taken -> {
          sentMillis = loop.elapsedMillis();
          answeredMillis = sentMillis;
          then.run();
        },
        gone -> sink.abort());
  }
}
