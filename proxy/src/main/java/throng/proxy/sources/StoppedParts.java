package throng.proxy.sources;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import throng.model.SourceRule;
import throng.model.SourceStatus.Failure;
import throng.proxy.sources.Part.First;
import throng.proxy.sources.Part.Handover;
import throng.proxy.sources.Rhythm.Sample;
import throng.proxy.wire.SourceNews.PartId;

/**
 * Decides when a part that can't return under its name is no longer expected. That is a run with no
 * part, or a part that no running feed counts. Which run came after which says nothing, so such a
 * part stays until the {@link PhoneBalance} shows that the others have its phones.
 */
final class StoppedParts {
  private final Subject subject;
  private final EpochFacts facts;
  private final Findings findings;
  private final FlowRules flow;
  private final PhoneBalance balance;
  private final Map<PartId, Part> parts;

  /** It changes the map. */
  StoppedParts(Subject subject, Findings findings, Map<PartId, Part> parts) {
    this.subject = subject;
    this.findings = findings;
    this.parts = parts;
    facts = subject.facts();
    flow = new FlowRules(subject, findings);
    balance = new PhoneBalance(subject);
  }

  /** A source that has one run at a time is one feed, so its runs are one part. */
  void joinRestarts() {
    List<Part> byStart = heard().sorted(Comparator.comparingLong(StoppedParts::began)).toList();
    for (int at = 1; at < byStart.size(); at++) {
      Part old = requireNonNull(parts.get(byStart.get(at - 1).id()));
      Part next = byStart.get(at);
      if (old.id().named() || !stopped(old) || began(next) < rhythm(old).arrivalMillis()) {
        return;
      }
      join(old, next);
    }
  }

  /** Drops the parts whose phones others have, and gives those of which that is true so far. */
  Set<PartId> handOver() {
    List<Part> running = heard().filter(part -> !stopped(part)).toList();
    List<Part> left =
        heard()
            .filter(part -> !part.ended() && stopped(part))
            .filter(part -> !subject.declared().namedParts().contains(part.id()))
            .filter(part -> part.handover() != null || !running.isEmpty())
            .toList();
    boolean changing =
        left.stream().anyMatch(part -> part.handover() == null) || someBegan(running);
    // Any other trouble lowers the count too, so the balance is struck after it.
    boolean blurred = facts.gap() || running.isEmpty() || balance.isBlurred(findings);
    double namedRows = rows(left.stream().filter(part -> part.id().named()));
    double runningRows = rows(running.stream());
    running.forEach(part -> parts.put(part.id(), part.running()));
    Set<PartId> covered = new HashSet<>();
    for (Part part : left) {
      Handover last = part.handover();
      if (last != null && !last.isOpenIn(facts) && !changing) {
        long owed = balance.owed(last);
        if (owed == 0 && last.phones() > 0 && !running.isEmpty()) {
          drop(part, running);
        } else {
          parts.put(part.id(), part.handingOver(part.spare(), owed, last.through()));
          findings.fail(silent(part));
        }
        continue;
      }
      double rows = part.id().named() ? namedRows : rows(Stream.of(part));
      double share = Math.min(1, rows / Math.max(1, runningRows));
      long expected = balance.expected(last, rhythm(part).arrivalMillis(), share);
      long through = last == null || changing || blurred ? balance.through() : last.through();
      boolean spare = (last == null || part.spare()) && balance.rowsHoldUp(rows);
      boolean due = through <= facts.epoch();
      // A feed that was away comes back to other phones than it left. One that overlapped does not.
      boolean returned =
          running.stream().anyMatch(each -> began(each) >= rhythm(part).arrivalMillis());
      boolean back =
          !running.isEmpty()
              && balance.holds(expected, share, spare, due)
              && (returned || balance.holdsClosely(expected));
      if (due && back) {
        drop(part, running);
        continue;
      }
      long phones = due ? balance.lacking(expected) : expected;
      parts.put(part.id(), part.handingOver(spare, phones, through));
      if (back || facts.gap()) {
        covered.add(part.id());
      } else if (!running.isEmpty()) {
        findings.fail(silent(part));
        judgeReturns(part, running);
      }
    }
    return covered;
  }

