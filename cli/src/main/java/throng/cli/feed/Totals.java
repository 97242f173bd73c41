package throng.cli.feed;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Lists;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import throng.client.Report;
import throng.client.Verdict;
import throng.client.input.ReportLayout;
import throng.model.Json;
import throng.model.SourceRule;
import throng.model.SourceStatus;

/** How many rows got each verdict, and what of the input was not used. Any thread may use it. */
final class Totals {
  private static final List<Verdict> REFUSALS =
      Arrays.stream(Verdict.values()).filter(Verdict::refused).toList();

  private final AtomicLongArray counts = new AtomicLongArray(Verdict.values().length);
  private final AtomicLong impossibleSpeeds = new AtomicLong();
  private final AtomicLong impossibleHeadings = new AtomicLong();
  private volatile List<String> unused = List.of();
  private volatile @Nullable SourceStatus source;
  private volatile long skipped;

  /** Notes the records of a topic that were passed over, and so are no rows. */
  void skipped(long records) {
    skipped = records;
  }

  /** Notes how the run's last epoch left its source. */
  void source(SourceStatus status) {
    source = status;
  }

  void noteMotion(Report report) {
    if (Report.impossibleSpeed(report.speed())) {
      impossibleSpeeds.incrementAndGet();
    }
    if (Report.impossibleHeading(report.heading())) {
      impossibleHeadings.incrementAndGet();
    }
  }

  void unused(List<String> columns) {
    unused = columns;
  }

  @SuppressWarnings("EnumOrdinal")
  long add(Verdict verdict) {
    return counts.incrementAndGet(verdict.ordinal());
  }

  @SuppressWarnings("EnumOrdinal")
  long of(Verdict verdict) {
    return counts.get(verdict.ordinal());
  }

  long rows() {
    return sum(verdict -> true);
  }

  long sum(Verdict... verdicts) {
    return sum(List.of(verdicts)::contains);
  }

  private long sum(Predicate<Verdict> which) {
    return Arrays.stream(Verdict.values()).filter(which).mapToLong(this::of).sum();
  }

  ObjectNode json() {
    ObjectNode json =
        Json.MAPPER
            .createObjectNode()
            .put("rows", rows())
            .put("counted", of(Verdict.COUNTED))
            .put("duplicate", of(Verdict.DUPLICATE))
            .put("refused", sum(Verdict::refused))
            .put("unknown", of(Verdict.UNKNOWN));
    if (skipped > 0) {
      json.put("skipped", skipped);
    }
    ObjectNode reasons = json.putObject("reasons");
    REFUSALS.forEach(verdict -> reasons.put(verdict.reason(), of(verdict)));
    json.putObject("impossible")
        .put("speed", impossibleSpeeds.get())
        .put("heading", impossibleHeadings.get());
    unused.forEach(json.putArray("unused")::add);
    SourceStatus status = source;
    if (status != null) {
      json.putObject("source")
          .put("name", status.name())
          .put("complete", status.complete())
          .set("rules", Json.MAPPER.valueToTree(rules(status)));
    }
    return json;
  }

  String text() {
    String reasons =
        REFUSALS.stream()
            .filter(verdict -> of(verdict) > 0)
            .map(verdict -> verdict.reason() + " " + of(verdict))
            .collect(Collectors.joining(", "));
    return """
        rows       %s
        counted    %s
        duplicate  %s
        refused    %s%s
        unknown    %s%s"""
        .formatted(
            rows(),
            of(Verdict.COUNTED),
            of(Verdict.DUPLICATE),
            sum(Verdict::refused),
            reasons.isEmpty() ? "" : " (" + reasons + ")",
            of(Verdict.UNKNOWN),
            remarks());
  }

  private String remarks() {
    StringBuilder text = new StringBuilder();
    if (skipped > 0) {
      text.append("\nskipped    " + skipped + ", too old to count");
    }
    if (impossibleSpeeds.get() > 0) {
      text.append(
          "\nstill      %s with an impossible speed, over %s m/s"
              .formatted(impossibleSpeeds, Report.MAX_SPEED));
    }
    if (impossibleHeadings.get() > 0) {
      text.append("\nstill      " + impossibleHeadings + " with an impossible heading");
    }
    if (!unused.isEmpty()) {
      text.append(
          "\nunused     " + String.join(", ", Lists.transform(unused, ReportLayout::quoted)));
    }
    SourceStatus status = source;
    if (status != null) {
      String state =
          Boolean.TRUE.equals(status.complete())
              ? "complete"
              : "not complete (" + String.join(", ", rules(status)) + ")";
      text.append("\nsource     " + status.name() + ", " + state);
    }
    return text.toString();
  }

  private static List<String> rules(SourceStatus source) {
    return Lists.transform(source.brokenRules(), SourceRule::word);
  }
}
