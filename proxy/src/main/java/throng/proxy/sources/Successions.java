package throng.proxy.sources;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import throng.model.SourceRule;
import throng.model.SourceStatus.Failure;
import throng.proxy.sources.Part.First;
import throng.proxy.sources.Part.Handover;
import throng.proxy.sources.Rhythm.Sample;
import throng.proxy.sources.SourceNoise.Counted;
import throng.proxy.wire.SourceNews.PartId;

/**
 * Lets a new run take over a part that has no name. A feed that names its part needs none of this.
 */
final class Successions {
  /** With no fault, the phones that report may fall by this share during a probation. */
  private static final double DRIFT = 0.05;

  private final Subject subject;
  private final EpochFacts facts;
  private final Findings findings;
  private final FlowRules flow;
  private final Map<PartId, Part> parts;

  /** It changes the map. */
  Successions(Subject subject, Findings findings, Map<PartId, Part> parts) {
    this.subject = subject;
    this.findings = findings;
    this.parts = parts;
    facts = subject.facts();
    flow = new FlowRules(subject, findings);
  }

  /** Gives each run that is gone a successor, if there is one. That may be gone in its turn. */
  void takeOver() {
    List<Part> spare =
        heard()
            .filter(Part::spare)
            .sorted(Comparator.comparingLong(Successions::firstArrival))
            .toList();
    for (Part next : spare) {
      if (parts.containsKey(next.id())) {
        predecessor(next).ifPresent(old -> succeed(old, next));
      }
    }
    leaveNames();
  }

  /** Brings back a part whose phones did not go to the run that seemed to take it over. */
  void watchHandovers() {
    // Any other trouble lowers the count too, so the watch starts anew after it.
    boolean blurred =
        phonesLinger() ? findings.stalled() : findings.faulty() || findings.interruption() != null;
    for (Part part : List.copyOf(parts.values())) {
      Handover handover = part.handover();
      if (handover == null) {
        continue;
      }
      long through = blurred ? watchedThrough() : handover.through();
      boolean back = !blurred && bringBackIfMissed(handover);
      parts.put(
          part.id(),
          part.withHandover(
              back || through <= facts.epoch()
                  ? null
                  : new Handover(handover.from(), handover.phones(), through)));
    }
  }

  private Optional<Part> predecessor(Part next) {
    return heard()
        .filter(old -> !old.id().named() && lastArrival(old) < lastArrival(next))
        .filter(old -> restarted(old, next) || redeployed(old, next))
        .filter(this::gone)
        .min(
            Comparator.comparing(Part::kept)
                .reversed()
                .thenComparingLong(Successions::lastArrival));
  }

  private static boolean restarted(Part old, Part next) {
    return firstArrival(next) >= lastArrival(old);
  }

  /** Runs that began within a probation of each other are neighbours. */
  private boolean redeployed(Part old, Part next) {
    return firstArrival(next) >= firstArrival(old) + facts.probationEpochs() * facts.epochMillis();
  }

  private boolean gone(Part part) {
    Rhythm rhythm = rhythm(part);
    return part.ended()
        || subject.declared().closed(part.id())
        || requireNonNull(part.declaredMillis()) < facts.endMillis()
        || flow.pastMaxDelay(rhythm.arrivalMillis())
        // Rows that come late by chance make a live run overdue, and a long carry is in no hurry.
        || (!phonesLinger()
            && rhythm.known()
            && rhythm.overdue(facts.endMillis(), facts.epochMillis()) > 0);
  }

  private void succeed(Part old, Part next) {
    Rhythm before = rhythm(old);
    Rhythm now = rhythm(next);
    First first = requireNonNull(next.first());
    long hole = first.timeMillis() - before.newestMillis();
    long silence = first.arrivalMillis() - before.arrivalMillis();
    flow.judgeHole(before, hole, silence, next.index(), false);
    Sample last = now.last();
    Sample joined =
        new Sample(
            last.rows(),
            Math.max(last.holeMillis(), hole),
            Math.max(last.silenceMillis(), silence),
            last.lagMillis());
    Handover handover = old.handover();
    if (old.kept() && !old.ended() && !restarted(old, next)) {
      handover = new Handover(old.withHandover(null), expectedPhones(before), watchedThrough());
    }
    parts.remove(old.id());
    parts.put(
        next.id(),
        new Part(
            next.id(),
            old.first(),
            now.known() ? now : before.with(now.arrivalMillis(), now.newestMillis(), joined),
            next.declaredMillis(),
            old.kept() || next.kept(),
            false,
            next.ended(),
            next.delayed(),
            handover));
  }

  /**
   * Whether a stopped run's phones outlast the watch on its handover. Its loss then shows only in
   * how many report.
   */
  private boolean phonesLinger() {
    return facts.carryEpochs() > facts.probationEpochs();
  }

  private long watchedThrough() {
    return facts.epoch() + facts.probationEpochs();
  }

  private long expectedPhones(Rhythm stopped) {
    if (phonesLinger()) {
      double usual = subject.before().marks().reporting();
      double share = Math.max(DRIFT, subject.shareOf(stopped) / 2);
      return Math.round(usual - Math.max(share * usual, 2 * Math.sqrt(usual)));
    }
    Baseline baseline = subject.before().baseline();
    return baseline == null ? subject.before().phones() : baseline.phones();
  }

  /** Drops the named parts if all have stopped, and a run that names none has started since. */
  private void leaveNames() {
    List<Part> named = heard().filter(part -> part.id().named()).toList();
    long stopped = named.stream().mapToLong(Successions::lastArrival).max().orElse(Long.MAX_VALUE);
    if (named.stream().allMatch(part -> flow.pastMaxDelay(requireNonNull(part.declaredMillis())))
        && heard().anyMatch(part -> part.spare() && firstArrival(part) > stopped)) {
      parts.keySet().removeIf(PartId::named);
      findings.settle();
    }
  }

  private boolean bringBackIfMissed(Handover handover) {
    Part old = handover.from();
    Rhythm rhythm = rhythm(old);
    long fewer = handover.phones() - subject.heldPhones();
    long own = subject.phonesOf(rhythm);
    double limit = Math.min(Subject.SLACK * (double) handover.phones(), own / 2.0);
    boolean missed =
        phonesLinger()
            ? subject.before().marks().reporting() < handover.phones()
            : subject.noise().shown(Counted.FEWER, subject.number(), fewer) > (long) limit;
    if (!missed) {
      return false;
    }
    // Only a run that starts from now on can be its successor.
    First first = new First(rhythm.arrivalMillis(), rhythm.newestMillis());
    parts.putIfAbsent(
        old.id(),
        new Part(old.id(), first, rhythm, old.declaredMillis(), true, false, false, 0, null));
    Failure silent = new Failure(SourceRule.SILENT, Failure.WHOLE, Double.NaN);
    findings.fail(silent);
    findings.interrupt(new Interruption(silent, facts.epoch(), own, Math.max(0, fewer)));
    return true;
  }

  private Stream<Part> heard() {
    return parts.values().stream().filter(part -> part.rhythm() != null);
  }

  private static Rhythm rhythm(Part part) {
    return requireNonNull(part.rhythm());
  }

  private static long firstArrival(Part part) {
    return requireNonNull(part.first()).arrivalMillis();
  }

  private static long lastArrival(Part part) {
    return rhythm(part).arrivalMillis();
  }
}
