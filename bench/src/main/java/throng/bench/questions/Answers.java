package throng.bench.questions;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.Consumer;
import org.HdrHistogram.Histogram;
import throng.bench.figures.Figures;
import throng.bench.questions.QuestionMix.Question;
import throng.model.Json;

/**
 * How the measured questions fared. A question that fails is timed like any other. Any thread may
 * record.
 */
public final class Answers {
  private static final long AFTER_FAULT_NANOS = 10_000_000_000L;

  private final Map<WindowKind, Histogram> micros = new EnumMap<>(WindowKind.class);
  private final Histogram lagMicros = Figures.histogram();
  private final Histogram freshMicros = Figures.histogram();
  private final Histogram afterFaultMicros = Figures.histogram();
  private final Consumer<AnswerLog.Entry> keeper;
  private final Multiset<String> failures = TreeMultiset.create();
  private boolean faulted;
  private long faultNanos;

  /** Keeps only the times. */
  public Answers() {
    this(entry -> {});
  }

  public Answers(AnswerLog answerLog) {
    this(answerLog::add);
  }

  private Answers(Consumer<AnswerLog.Entry> keeper) {
    this.keeper = keeper;
    for (WindowKind kind : WindowKind.values()) {
      micros.put(kind, Figures.histogram());
    }
  }

  /** Notes that the fault strikes now. */
  public synchronized void markFault() {
    faulted = true;
    faultNanos = System.nanoTime();
  }

  synchronized void asked(long dueNanos, long sentNanos) {
    lagMicros.recordValue((sentNanos - dueNanos) / 1000);
  }

  synchronized void answered(Question question, long dueNanos, long doneNanos, String answer) {
    time(question, dueNanos, doneNanos);
    long dueMillis = System.currentTimeMillis() - (System.nanoTime() - dueNanos) / 1_000_000;
    keeper.accept(new AnswerLog.Entry(question, dueMillis, afterFault(dueNanos), answer));
  }

  synchronized void failed(Question question, long dueNanos, long doneNanos, String cause) {
    time(question, dueNanos, doneNanos);
    failures.add(cause);
  }

  /** Times in milliseconds. */
  public synchronized ObjectNode latencies() {
    Histogram all = Figures.histogram();
    micros.values().forEach(all::add);
    ObjectNode json = Json.MAPPER.createObjectNode().set("all", Figures.spread(all));
    micros.forEach((kind, times) -> json.set(kind.toString(), Figures.spread(times)));
    json.set("never_asked", Figures.spread(freshMicros));
    return json.set("after_fault", Figures.spread(afterFaultMicros));
  }

  /** How late the questions were sent, in milliseconds. It is part of their times. */
  public synchronized ObjectNode lag() {
    return Figures.spread(lagMicros);
  }

  /** The questions without an answer, by cause. */
  public synchronized Multiset<String> failures() {
    return TreeMultiset.create(failures);
  }

  private void time(Question question, long dueNanos, long doneNanos) {
    long elapsed = (doneNanos - dueNanos) / 1000;
    requireNonNull(micros.get(question.kind())).recordValue(elapsed);
    if (question.fresh()) {
      freshMicros.recordValue(elapsed);
    }
    if (afterFault(dueNanos)) {
      afterFaultMicros.recordValue(elapsed);
    }
  }

  private boolean afterFault(long dueNanos) {
    return faulted && dueNanos - faultNanos >= 0 && dueNanos - faultNanos < AFTER_FAULT_NANOS;
  }
}
