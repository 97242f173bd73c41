package throng.gateway.flows;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2IntArrayMap;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import java.time.Instant;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import throng.gateway.answer.Decimals;
import throng.gateway.answer.FlowAnswer;
import throng.gateway.flows.FlowPlan.Pair;
import throng.gateway.question.Cost;
import throng.gateway.question.FlowQuestion;
import throng.gateway.question.Limits;
import throng.gateway.question.Unit;
import throng.gateway.read.FlowReader;
import throng.gateway.read.FlowSlot.Carrier;
import throng.gateway.scale.Factor;
import throng.index.flows.Correction;
import throng.index.flows.FlowSum;
import throng.index.geometry.ReferenceFrames;
import throng.model.Epochs;
import throng.model.flows.FlowBlock;
import throng.model.flows.FlowPairs;
import throng.model.flows.FlowRow;
import throng.model.flows.FlowRules;
import throng.model.flows.LegKind;
import throng.model.flows.ZoneTree;

/** Adds up a plan's blocks by pair and step, and makes the answer. One thread at a time. */
final class FlowMatrix {
  private static final double SLOTS_PER_HOUR = 3_600_000.0 / Epochs.SLOT_MILLIS;

  private static final End ELSEWHERE = new End(false, ZoneTree.ELSEWHERE_ID);

  private record Numbering(Layout layout, int step) {}

  private record Key(int step, Pair pair) {}

  /** A row's stored numbers, and how many periods had one under each of the rules. */
  private record Cell(FlowSum sum, Object2IntMap<FlowRules> stored) {
    Cell(Key key) {
      this(new FlowSum(key.pair.kind()), new Object2IntArrayMap<>());
    }
  }

  private static final Comparator<Map.Entry<Key, Cell>> ORDER =
      Comparator.comparingInt((Map.Entry<Key, Cell> row) -> row.getKey().step)
          .thenComparingLong(row -> -row.getValue().sum.count())
          .thenComparing(row -> row.getKey().pair.origin().id())
          .thenComparing(row -> row.getKey().pair.destination().id())
          .thenComparing(row -> row.getKey().pair.kind());

  private final FlowPlan plan;
  private final FlowWindow window;
  private final List<Evidence> evidence;
  private final ReferenceFrames frames;
  private final Corrections corrections;
  private final Map<Key, Cell> cells = new HashMap<>();
  private final Map<FlowRules, BitSet> periodsByRules = new HashMap<>();
  private final BitSet partial = new BitSet();

  /** The periods that were released under estimator 4 or later. The others' answers are closed. */
  private final BitSet fourth = new BitSet();

  private final Map<End, EndHistory> histories = new HashMap<>();

  /** The cells of one numbering, by their stored pairs. Finding one by its ids is far dearer. */
  private final Long2ObjectMap<Cell> byNumbers = new Long2ObjectOpenHashMap<>();

  private @Nullable Numbering numbered;
  private @Nullable BitSet faultyWays;
  private long rowsRead;

  FlowMatrix(FlowPlan plan, List<Evidence> evidence, ReferenceFrames frames) {
    this.plan = plan;
    this.evidence = evidence;
    this.frames = frames;
    window = plan.window();
    corrections = new Corrections(plan, evidence, frames);
    for (int at = 0; at < evidence.size(); at++) {
      fourth.set(at, evidence.get(at).carrier().filter(by -> by.estimator() >= 4).isPresent());
    }
    for (int step = 0; step < window.steps(); step++) {
      for (Pair pair : plan.listed()) {
        cells.computeIfAbsent(new Key(step, pair), Cell::new);
      }
    }
  }

  /** The blocks that a closed period needs. */
  List<FlowReader.Part> parts(int period) {
    Evidence known = evidence.get(period);
    return Stream.concat(
            known.carrier().stream().flatMap(own -> parts(own, plan.parts(layout(period)))),
            known.hours().stream().flatMap(hour -> parts(hour, plan.partsOfVisits(layout(period)))))
        .distinct()
        .toList();
  }

  private static Stream<FlowReader.Part> parts(Carrier carrier, List<Integer> parts) {
    return parts.stream().map(part -> new FlowReader.Part(carrier, part));
  }

