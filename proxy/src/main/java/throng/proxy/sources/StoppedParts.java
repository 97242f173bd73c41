package throng.proxy.sources;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import throng.model.SourceRule;
import throng.model.SourceStatus.Failure;
import throng.proxy.sources.Part.First;
import throng.proxy.sources.Part.Handover;
import throng.proxy.sources.Part.Terms;
import throng.proxy.sources.Rhythm.Sample;
import throng.proxy.sources.SourceNoise.Counted;
import throng.proxy.wire.SourceNews.PartId;

/**
 * Decides when a part that can't return under its name is no longer expected. That is a run with no
 * part, or a part that no running feed counts. Which run came after which says nothing, so such a
 * part stays until the {@link PhoneBalance} shows that the others have its phones.
 */
final class StoppedParts {
  /** A run that has taken a part's place lacks less than this share of its phones. */
  private static final double MOST_LACKING = 0.4;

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
    balance = new PhoneBalance(subject, parts.values());
  }

  /** A source that has one run at a time is one feed, so its runs are one part. */
  void joinRestarts() {
    List<Part> byStart =
        heard()
            .filter(part -> !hasSuccessor(part))
            .sorted(Comparator.comparingLong(StoppedParts::began))
            .toList();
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
    Round round = new Round(running, left);
    running.forEach(part -> parts.put(part.id(), part.running()));
    Set<PartId> covered = new HashSet<>();
    for (Part part : left) {
      if (round.covers(part)) {
        covered.add(part.id());
      }
    }
    return covered;
  }

  /** One epoch's running parts, which each stopped one is held against. */
  private final class Round {
    private final List<Part> running;
    private final List<Part> all = heard().toList();
    private final boolean changing;
    private final double namedRows;

    /** So many parts must run. Nobody knows which stopped one a new run stands for. */
    private final int feeds;

    /** Any other trouble lowers the count too, so the balance is struck after it. */
    private final boolean blurred = facts.gap() || balance.isBlurred(findings);

    Round(List<Part> running, List<Part> left) {
      this.running = running;
      changing = left.stream().anyMatch(part -> part.handover() == null) || someBegan(running);
      namedRows = rows(left.stream().filter(part -> part.id().named()));
      feeds = left.stream().mapToInt(part -> terms(part).feeds()).max().orElse(0);
    }

    boolean covers(Part part) {
      Handover last = part.handover();
      Terms terms = terms(part);
      if (last == null || last.isOpenIn(facts) || (changing && terms.doubtThrough() == 0)) {
        return weigh(part, terms);
      }
      return await(part, last, terms);
    }

    /** While the part's phones may still be running out, or coming back. */
    private boolean weigh(Part part, Terms earlier) {
      Handover last = part.handover();
      double share = share(part);
      long expected = balance.expected(part, share);
      boolean fresh = last == null || !last.isOpenIn(facts) || last.terms() == null;
      Terms terms =
          fresh ? new Terms(earlier.feeds(), false, balance.counted(expected), 0, 0) : earlier;
      long wanted = expected + balance.gained(terms, expected, share);
      long through = last == null || changing || blurred ? balance.through() : last.through();
      boolean spare = (last == null || part.spare()) && balance.rowsHoldUp(rowsOf(part));
      boolean due = through <= facts.epoch() && !running.isEmpty();
      boolean sameTown = terms.restart() && !balance.isElsewhere();
      long reports = subject.count().reporting();
      boolean back =
          sameTown
              || (balance.holds(wanted, share, spare, due)
                  && !(leavesFewerFeeds(part) && balance.lacksReports(wanted, share)));
      boolean replaced = !back && isReplaced(part, wanted, due);
      boolean doubt =
          replaced
              && (due || !subject.before().lacksPhones())
              && (part.closed() || balance.mayHaveDrifted(away(part).orElse(0), wanted, share));
      if (!facts.keepsTrends()) {
        // No doubt can be stated yet. A feed that was away comes back to other phones than it left.
        back |= replaced && away(part).isPresent();
        doubt = false;
      }
      if ((due && back)
          || (sameTown && facts.census() && reports > 0 && !areStrangers(reports) && !changing)) {
        drop(part, running);
        return true;
      }
      if (due) {
        terms =
            new Terms(
                replaced ? Math.min(terms.feeds(), running.size()) : terms.feeds(),
                false,
                0,
                replaced ? wanted : 0,
                doubt ? facts.epoch() + EpochFacts.ESTABLISHED_MILLIS / facts.epochMillis() : 0);
      } else if (running.isEmpty()) {
        through = back ? Math.max(through, facts.epoch() + 1) : balance.through();
      }
      long phones = due ? balance.debt(wanted) : expected;
      parts.put(
          part.id(), part.handingOver(spare, phones, through, facts.keepsTrends() ? terms : null));
      if (back || facts.gap()) {
        return true;
      }
      if (doubt) {
        findings.fail(Fall.FAILURE);
      } else if (!running.isEmpty()) {
        findings.fail(silent(part));
        judgeReturns(part, running);
      }
      return doubt;
    }

    /** Once the balance has been struck, and phones were lacking. */
    private boolean await(Part part, Handover last, Terms terms) {
      long owed = balance.owed(last);
      boolean replaced = terms.wanted() > 0 && running.size() >= terms.feeds();
      boolean doubt = terms.doubtThrough() > 0;
      if ((owed == 0 && last.phones() > 0 && !running.isEmpty())
          || (replaced && doubt && terms.doubtThrough() < facts.epoch())
          || (replaced
              && !facts.gap()
              && balance.holds(terms.wanted(), share(part), part.spare(), true))) {
        drop(part, running);
        return true;
      }
      parts.put(part.id(), part.handingOver(part.spare(), owed, last.through(), last.terms()));
      findings.fail(doubt ? Fall.FAILURE : silent(part));
      return doubt;
    }

    /** Whether no run can be its successor, so that the older ones must have taken its phones. */
    private boolean leavesFewerFeeds(Part part) {
      long lately = rhythm(part).arrivalMillis() - EpochFacts.ESTABLISHED_MILLIS;
      return running.size() < feeds
          && part.kept()
          && !part.requests()
          && running.stream().allMatch(each -> began(each) < lately);
    }

    /** Whether a run has taken its place, with most of its phones. */
    private boolean isReplaced(Part part, long wanted, boolean due) {
      return running.size() >= feeds
          ? balance.lacksAtMost(MOST_LACKING, wanted, share(part))
          : due && away(part).isPresent() && balance.lacksAtMost(Fall.LARGE, wanted, share(part));
    }

    /** From its last row to the start of the next run, if one has started since. */
    private OptionalLong away(Part part) {
      return running.stream()
          .mapToLong(each -> began(each) - rhythm(part).arrivalMillis())
          .filter(millis -> millis >= 0)
          .min();
    }

    /** At first, the source needs as many feeds as it had when the part stopped. */
    private Terms terms(Part part) {
      long stop = rhythm(part).arrivalMillis();
      long feeds =
          all.stream()
              .filter(each -> each.handover() == null && !each.relieving())
              .filter(each -> each.id().equals(part.id()) || began(each) < stop)
              .count();
      return requireNonNullElse(part.terms(), new Terms((int) Math.max(1, feeds), false, 0, 0, 0));
    }

    private double rowsOf(Part part) {
      return part.id().named() ? namedRows : rows(Stream.of(part));
    }

    private double share(Part part) {
      return Math.min(1, rowsOf(part) / Math.max(1, rows(running.stream())));
    }
  }

  /**
   * Whether a young part was no stray. One that was brief or small is, unless it was killed after
   * it brought new phones or many rows.
   */
  boolean leavesACrowdOut(Part part) {
    Handover last = part.handover();
    if (last == null || part.ended()) {
      return false;
    }
    long rows = rhythm(part).rows();
    boolean killed = facts.keepsTrends() && !part.closed() && part.id().id() != PartId.REQUESTS;
    if (killed && (!part.relieving() || rows >= NextState.MANY_PHONES)) {
      return subject.noise().shown(Counted.HEARD, subject.number(), rows) > 0
          || !last.isOpenIn(facts);
    }
    long lacking = last.isOpenIn(facts) ? balance.debt(last.phones()) : last.phones();
    return rhythm(part).arrivalMillis() - began(part) >= facts.epochMillis()
        && Math.min(lacking, rows) >= NextState.MANY_PHONES;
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

    if (facts.keepsTrends()
        && old.kept()
        && !old.ended()
        && areStrangers(Math.min(subject.count().reporting(), now.rows()))) {
      long expected = balance.expected(old.running(), 1);
      Terms terms = new Terms(1, true, balance.counted(expected), 0, 0);
      parts.put(old.id(), old.handingOver(false, expected, balance.through(), terms));
    }
  }

  /** Whether many of some reports may be of phones that the source never had. */
  private boolean areStrangers(long reports) {
    return (double) (subject.count().newcomers() - subject.count().returned())
        > Fall.LARGE * (double) reports;
  }

  private static boolean hasSuccessor(Part part) {
    Terms terms = part.terms();
    return terms != null && (terms.restart() || terms.wanted() > 0);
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
