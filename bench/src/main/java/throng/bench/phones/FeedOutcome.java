package throng.bench.phones;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;
import throng.bench.figures.Figures;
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

  /** The reports whose verdicts name one epoch. */
  private static final class Named {
    final long[] verdicts = new long[Verdict.values().length];

    /** For those counted: when they were due, from the start of the epoch in which they were. */
    final Histogram due = Figures.histogram();

    void add(long[] counts, Histogram dues) {
      Arrays.setAll(verdicts, i -> verdicts[i] + counts[i]);
      due.add(dues);
    }
  }

  /** By the epoch that their verdicts name. */
  private final NavigableMap<Long, Named> named = new TreeMap<>();

  /** For counted reports: until the acknowledgement. */
  final Histogram acknowledged = Figures.histogram();

  /** For all reports: until the feed took them. */
  final Histogram lag = Figures.histogram();

  /** Verdicts come in long runs that name one epoch. */
  private Map.@Nullable Entry<Long, Named> lastNamed;

  public long count(Verdict verdict) {
    return named.values().stream().mapToLong(each -> each.verdicts[verdict.ordinal()]).sum();
  }

  /** The reports with any of some verdicts that name the epochs from one to another, inclusive. */
  public long count(long firstEpoch, long lastEpoch, Set<Verdict> verdicts) {
    return named.subMap(firstEpoch, true, lastEpoch, true).values().stream()
        .flatMapToLong(each -> verdicts.stream().mapToLong(kind -> each.verdicts[kind.ordinal()]))
        .sum();
  }

  public long offered() {
    return Arrays.stream(Verdict.values()).mapToLong(this::count).sum();
  }

  /**
   * The share of reports that were counted, or gave way to a newer one of their phone. The sparse
   * and the inaccurate are left aside, since no cluster could count them.
   */
  public double servedShare() {
    double wanted = offered() - count(Verdict.SPARSE) - count(Verdict.INACCURATE);
    return (count(Verdict.COUNTED) + count(Verdict.DUPLICATE)) / wanted;
  }

  public Histogram acknowledged() {
    return acknowledged;
  }

  /** The reports that their mover sent more than {@value #LAG_MILLIS} ms after they were due. */
  public long sentLate() {
    return lag.getTotalCount() - lag.getCountBetweenValues(0, LAG_MILLIS);
  }

  /** One line for a person. Its times mean something only if the reports were sent {@code live}. */
  public String summary(boolean live) {
    String served =
        "%,d of %,d served, %,d shed"
            .formatted(
                count(Verdict.COUNTED) + count(Verdict.DUPLICATE),
                offered(),
                count(Verdict.OVERLOADED));
    return live
        ? "%s, %,d sent late; half acknowledged after %.1f s, 99%% after %.1f s, all after %.1f s"
            .formatted(
                served,
                sentLate(),
                acknowledged.getValueAtPercentile(50) / 1e3,
                acknowledged.getValueAtPercentile(99) / 1e3,
                acknowledged.getMaxValue() / 1e3)
        : served;
  }

  public Histogram lag() {
    return lag;
  }

  /**
   * The counted reports' times to become countable, if all were due in one epoch.
   *
   * @param startMillis the start of that epoch
   * @param countableMillis when epochs became countable; reports in others are left out
   */
  public Histogram countable(long startMillis, Map<Long, Long> countableMillis) {
    Histogram waits = Figures.histogram();
    named.forEach(
        (epoch, reports) -> {
          Long at = countableMillis.get(epoch);
          if (at == null) {
            return;
          }
          for (var bucket : reports.due.recordedValues()) {
            long due = startMillis + reports.due.lowestEquivalentValue(bucket.getValueIteratedTo());
            waits.recordValueWithCount(Math.max(0, at - due), bucket.getCountAtValueIteratedTo());
          }
        });
    return waits;
  }

  public void add(FeedOutcome other) {
    other.named.forEach((epoch, reports) -> named(epoch).add(reports.verdicts, reports.due));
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

  /** Notes a verdict that names an epoch, for a report that was due so far into its own. */
  void record(Verdict verdict, long epoch, long dueMillis) {
    if (lastNamed == null || lastNamed.getKey() != epoch) {
      lastNamed = Map.entry(epoch, named(epoch));
    }
    lastNamed.getValue().verdicts[verdict.ordinal()]++;
    if (verdict == Verdict.COUNTED) {
      lastNamed.getValue().due.recordValue(dueMillis);
    }
  }

  private Named named(long epoch) {
    return named.computeIfAbsent(epoch, unused -> new Named());
  }

  ObjectNode toJson() {
    ObjectNode json = Json.MAPPER.createObjectNode();
    ArrayNode epochs = json.putArray("named");
    named.forEach(
        (epoch, reports) ->
            epochs
                .addObject()
                .put("epoch", epoch)
                .put("due", encode(reports.due))
                .putPOJO("verdicts", reports.verdicts));
    return json.put("acknowledged", encode(acknowledged)).put("lag", encode(lag));
  }

  static FeedOutcome fromJson(JsonNode json) throws JsonProcessingException, DataFormatException {
    FeedOutcome outcome = new FeedOutcome();
    for (JsonNode reports : json.get("named")) {
      outcome
          .named(reports.get("epoch").asLong())
          .add(
              Json.MAPPER.treeToValue(reports.get("verdicts"), long[].class),
              Histogram.fromString(reports.get("due").asText()));
    }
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
