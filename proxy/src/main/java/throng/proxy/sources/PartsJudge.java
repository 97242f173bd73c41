package throng.proxy.sources;

import static java.util.Objects.requireNonNullElse;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import throng.client.wire.Account;
import throng.model.SourceRule;
import throng.model.SourceStatus.Failure;
import throng.proxy.sources.Declarations.Declared;
import throng.proxy.sources.SourceNoise.Counted;
import throng.proxy.wire.SourceNews.PartId;

/** Follows one source's parts through an epoch: which there are, and whether each delivers. */
final class PartsJudge {
  private final Subject subject;
  private final EpochFacts facts;
  private final Findings findings;
  private final FlowRules flow;

  /** Parts that take turns by chance wait about as long as others with as many rows. */
  private final NavigableMap<Double, Long> longestWaits = new TreeMap<>();

  private final Map<PartId, Part> parts =
      new TreeMap<>(Comparator.comparing(PartId::named).thenComparingLong(PartId::id));

  PartsJudge(Subject subject, Findings findings) {
    this.subject = subject;
    this.findings = findings;
    facts = subject.facts();
    flow = new FlowRules(subject, findings);
    subject.before().parts().stream()
        .flatMap(part -> Stream.ofNullable(part.rhythm()))
        .forEach(
            each -> longestWaits.merge(rowsAnEpoch(each), each.longestWaitMillis(), Math::max));
    long longest = 0;
    for (Map.Entry<Double, Long> each : longestWaits.descendingMap().entrySet()) {
      longest = Math.max(longest, each.getValue());
      each.setValue(longest);
    }
  }

  /** Adds to the findings, and gives the parts as they now are. */
  List<Part> judge() {
    subject.before().parts().forEach(this::recall);
    addDeclared();
    parts.replaceAll((id, part) -> advance(part));
    StoppedParts stopped = new StoppedParts(subject, findings, parts);
    if (!facts.gap()) {
      stopped.joinRestarts();
    }
    forgetStrays(stopped);
    Set<PartId> covered = stopped.handOver();
    parts.values().stream().filter(part -> !covered.contains(part.id())).forEach(this::judgePart);
    return List.copyOf(parts.values());
  }

  /** Release 0.5.0 kept a stopped part inside the one that it took for its successor. */
  private void recall(Part part) {
    parts.put(part.id(), part);
    Part.Handover open = part.handover();
    if (open != null) {
      parts.putIfAbsent(
          open.from().id(),
          open.from().handingOver(false, open.phones(), open.through(), open.terms()));
    }
  }

  private void addDeclared() {
    Declarations declared = subject.declared();
    Set<PartId> named = declared.namedParts();
    if (!declared.all().isEmpty()) {
      // A part that never had a row has no phones to miss.
      parts.values().removeIf(part -> part.rhythm() == null && !named.contains(part.id()));
    }
    named.stream()
        .sorted(Comparator.comparingLong(PartId::id))
        .filter(id -> !parts.containsKey(id))
        .forEach(id -> parts.put(id, renamedOrNew(id)));
    declared.withRows().forEach(each -> parts.computeIfAbsent(each.part(), Part::unheard));
  }

  /**
   * A partition's name gets that of its log with cluster version 6, or when its feed is upgraded.
   */
  private Part renamedOrNew(PartId id) {
    Part old = parts.get(new PartId(id.source(), true, (int) id.id()));
    if (old == null
        || subject.declared().namedParts().contains(old.id())
        || !subject.declared().of(old.id()).isEmpty()) {
      // The catalog knows the source, and the ledger does not, as after a restore.
      SourceState before = subject.before();
      return before.listed() && before.baseline() == null && facts.keepsTrends()
          ? Part.forgotten(id)
          : Part.unheard(id);
    }
    // Rows that come after its feed has been away may be another feed's.
    if (old.handover() != null
        || (flow.pastMaxDelay(requireNonNullElse(old.declaredMillis(), 0L))
            && Declared.sum(subject.declared().of(id), Account::received) > 0)) {
      return Part.unheard(id);
    }
    parts.remove(old.id());
    return old.as(id);
  }

