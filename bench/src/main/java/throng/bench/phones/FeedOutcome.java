package throng.bench.phones;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;
import throng.bench.Figures;
import throng.client.Verdict;
import throng.model.Json;

/**
 * What became of some reports. Times are milliseconds from when a report was <em>due</em>, not from
 * when the mover got round to it, so a slow mover makes the figures worse and never better.
 */
@SuppressWarnings("EnumOrdinal") // An array is what millions of verdicts a second can afford.
public final class FeedOutcome {
  /** A report sent this long after it was due shows a mover that could not keep up. */
  private static final long LAG_MILLIS = 100;

  private final long[] verdicts = new long[Verdict.values().length];

  /** For counted reports: when they were due, from the start of their epoch. */
  final Histogram due = Figures.histogram();

  /** For counted reports: until the acknowledgement. */
  final Histogram acknowledged = Figures.histogram();

  /** For all reports: until the feed took them. */
  final Histogram lag = Figures.histogram();

  public long count(Verdict verdict) {
    return verdicts[verdict.ordinal()];
  }

  public long offered() {
    return Arrays.stream(verdicts).sum();
  }

  public Histogram acknowledged() {
    return acknowledged;
  }

  /** The reports that their mover sent more than {@value #LAG_MILLIS} ms after they were due. */
  public long sentLate() {
    return lag.getTotalCount() - lag.getCountBetweenValues(0, LAG_MILLIS);
  }

  public Histogram lag() {
    return lag;
  }

  /** The counted reports' times to become countable, if their epoch did so long after its start. */
  public Histogram countable(long sinceEpochStart) {
    Histogram waits = Figures.histogram();
    for (var bucket : due.recordedValues()) {
      long dueAt = due.lowestEquivalentValue(bucket.getValueIteratedTo());
      waits.recordValueWithCount(
          Math.max(0, sinceEpochStart - dueAt), bucket.getCountAtValueIteratedTo());
    }
    return waits;
  }

  public void add(FeedOutcome other) {
    Arrays.setAll(verdicts, i -> verdicts[i] + other.verdicts[i]);
    due.add(other.due);
    acknowledged.add(other.acknowledged);
    lag.add(other.lag);
  }

  /** The totals by verdict, with refusals by reason. */
  public ObjectNode totals() {
    ObjectNode totals = Json.MAPPER.createObjectNode().put("offered", offered());
    ObjectNode reasons = Json.MAPPER.createObjectNode();
    for (Verdict verdict : Verdict.values()) {
      totals.put(verdict.kind(), totals.path(verdict.kind()).asLong() + count(verdict));
      if (verdict.refused() && count(verdict) > 0) {
        reasons.put(verdict.reason(), count(verdict));
      }
    }
    return totals.set("reasons", reasons);
  }

  void record(Verdict verdict) {
    verdicts[verdict.ordinal()]++;
  }

  ObjectNode toJson() {
    return Json.MAPPER
        .createObjectNode()
        .putPOJO("verdicts", verdicts)
        .put("due", encode(due))
        .put("acknowledged", encode(acknowledged))
        .put("lag", encode(lag));
  }

  static FeedOutcome fromJson(JsonNode json) throws JsonProcessingException, DataFormatException {
    FeedOutcome outcome = new FeedOutcome();
    long[] counts = Json.MAPPER.treeToValue(json.get("verdicts"), long[].class);
    Arrays.setAll(outcome.verdicts, i -> counts[i]);
    outcome.due.add(Histogram.fromString(json.get("due").asText()));
    outcome.acknowledged.add(Histogram.fromString(json.get("acknowledged").asText()));
    outcome.lag.add(Histogram.fromString(json.get("lag").asText()));
    return outcome;
  }

  private static String encode(Histogram histogram) {
    ByteBuffer bytes = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
    int length = histogram.encodeIntoCompressedByteBuffer(bytes);
    return Base64.getEncoder().encodeToString(Arrays.copyOf(bytes.array(), length));
  }
}
