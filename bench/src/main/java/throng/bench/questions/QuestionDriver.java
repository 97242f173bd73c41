package throng.bench.questions;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import javax.net.ssl.SSLContext;
import throng.bench.questions.QuestionMix.Question;
import throng.model.Json;

/**
 * Asks at a steady rate, whether or not earlier questions have been answered, and times each from
 * when it should have been asked. So a stall shows in every question that it delays.
 */
public final class QuestionDriver implements AutoCloseable {
  /** Each holds a connection. More wait their turn, with their clocks running. */
  private static final int MAX_IN_FLIGHT = 256;

  private final List<Connections> gateways;
  private final Semaphore room = new Semaphore(MAX_IN_FLIGHT);

  /** Takes the gateways in turn. */
  public QuestionDriver(List<URI> urls, String key, SSLContext tls) {
    gateways = urls.stream().map(url -> new Connections(url, key, tls)).toList();
  }

  /** Opens the connections that a stall of a second would need at a rate. */
  public void connect(int perSecond) throws IOException, InterruptedException {
    for (Connections gateway : gateways) {
      gateway.open(Math.min(MAX_IN_FLIGHT, perSecond));
    }
  }

  /**
   * Asks the questions that are due from one wall-clock time to another, and leaves the last ones
   * under way. If it falls as long behind again, it records those that are left as failed.
   *
   * @param records each is told of every question
   */
  public void ask(
      QuestionMix mix, int perSecond, long fromMillis, long untilMillis, List<Answers> records)
      throws InterruptedException {
    long startNanos = System.nanoTime() + (fromMillis - System.currentTimeMillis()) * 1_000_000;
    long count = (untilMillis - fromMillis) * perSecond / 1000;
    long giveUpMillis = 2 * untilMillis - fromMillis;
    for (long i = 0; i < count; i++) {
      Question question = mix.next();
      long due = startNanos + (long) (i * 1e9 / perSecond);
      for (long wait = due - System.nanoTime(); wait > 0; wait = due - System.nanoTime()) {
        LockSupport.parkNanos(wait);
        if (Thread.interrupted()) {
          throw new InterruptedException();
        }
      }
      if (System.currentTimeMillis() > giveUpMillis) {
        records.forEach(into -> into.failed(question, due, System.nanoTime(), "never asked"));
      } else {
        room.acquire();
        records.forEach(into -> into.asked(due, System.nanoTime()));
        send(gateways.get((int) (i % gateways.size())), question, due, records);
      }
    }
  }

  /** Waits for the questions that are under way. */
  public void drain() throws InterruptedException {
    room.acquire(MAX_IN_FLIGHT);
    room.release(MAX_IN_FLIGHT);
  }

  @Override
  public void close() {
    gateways.forEach(Connections::close);
  }

  private void send(Connections gateway, Question question, long due, List<Answers> records) {
    gateway
        .count(Json.write(question.body()))
        .whenComplete(
            (reply, failure) -> {
              long done = System.nanoTime();
              try {
                if (failure != null) {
                  String cause = Throwables.getRootCause(failure).getClass().getSimpleName();
                  records.forEach(into -> into.failed(question, due, done, cause));
                } else if (reply.status() != HttpURLConnection.HTTP_OK) {
                  records.forEach(
                      into -> into.failed(question, due, done, "HTTP " + reply.status()));
                } else {
                  records.forEach(into -> into.answered(question, due, done, reply.body()));
                }
              } finally {
                room.release();
              }
            });
  }
}