  /** Whether a young part was no stray: it sent for over an epoch, and many phones went with it. */
  boolean leavesACrowdOut(Part part) {
    Handover last = part.handover();
    if (last == null
        || part.ended()
        || rhythm(part).arrivalMillis() - began(part) < facts.epochMillis()) {
      return false;
    }
    long lacking = last.isOpenIn(facts) ? balance.lacking(last.phones()) : last.phones();
    long rows = rhythm(part).samples().stream().mapToLong(Sample::rows).sum();
    return Math.min(lacking, rows) >= NextState.MANY_PHONES;
  }

  private boolean someBegan(List<Part> running) {
    Set<PartId> before =
        subject.before().parts().stream()
            .filter(part -> part.rhythm() != null && part.handover() == null)
            .map(Part::id)
            .collect(Collectors.toSet());
    return running.stream().anyMatch(part -> !before.contains(part.id()));
  }

  /** A new run may be a missing one's feed, whose reports of the time between are then lost. */
  private void judgeReturns(Part missing, List<Part> running) {
    long since = facts.endMillis() - facts.millisSince(facts.previous());
    running.stream().filter(each -> began(each) >= since).forEach(each -> judgeGap(missing, each));
  }

  private boolean stopped(Part part) {
    Rhythm rhythm = rhythm(part);
    // A JSON request declares its own epoch alone.
    boolean gone =
        subject.declared().closed(part.id())
            || requireNonNull(part.declaredMillis()) < facts.endMillis();
    return part.ended()
        || (gone && part.id().id() != PartId.REQUESTS)
        || flow.pastMaxDelay(rhythm.arrivalMillis())
        // Rows that come late by chance make a live run overdue, and a long carry is in no hurry.
        || (!balance.phonesLinger()
            && rhythm.known()
            && rhythm.overdue(facts.endMillis(), facts.epochMillis()) > 0);
  }

  /** Gives the next run's last rows, with the gap before the run. */
  private Sample judgeGap(Part old, Part next) {
    Rhythm before = rhythm(old);
    First first = requireNonNull(next.first());
    long hole = first.timeMillis() - before.newestMillis();
    long silence = first.arrivalMillis() - before.arrivalMillis();
    flow.judgeHole(before, hole, silence, next.index(), false);
    Sample last = rhythm(next).last();
    return new Sample(
        last.rows(),
        Math.max(last.holeMillis(), hole),
        Math.max(last.silenceMillis(), silence),
        last.lagMillis());
  }

  private void join(Part old, Part next) {
    Rhythm now = rhythm(next);
    Sample joined = judgeGap(old, next);
    parts.remove(old.id());
    parts.put(
        next.id(),
        next.continuing(
            old,
            now.known() ? now : rhythm(old).with(now.arrivalMillis(), now.newestMillis(), joined)));
  }

  /** The busiest newer run is as old and as expected as the dropped part from now on. */
  private void drop(Part part, List<Part> running) {
    parts.remove(part.id());
    running.stream()
        .map(each -> requireNonNull(parts.get(each.id())))
        .filter(each -> began(each) > began(part))
        .max(Comparator.comparingDouble(each -> rows(Stream.of(each))))
        .ifPresent(heir -> parts.put(heir.id(), heir.continuing(part, rhythm(heir))));
  }

  private double rows(Stream<Part> some) {
    long epoch = facts.epochMillis();
    return some.mapToDouble(part -> rhythm(part).rowsIn(epoch, epoch)).sum();
  }

  private Stream<Part> heard() {
    return parts.values().stream().filter(part -> part.rhythm() != null);
  }

  private static Failure silent(Part part) {
    return new Failure(SourceRule.SILENT, part.index(), Double.NaN);
  }

  private static Rhythm rhythm(Part part) {
    return requireNonNull(part.rhythm());
  }

  private static long began(Part part) {
    return requireNonNull(part.first()).arrivalMillis();
  }
}