  /** Takes all of a period's blocks. One that was too large has a higher k, which bounds all. */
  void add(int period, List<FlowBlock> all) {
    List<FlowBlock> blocks =
        all.stream().filter(block -> block.period().daily() == window.isDaily()).toList();
    for (FlowBlock block : all) {
      rowsRead += block.rows().size();
      corrections.add(window.stepOf(period), layout(period), block);
    }
    blocks.stream()
        .map(FlowBlock::rules)
        .max(Comparator.comparingInt(FlowRules::k))
        .ifPresent(
            rules -> {
              periodsByRules.computeIfAbsent(rules, absent -> new BitSet()).set(period);
              blocks.forEach(block -> add(period, block, rules));
            });
  }

  private void add(int period, FlowBlock block, FlowRules rules) {
    checkState(
        block.period().equals(window.periods().get(period).time()),
        "a block of flows is not of the period that its manifest names");
    if (block.partialShards() > 0) {
      partial.set(period);
    }
    Layout layout = layout(period);
    int step = window.stepOf(period);
    Numbering numbering = new Numbering(layout, step);
    if (!numbering.equals(numbered)) {
      numbered = numbering;
      byNumbers.clear();
    }
    for (FlowRow row : block.rows()) {
      Cell cell = row.level() == plan.question().level() ? cell(numbering, row.pair()) : null;
      if (cell != null) {
        cell.sum.add(rules, row);
        cell.stored.mergeInt(rules, 1, Integer::sum);
      }
    }
    if (cells.size() > Limits.MAX_FLOW_ROWS) {
      throw FlowPlan.tooManyRows(plan.question());
    }
  }

  /** None if the question does not ask for the pair. */
  private @Nullable Cell cell(Numbering numbering, long pair) {
    Cell cell = byNumbers.get(pair);
    if (cell == null && numbering.layout.knows(pair)) {
      End origin = numbering.layout.end(FlowPairs.origin(pair));
      End destination = numbering.layout.end(FlowPairs.destination(pair));
      if (plan.wants(origin, destination)) {
        cell =
            cells.computeIfAbsent(
                new Key(numbering.step, new Pair(origin, destination)), Cell::new);
        byNumbers.put(pair, cell);
      }
    }
    return cell;
  }

  /** What the work has cost so far, beyond what was known before it began. */
  double cost() {
    return Cost.ofFlowRows(
        rowsRead, histories.values().stream().mapToLong(EndHistory::measured).sum(), cells.size());
  }

  /** Takes the factors that give people, if the question asks for those. */
  FlowAnswer answer(@Nullable FlowFactors factors) {
    List<FlowAnswer.Row> rows =
        cells.entrySet().stream()
            .sorted(ORDER)
            .map(row -> row(row.getKey(), row.getValue(), factors))
            .toList();
    int periods = window.periods().size();
    Unit unit = plan.question().terms().additions().unit();
    return new FlowAnswer(
        window.start(0),
        window.start(periods),
        plan.question().isOfVisits() ? null : FlowQuestion.word(plan.question().level()),
        unit == null ? Unit.PHONES : unit,
        window.closed() == periods,
        window.start(window.closed()),
        complete(
            concerned(),
            plan.question().isOfVisits() ? LegKind.VISIT : plan.widestKind(),
            0,
            periods),
        gaps(),
        IntStream.range(0, window.steps()).mapToLong(this::withheldAtMost).max().orElse(0),
        rows);
  }

  /**
   * The ends of the rows and, with a star, the whole service area: a fault anywhere may be what
   * leaves a pair without a row.
   */
  private List<EndHistory> concerned() {
    Set<End> ends = new HashSet<>(histories.keySet());
    ends.addAll(plan.named());
    if (!plan.isListed()) {
      ends.add(ELSEWHERE);
    }
    return ends.stream().map(this::history).toList();
  }

