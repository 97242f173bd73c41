package throng.kafka;

import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** Where a {@link GroupMember} puts what it reads. */
interface Sink {
  /** From {@link #send}, for a record that is no report. */
  long NO_TIME = Long.MIN_VALUE;

  /**
   * The time of the oldest report that could still count; empty while the cluster is out of reach.
   */
  OptionalLong oldestUsefulMillis();

  /** For how long after it is made a report is sure to be of use. */
  long usefulForMillis();

  long epochMillis();

  boolean hasRoom();

  /** As {@link throng.client.FeedParts#isTooFast}. */
  boolean isTooFast();

  /** As {@link throng.client.FeedParts#inflow}. */
  void inflow(double held, double all);

  /** Says which partitions are held from now on, and how many the topic has. */
  void hold(Set<Integer> partitions, int count);

  /** As {@link throng.client.FeedParts#describe}. */
  void describe(int partition, boolean behind, boolean scattered);

  /** Says that a held partition has had records. */
  void noteUsed(int partition);

  /** Says which partition the next calls are for. */
  void turnTo(int partition);

  /** Says which records come next, of which some may be passed over. */
  void expect(List<ConsumerRecord<byte[], byte[]>> records);

  /** Sends a record, whose row gets one verdict. Returns its report's time. */
  long send(long row, ConsumerRecord<byte[], byte[]> record);

  void skipped(long records);

  /** Says that the offsets from one to before another gave no record, though live ones follow. */
  void gap(int partition, long from, long to);

  /** Explains why the records from one offset to before another are {@link #skipped}. */
  void damaged(int partition, long from, long to);
}