  private Part advance(Part part) {
    List<Declared> entries = subject.declared().of(part.id());
    Optional<Arrivals> came = Arrivals.of(entries, part.rhythm(), true, subject.count(), facts);
    if (came.isPresent() && part.rhythm() != null) {
      Rhythm.Sample rows = came.get().rhythm().last();
      if (!waitsItsTurn(part, part.rhythm(), rows.holeMillis())) {
        flow.judgeHole(part.rhythm(), rows.holeMillis(), rows.silenceMillis(), part.index(), false);
      }
    }
    long received = Declared.sum(entries, Account::received);
    boolean ended =
        facts.replay()
            && (subject.declared().closed(part.id()) || (part.ended() && came.isEmpty()));
    Part.First first = part.first() == null ? came.map(Arrivals::first).orElse(null) : part.first();
    Rhythm rhythm = came.map(Arrivals::rhythm).orElse(part.rhythm());
    return new Part(
        part.id(),
        first,
        rhythm,
        entries.stream()
            .map(each -> facts.parameters().epochs().endMillis(each.account().epoch()))
            .max(Long::compare)
            .orElse(part.declaredMillis()),
        part.kept(),
        part.spare(),
        ended,
        facts.keepsTrends()
            && (subject.declared().closed(part.id()) || (part.closed() && came.isEmpty())),
        (first == null
                || rhythm == null
                || came.isEmpty()
                || facts.probationSince(first.arrivalMillis()))
            ? part.relieving()
            : bringsNobody(first, rhythm),
        received == 0
            ? part.delayed()
            : subject.beyondSlack(
                Counted.DELAYED, Declared.sum(entries, Account::delayed), received),
        part.handover());
  }

  /** Whether the source has hardly grown since a young part began, beside that part's rows. */
  private boolean bringsNobody(Part.First first, Rhythm rhythm) {
    long epochs = facts.epoch() - facts.parameters().epochs().at(first.arrivalMillis());
    long grown = subject.heldPhones() - subject.trend().withoutLast(Math.max(0, epochs)).phones();
    return facts.keepsTrends()
        && (double) grown < Fall.LARGE * (double) Math.min(rhythm.rows(), subject.heldPhones());
  }

  /** Whether chance explains a gap, in a part whose feed says that rows go to any part. */
  private boolean waitsItsTurn(Part part, Rhythm rhythm, long gapMillis) {
    if (subject.declared().of(part.id()).stream().noneMatch(each -> each.account().scattered())) {
      return false;
    }
    // A regular part seems to have a producer of its own.
    long usual = rhythm.regular() ? rhythm.usualWaitMillis() : longestWaitMillis(0);
    // Rows that went to other parts would keep nobody out.
    boolean costsPhones =
        subject.before().attrition().isUnusual(subject, subject.phonesOf(rhythm))
            && (rhythm.regular() || gapMillis > 2 * longestWaitMillis(rowsAnEpoch(rhythm) / 10));
    return gapMillis <= Rhythm.TELLING_ROWS * usual && !costsPhones;
  }

  /** Of the parts with at least so many rows in an epoch. */
  private long longestWaitMillis(double leastRows) {
    Map.Entry<Double, Long> found = longestWaits.ceilingEntry(leastRows);
    return found == null ? 0 : found.getValue();
  }

  private double rowsAnEpoch(Rhythm rhythm) {
    return rhythm.rowsIn(facts.epochMillis(), facts.epochMillis());
  }

  /** Named parts come as a set, so they go as one. */
  private void forgetStrays(StoppedParts stopped) {
    Predicate<Part> stray = part -> forgettable(part) && !stopped.leavesACrowdOut(part);
    if (parts.values().stream().filter(part -> part.id().named()).allMatch(stray)) {
      parts.keySet().removeIf(PartId::named);
    }
    parts.values().removeIf(part -> !part.id().named() && stray.test(part));
  }

  private boolean forgettable(Part part) {
    long heard = part.rhythm() == null ? Long.MIN_VALUE : part.rhythm().arrivalMillis();
    return part.ended() ? facts.carrySince(heard) : !part.kept() && facts.probationSince(heard);
  }

  private void judgePart(Part part) {
    if (part.ended()) {
      return;
    }
    Failure silent = new Failure(SourceRule.SILENT, part.index(), Double.NaN);
    if (part.declaredMillis() == null) {
      findings.hold(silent);
    } else if (flow.pastMaxDelay(part.declaredMillis())) {
      findings.fail(silent);
    }
    List<Declared> entries = subject.declared().of(part.id());
    boolean awaited = entries.stream().anyMatch(each -> each.account().awaited());
    if (part.rhythm() == null) {
      if (awaited || (!part.spare() && entries.stream().anyMatch(each -> each.account().used()))) {
        findings.fail(silent);
        // Its first row comes in the next epoch at the earliest.
        findings.settleThrough(facts.heldThrough() + 1);
      }
    } else if (awaited
        || !waitsItsTurn(part, part.rhythm(), facts.endMillis() - part.rhythm().arrivalMillis())) {
      flow.judgeSilence(part.rhythm(), part.index(), false);
    }
    if (part.delayed() > 0) {
      findings.fail(new Failure(SourceRule.DELAYED, part.index(), part.delayed()));
    }
  }
}