  private FlowAnswer.Row row(Key key, Cell cell, @Nullable FlowFactors factors) {
    int from = window.points().get(key.step);
    int until = window.points().get(key.step + 1);
    EndHistory origin = history(key.pair.origin());
    EndHistory destination = history(key.pair.destination());
    BitSet counted = origin.counted.get(from, until);
    counted.and(destination.counted.get(from, until));
    FlowSum sum = cell.sum;
    periodsByRules.forEach(
        (rules, all) -> {
          BitSet under = all.get(from, until);
          under.and(counted);
          sum.addBlanks(
              rules, Math.max(0, under.cardinality() - cell.stored.getOrDefault(rules, 0)));
        });
    long slots =
        counted.stream().mapToLong(at -> window.slot(from + at + 1) - window.slot(from + at)).sum();
    double hours = Math.max(1, slots / SLOTS_PER_HOUR);
    OptionalInt blur =
        IntStream.concat(
                origin.blur(key.step, hours).stream(), destination.blur(key.step, hours).stream())
            .max();
    Correction correction = blur.isPresent() ? Correction.NONE : corrections.of(key.step, key.pair);
    Factor factor = factors == null ? null : factors.of(key.pair, from, until);
    UnaryOperator<OptionalLong> stated =
        time ->
            blur.isPresent()
                ? OptionalLong.empty()
                : hasAny(fourth, from, until) ? corrections.ifTimed(key.step, time) : time;
    return new FlowAnswer.Row(
        window.start(from),
        key.pair.origin().equals(End.NOWHERE) ? null : stated(key.pair.origin()),
        stated(key.pair.destination()),
        counted.isEmpty()
            ? null
            : FlowAnswer.Legs.of(sum, key.pair.kind(), correction, blur.isPresent(), factor),
        stated.apply(sum.medianSeconds()),
        stated.apply(sum.ninetiethPercentileSeconds()),
        sum.withheldAtMost(),
        Decimals.share(counted.cardinality(), until - from),
        complete(List.of(origin, destination), key.pair.kind(), from, until),
        until <= window.closed(),
        blur,
        factor);
  }

  private FlowAnswer.End stated(End end) {
    return new FlowAnswer.End(
        end.id(),
        plan.nameOf(end),
        end.isPlace() ? "place" : FlowQuestion.word(plan.question().level()));
  }

  /** Of those of some periods that have closed. */
  private @Nullable Boolean complete(List<EndHistory> ends, LegKind kind, int from, int until) {
    if (hasAny(partial, from, until)
        || (kind.rationedAs() == LegKind.TO_PLACE && hasAny(faultyWays(), from, until))
        || ends.stream().anyMatch(end -> hasAny(end.incomplete, from, until))) {
      return false;
    }
    boolean unstated = ends.stream().anyMatch(end -> hasAny(end.unstated, from, until));
    return (unstated || from >= window.closed()) ? null : true;
  }

  /**
   * The periods with a fault anywhere. It may have hidden a trip's first or last place, and so have
   * given its legs to another.
   */
  private BitSet faultyWays() {
    if (faultyWays == null) {
      faultyWays = new EndHistory(ELSEWHERE, window, evidence, frames).incomplete;
      faultyWays.and(fourth);
    }
    return faultyWays;
  }

  private static boolean hasAny(BitSet periods, int from, int until) {
    int next = periods.nextSetBit(from);
    return next >= 0 && next < until;
  }

  private long withheldAtMost(int step) {
    int from = window.points().get(step);
    int until = window.points().get(step + 1);
    return periodsByRules.entrySet().stream()
        .mapToLong(
            each ->
                (long) each.getKey().withheldAtMost(plan.widestKind())
                    * each.getValue().get(from, until).cardinality())
        .sum();
  }

  private List<FlowAnswer.Gap> gaps() {
    RangeSet<Instant> gaps = TreeRangeSet.create();
    IntStream.range(0, evidence.size())
        .filter(at -> evidence.get(at).carrier().isEmpty())
        .forEach(at -> gaps.add(Range.closedOpen(window.start(at), window.start(at + 1))));
    return gaps.asRanges().stream()
        .map(gap -> new FlowAnswer.Gap(gap.lowerEndpoint(), gap.upperEndpoint()))
        .toList();
  }

  private EndHistory history(End end) {
    return histories.computeIfAbsent(end, absent -> new EndHistory(end, window, evidence, frames));
  }

  private Layout layout(int period) {
    return requireNonNull(window.periods().get(period).layout());
  }
}
