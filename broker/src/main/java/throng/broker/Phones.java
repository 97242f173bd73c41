package throng.broker;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.function.IntPredicate;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import throng.kafka.format.Format;

/** Produces a report of each phone every 10 s. A phone's partition is its number modulo theirs. */
final class Phones implements Closeable {
  static final int PERIOD_MILLIS = 10_000;

  private final KafkaProducer<byte[], byte[]> producer;
  private final String topic;
  private final int count;
  private final Format.Kind format;
  private final Thread thread = new Thread(this::run, "phones");
  private volatile IntPredicate silent = phone -> false;

  Phones(Broker broker, String topic, int count, Format.Kind format) {
    this.topic = topic;
    this.count = count;
    producer = broker.producer();
    this.format = format;
    thread.setDaemon(true);
    thread.start();
  }

  /** Drops some phones' reports for a time. */
  void drop(IntPredicate phones, Duration time) throws InterruptedException {
    silent = phones;
    Thread.sleep(time.toMillis());
    silent = phone -> false;
  }

  /** Holds some phones' reports back for a time, and then produces them in order. */
  void stall(IntPredicate phones, Duration time) throws InterruptedException, IOException {
    Encoder own = new Encoder(format);
    long start = System.currentTimeMillis();
    silent = phones;
    Thread.sleep(time.toMillis());
    for (long millis = start; millis <= System.currentTimeMillis(); millis++) {
      produce(millis, phones, own);
    }
    silent = phone -> false;
  }

  private void run() {
    Encoder encoder = new Encoder(format);
    try {
      for (long millis = System.currentTimeMillis(); ; millis++) {
        if (millis > System.currentTimeMillis()) {
          Thread.sleep(10);
        }
        produce(millis, silent.negate(), encoder);
      }
    } catch (InterruptedException | org.apache.kafka.common.errors.InterruptException e) {
      // It has been closed.
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void produce(long millis, IntPredicate phones, Encoder with)
      throws IOException, InterruptedException {
    if (Thread.interrupted()) {
      throw new InterruptedException();
    }
    int partitions = producer.partitionsFor(topic).size();
    long phase = millis % PERIOD_MILLIS;
    int end = (int) ((phase + 1) * count / PERIOD_MILLIS);
    for (int phone = (int) (phase * count / PERIOD_MILLIS); phone < end; phone++) {
      if (phones.test(phone)) {
        producer.send(
            new ProducerRecord<>(topic, phone % partitions, null, with.encode(phone, millis)));
      }
    }
  }

  @Override
  public void close() {
    thread.interrupt();
    Uninterruptibles.joinUninterruptibly(thread);
    producer.close(Duration.ofSeconds(5));
  }
}
