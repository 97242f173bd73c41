package throng.bench.questions;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import java.util.function.IntConsumer;
import throng.bench.phones.FeedOutcome;
import throng.bench.questions.AnswerLog.Entry;
import throng.checker.scan.AnswerCheck;
import throng.checker.scan.AnswerWindow;
import throng.checker.scan.StoredObjects;
import throng.client.Verdict;
import throng.cluster.partner.GatewayClient;
import throng.model.Epochs;
import throng.model.Json;
import throng.model.Parameters;

/** Holds a run's answers and verdicts against what storage has. It runs after the measurement. */
public final class AnswerAudit {
  private static final long ROUNDING_MILLIS = 2;

  /** So many answers are in memory at once. Those about one area share a scan. */
  private static final int BATCH = 60_000;

  private static final int MAX_DESCRIBED = 10;

  private static final Set<Verdict> PLACED = Set.of(Verdict.COUNTED, Verdict.SPARSE);
  private static final Set<Verdict> TAKEN =
      Set.of(Verdict.COUNTED, Verdict.SPARSE, Verdict.UNKNOWN, Verdict.INACCURATE, Verdict.OUTSIDE);

  private final StoredObjects history;
  private final Map<Long, Long> countableMillis;
  private final List<String> described = new ArrayList<>();
  private int wrong;
  private int scanned;
  private int repeated;
  private int weighed;

  /** {@code countableMillis} has, by epoch, when every gateway had answered from it. */
  public AnswerAudit(StoredObjects history, Map<Long, Long> countableMillis) {
    this.history = history;
    this.countableMillis = countableMillis;
  }

  /**
   * Compares answers with a plain scan of the stored objects, on all cores.
   *
   * @param progress is told how many have been compared so far
   */
  public void scan(AnswerLog answerLog, int mostOfAKind, IntConsumer progress) throws IOException {
    Iterator<List<Entry>> batches = Iterators.partition(answerLog.read(mostOfAKind), BATCH);
    while (batches.hasNext()) {
      List<Entry> batch = batches.next();
      batch.stream()
          .collect(groupingBy(entry -> entry.question().body().path("area")))
          .values()
          .stream()
          .sorted(Comparator.comparingInt(sameArea -> -sameArea.size()))
          .map(sameArea -> ForkJoinPool.commonPool().submit(() -> scan(sameArea)))
          .toList()
          .forEach(ForkJoinTask::join);
      scanned += batch.size();
      progress.accept(scanned);
    }
  }

  private void scan(List<Entry> sameArea) {
    AnswerCheck check = new AnswerCheck(history, List.of(), sameArea.get(0).question().body());
    for (Entry entry : sameArea) {
      JsonNode question = entry.question().body();
      JsonNode answer = parse(entry);
      List<String> differences = new ArrayList<>(check.differences(question, answer));
      misdating(entry, answer).ifPresent(differences::add);
      if (!differences.isEmpty()) {
        found(
            "%s from %s, for %s"
                .formatted(String.join("; ", differences), answer.path("from"), question));
      }
    }
  }

  /** The scan takes an answer's word for when "now" was, and so would pass one that is stale. */
  private Optional<String> misdating(Entry entry, JsonNode answer) {
    Epochs epochs = history.parameters().epochs();
    AnswerWindow window = AnswerWindow.of(answer, epochs);
    long millis = window.length() * epochs.lengthMillis();
    if (millis != entry.question().kind().millis(epochs)) {
      return Optional.of("the window is " + millis + " ms");
    }
    long nextCountable = countableMillis.getOrDefault(window.newest() + 1, Long.MAX_VALUE);
    return nextCountable < entry.dueMillis() - ROUNDING_MILLIS
        ? Optional.of("an epoch after " + epochs.start(window.newest()) + " was countable")
        : Optional.empty();
  }

  /** Asks again about some windows that were closed, and expects the same answers. */
  public void repeat(AnswerLog answerLog, int mostOfAKind, GatewayClient gateway)
      throws IOException {
    for (Entry entry : Lists.newArrayList(answerLog.read(mostOfAKind))) {
      ObjectNode then = parse(entry);
      if (then.path("closed").asBoolean()) {
        ObjectNode question = entry.question().body();
        question.put("from", then.path("from").asText()).put("to", then.path("to").asText());
        ObjectNode now = gateway.count(question).deepCopy();
        if (!now.without("as_of").equals(then.without("as_of"))) {
          found("%s was answered %s, and later %s".formatted(question, then, now));
        }
        repeated++;
      }
    }
  }

  /**
   * Expects each epoch's weights to hold a phone for every counted or sparse report, and no more
   * phones than there are, or than the reports taken within the carry could be from.
   *
   * @param first the first epoch that was fed; phones from before may be carried into it
   */
  public void weigh(long first, long end, FeedOutcome outcome, int phones) {
    Parameters parameters = history.parameters();
    Epochs epochs = parameters.epochs();
    for (long epoch = first; epoch < end; epoch++) {
      long oldest = epochs.at(epochs.referenceMillis(epoch) - parameters.carryMillis());
      long placed = outcome.count(epoch, epoch, PLACED);
      long least = placed < parameters.k() ? 0 : placed;
      long most =
          oldest < first ? Long.MAX_VALUE : Math.min(phones, outcome.count(oldest, epoch, TAKEN));
      long stored = history.weight(epoch);
      if (stored < least || stored > most) {
        found(
            "epoch %s stores %d people, but the verdicts allow %d to %d"
                .formatted(epochs.start(epoch), stored, least, most));
      }
      weighed++;
    }
  }

  /** What was wrong with the first few answers or epochs that were. */
  public synchronized List<String> wrong() {
    return List.copyOf(described);
  }

  public synchronized ObjectNode totals() {
    return Json.MAPPER
        .createObjectNode()
        .put("answers", scanned)
        .put("repeats", repeated)
        .put("epochs", weighed)
        .put("wrong", wrong);
  }

  private synchronized void found(String description) {
    if (wrong++ < MAX_DESCRIBED) {
      described.add(description);
    }
  }

  private static ObjectNode parse(Entry entry) {
    return Json.read(entry.answer().getBytes(UTF_8), ObjectNode.class);
  }
}
