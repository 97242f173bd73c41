package throng.proxy.sources;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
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
  private final Map<PartId, Part> parts =
      new TreeMap<>(Comparator.comparing(PartId::named).thenComparingLong(PartId::id));

  PartsJudge(Subject subject, Findings findings) {
    this.subject = subject;
    this.findings = findings;
    facts = subject.facts();
    flow = new FlowRules(subject, findings);
  }

  /** Adds to the findings, and gives the parts as they now are. */
  List<Part> judge() {
    subject.before().parts().forEach(part -> parts.put(part.id(), part));
    addDeclared();
    parts.replaceAll((id, part) -> advance(part));
    Successions successions = new Successions(subject, findings, parts);
    if (!facts.gap()) {
      successions.takeOver();
    }
    forgetStrays();
    parts.values().forEach(this::judgePart);
    if (!facts.gap()) {
      successions.watchHandovers();
    }
    return List.copyOf(parts.values());
  }

  private void addDeclared() {
    Declarations declared = subject.declared();
    int named =
        declared.all().stream().mapToInt(each -> each.run().origin().parts()).max().orElse(0);
    if (named > 0) {
      parts.keySet().removeIf(id -> id.named() && id.id() >= named);
    }
    IntStream.range(0, named)
        .mapToObj(index -> new PartId(subject.number(), true, index))
        .forEach(id -> parts.computeIfAbsent(id, Part::unheard));
    declared.withRows().forEach(each -> parts.computeIfAbsent(each.part(), Part::unheard));
  }

  private Part advance(Part part) {
    List<Declared> entries = subject.declared().of(part.id());
    Optional<Arrivals> came = Arrivals.of(entries, part.rhythm(), true, subject.count(), facts);
    if (came.isPresent() && part.rhythm() != null) {
      Rhythm.Sample rows = came.get().rhythm().last();
      flow.judgeHole(part.rhythm(), rows.holeMillis(), rows.silenceMillis(), part.index(), false);
    }
    long received = Declared.sum(entries, Account::received);
    boolean ended =
        facts.replay()
            && (subject.declared().closed(part.id()) || (part.ended() && came.isEmpty()));
    return new Part(
        part.id(),
        part.first() == null ? came.map(Arrivals::first).orElse(null) : part.first(),
        came.map(Arrivals::rhythm).orElse(part.rhythm()),
        entries.stream()
            .map(each -> facts.parameters().epochs().endMillis(each.account().epoch()))
            .max(Long::compare)
            .orElse(part.declaredMillis()),
        part.kept(),
        part.spare(),
        ended,
        received == 0
            ? part.delayed()
            : subject.beyondSlack(
                Counted.DELAYED, Declared.sum(entries, Account::delayed), received),
        part.handover());
  }

  /** Named parts come as a set, so they go as one. */
  private void forgetStrays() {
    if (parts.values().stream().filter(part -> part.id().named()).allMatch(this::forgettable)) {
      parts.keySet().removeIf(PartId::named);
    }
    parts.values().removeIf(part -> !part.id().named() && forgettable(part));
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
    if (part.rhythm() != null) {
      flow.judgeSilence(part.rhythm(), part.index(), false);
    }
    if (part.delayed() > 0) {
      findings.fail(new Failure(SourceRule.DELAYED, part.index(), part.delayed()));
    }
  }
}
