package throng.cli.feed;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import throng.cli.feed.Stops.Stop;
import throng.model.Epochs;
import throng.model.Parameters;
import throng.model.Rules;

/**
 * Keeps the times of a recording's phones, or of a sample of them, and decides its {@link Span}.
 */
final class Survey {
  private static final int MAX_TIMES = 8_000_000;
  private static final int MAX_PHONES = 100_000;
  private static final Duration WINDOW = Duration.ofMinutes(5);

  /** One wrong clock in so many needs no option. */
  private static final double WRONG_ONE_IN = 50;

  /** Phones that last long have more than their share of reports, so one in so many is few. */
  private static final int FEW_ONE_IN = 10;

  /** Time never leaps further unasked. */
  static final Duration LEAP = Duration.ofDays(1);

  /** Simulated recordings are often dated ahead, but misread dates are further off than this. */
  private static final Duration FIRST_LEAP = Duration.ofDays(5 * 366);

  private static final Duration NAMELESS_STREAM = Duration.ofMinutes(1);

  /** Which ends of the recording the operator has named. Every row towards such an end is true. */
  record Stated(boolean start, boolean end) {}

  private final Parameters parameters;
  private final Epochs epochs;
  private final int k;
  private final long window;
  private final Stated stated;
  private final long nowMillis;
  private final Long2ObjectMap<LongArrayList> times = new Long2ObjectOpenHashMap<>();
  private long size;

  /** One phone in two to this power is kept. */
  private int thinning;

  /** Takes the machine's time. */
  Survey(Parameters parameters, Rules rules, Stated stated, long nowMillis) {
    this.parameters = parameters;
    this.stated = stated;
    this.nowMillis = nowMillis;
    epochs = parameters.epochs();
    k = rules.k();
    window = Math.max(WINDOW.toMillis(), rules.carryMillis()) / epochs.lengthMillis() + 1;
  }

  /**
   * Rows with no position in the service area have no say. Otherwise a file whose latitudes and
   * longitudes are swapped would make its own correction late.
   */
  void add(Row row) {
    if (!row.placed() || !isSampled(row.phone(), thinning)) {
      return;
    }
    times.computeIfAbsent(row.phone(), phone -> new LongArrayList(1)).add(row.timeMillis());
    if (++size > MAX_TIMES || times.size() > MAX_PHONES) {
      thinning++;
      times.keySet().removeIf((long phone) -> !isSampled(phone, thinning));
      recount();
    }
  }

  /** About how many rows lie outside some epochs. */
  long rowsOutside(Span span) {
    long sampled =
        times.values().stream()
            .flatMapToLong(LongArrayList::longStream)
            .filter(time -> !span.contains(epochs.at(time)))
            .count();
    return sampled << thinning;
  }

  /** Lets an endless stream be judged by its recent past. */
  void forgetBefore(long millis) {
    times.values().forEach(each -> each.removeIf((long time) -> time < millis));
    times.values().removeIf(LongArrayList::isEmpty);
    recount();
  }

  /**
   * It is empty if the recording has no crowd.
   *
   * @param clock the cluster's epoch, or {@link Epochs#NONE}
   */
  Span span(long clock) throws TimeInDoubt {
    return span(clock, clock);
  }

  private Span span(long firstClock, long clock) throws TimeInDoubt {
    if (stated.start && stated.end) {
      return new Span(Long.MIN_VALUE, Long.MAX_VALUE);
    }
    List<Track> all = tracks();
    if (all.isEmpty() || !(stated.end || isCrowd(new Attendance(all, window).peak()))) {
      return Span.EMPTY;
    }
    List<Track> tracks = within(all, busyDays(all));
    Span span = crowdsSpan(tracks);
    if (stated.start || stated.end) {
      long[] every = Timeline.epochsOf(all);
      long named = stated.start ? every[0] : every[every.length - 1];
      span = span.with(new Span(named, named));
    }
    Span whole = withThinEnds(tracks, span, firstClock);
    List<Track> inside = within(tracks, whole);
    checkLeaps(inside, whole, clock);
    if (!stated.end) {
      checkEnds(inside, whole);
    }
    if (!whole.equals(span)) {
      throw new TimeInDoubt(
          "over 2%% of the phones, or a tenth of the rows, are outside its busy time, %s to %s, and may have wrong clocks"
              .formatted(epochs.start(span.first()), epochs.start(span.last() + 1)),
          whole,
          span,
          new Span(whole.first(), span.last()));
    }
    return span;
  }

  /**
   * A stream closes epochs before its rest is known, so it needs names that last. Without them,
   * fast clocks show only in the rates of the whole recording.
   *
   * @param firstClock the cluster's epoch before the stream
   */
  Span spanOfStream(long firstClock, long clock) throws TimeInDoubt {
    Span span = span(firstClock, clock);
    if (stated.end || span.isEmpty()) {
      return span;
    }
    long safe = span.first() + inEpochs(NAMELESS_STREAM);
    long named = times.values().stream().filter(each -> !standsStill(each)).count();
    if (span.last() > safe && !isCrowd(named)) {
      throw new TimeInDoubt(
          "hardly any phone reports twice, so nothing shows that its clocks are right",
          span,
          Span.EMPTY,
          new Span(span.first(), safe));
    }
    return span;
  }

  /** Whether a stream has rows before its span, and not all its phones have been heard yet. */
  boolean mayYetStartEarlier(Span span, long clock) {
    return !span.isEmpty()
        && !stated.end
        && span.length() < window
        && !within(tracks(), new Span(clock, span.first() - 2)).isEmpty();
  }

  /**
   * Whether all rows after the recording may be its own last few: they end within a window, and
   * never have k phones at once, so that nothing can bear them out or give them away.
   */
  boolean endsThinly(Span span) {
    if (stated.end || span.isEmpty()) {
      return false;
    }
    List<Track> after = within(tracksOf(times.values()), new Span(span.last() + 1, Long.MAX_VALUE));
    long step = (long) Math.ceil(after.stream().mapToDouble(Track::step).max().orElse(0));
    return after.stream()
            .allMatch(each -> each.last() - span.last() <= window || each.length() > span.length())
        && !isCrowd(new Attendance(after, Math.max(1, step)).peak());
  }

  /** A few clocks that are stuck have no say, since all their phones pile up in one epoch. */
  private List<Track> tracks() {
    LongSet stuckAt = new LongOpenHashSet();
    Long2IntOpenHashMap onlyAt = new Long2IntOpenHashMap();
    for (LongArrayList each : times.values()) {
      if (standsStill(each) && (each.size() > 1 || onlyAt.addTo(each.topLong(), 1) >= k)) {
        stuckAt.add(each.topLong());
      }
    }
    List<LongArrayList> running =
        times.values().stream()
            .filter(each -> !(stuckAt.contains(each.topLong()) && standsStill(each)))
            .toList();
    boolean few = times.size() - running.size() <= times.size() / Timeline.STRAY_ONE_IN;
    return tracksOf(few ? running : times.values());
  }

  private List<Track> tracksOf(Collection<LongArrayList> phones) {
    return phones.stream().map(each -> Track.of(each.toLongArray(), epochs, window)).toList();
  }

  private static boolean standsStill(LongArrayList times) {
    return times.longStream().allMatch(time -> time == times.topLong());
  }

  /**
   * A wrong clock shifts a phone's reports, and does not stretch them. So phones that report for
   * longer than the crowd, such as a stadium's neighbours, show that the recording is longer too.
   */
  private Span crowdsSpan(List<Track> tracks) {
    Timeline timeline = new Timeline(tracks, window, stated.end ? 1 : sampledK());
    long end = timeline.end();
    long start = timeline.start();
    Span span = new Span(Math.min(start, end), Math.max(start, end));
    List<Track> longer = tracks.stream().filter(each -> each.length() >= span.length()).toList();
    if (!isCrowd(longer.size()) || longer.size() == tracks.size()) {
      return span;
    }
    Span theirs = crowdsSpan(longer);
    // Far from the crowd, a few such phones are as likely to have wrong clocks as any others.
    boolean far = span.with(theirs).length() > span.length() + theirs.length() + window;
    return far && reports(longer) * FEW_ONE_IN < reports(tracks) ? span : span.with(theirs);
  }

  /** Clocks that are stuck, as in 1970, pile a long recording's few wrong rows into one epoch. */
  private Span busyDays(List<Track> all) {
    long[] every = Timeline.epochsOf(all);
    Attendance inEpoch = new Attendance(all, 1);
    Attendance inDay = new Attendance(all, inEpochs(LEAP));
    long few = reports(all) / Timeline.STRAY_ONE_IN;
    Span busy = Span.EMPTY;
    long reports = 0;
    long others = 0;
    for (int first = 0, last = 0; last < every.length; last++) {
      reports += inEpoch.from(every[last]);
      if (last + 1 == every.length || every[last + 1] - every[last] > longestHole()) {
        boolean crowd = stated.end || isCrowd(inDay.from(every[first]));
        if (crowd && reports > few) {
          busy = busy.with(new Span(every[first], every[last]));
        } else if (crowd) {
          others += reports;
        }
        first = last + 1;
        reports = 0;
      }
    }
    return busy.isEmpty() || others > 2 * few ? new Span(every[0], every[every.length - 1]) : busy;
  }

  private void checkLeaps(List<Track> tracks, Span span, long clock) throws TimeInDoubt {
    if (clock == Epochs.NONE
        && !stated.end
        && span.first() - epochs.at(nowMillis) > inEpochs(FIRST_LEAP)) {
      throw new TimeInDoubt("it starts over five years from now", span, Span.EMPTY, Span.EMPTY);
    }
    long before = stated.end ? Epochs.NONE : clock;
    long most = inEpochs(LEAP);
    for (long epoch : Timeline.epochsOf(tracks)) {
      if (before != Epochs.NONE && epoch - before > most) {
        throw new TimeInDoubt(
            "time would leap from %s to %s".formatted(epochs.start(before), epochs.start(epoch)),
            span,
            Span.EMPTY,
            safeBeforeLeap(tracks, new Span(span.first(), before)));
      }
      before = Math.max(before, epoch);
      most = longestHole();
    }
  }

  /** A hole inside a recording may be longer than a leap, if crossing it expires nothing. */
  private long longestHole() {
    return Math.max(inEpochs(LEAP), parameters.retentionMillis() / epochs.lengthMillis());
  }

  /** A cluster's history must not begin in 1970 for the sake of a few rows. */
  private Span safeBeforeLeap(List<Track> tracks, Span before) {
    List<Track> early = within(tracks, before);
    if (2 * reports(early) < reports(tracks)) {
      return Span.EMPTY;
    }
    try {
      checkEnds(early, before);
      return before;
    } catch (TimeInDoubt e) {
      return e.safe;
    }
  }

  /** Slow clocks are the mirror of fast ones: many phones start at once, after others. */
  private void checkEnds(List<Track> tracks, Span span) throws TimeInDoubt {
    Stops stops = new Stops(tracks, window, sampledK());
    Stop end = stops.first();
    Stop start =
        stated.start
            ? null
            : new Stops(tracks.stream().map(Track::reversed).toList(), window, sampledK()).first();
    long first = start == null ? span.first() : -start.epoch();
    long last = end == null ? span.last() : end.epoch();
    // One group of wrong clocks makes a start and a stop too, but closer than its phones last.
    boolean both = last - first + 1 >= stops.proved() - span.first() && first <= last;
    // If the phones that start late are the fast ones, they are so by as much as they are late.
    long safeEnd =
        end != null
            ? last
            : Math.max(
                lastOfEarly(tracks, span.first() + (first - span.first()) / 2),
                last - (first - span.first()));
    Span safe = new Span(span.first(), Math.min(safeEnd, span.last()));
    if (start != null && (end == null || start.phones() > end.phones())) {
      throw new TimeInDoubt(
          "many phones start at %s, so those before them may have slow clocks"
              .formatted(epochs.start(first)),
          span,
          new Span(first, both ? last : span.last()),
          safe);
    }
    if (end != null) {
      throw new TimeInDoubt(
          "many phones stop at %s, so those that go on may have fast clocks"
              .formatted(epochs.start(last + 1)),
          span,
          new Span(both ? first : span.first(), last),
          safe);
    }
  }

  /** How far k of the phones that began by an epoch go. A sample may hold fewer by chance. */
  private long lastOfEarly(List<Track> tracks, long epoch) {
    long[] lasts =
        tracks.stream()
            .filter(each -> each.first() <= epoch)
            .mapToLong(Track::last)
            .sorted()
            .toArray();
    int phones = thinning == 0 ? k : Math.max(1, sampledK() / 3);
    return lasts.length < phones ? Epochs.NONE : lasts[lasts.length - phones];
  }

  /**
   * A thin start or end looks like wrong clocks in each of its epochs, but adds up to more than
   * they do.
   */
  private Span withThinEnds(List<Track> tracks, Span span, long clock) {
    Span whole = span;
    for (Span side :
        List.of(new Span(clock, span.first() - 1), new Span(span.last() + 1, Long.MAX_VALUE))) {
      List<Track> strays =
          within(tracks, side).stream()
              .filter(
                  each -> side.contains(each.core().first()) || side.contains(each.core().last()))
              .toList();
      if (isCrowd(new Attendance(strays, window).peak())
          && (exceedsWrongClocks(strays.size(), tracks.size())
              || reports(strays) * FEW_ONE_IN > reports(tracks))) {
        whole = whole.with(crowdsSpan(strays));
      }
    }
    return whole;
  }

  /** Chance, which picks the sample and the riders, is allowed three deviations. */
  static boolean exceedsWrongClocks(int phones, int all) {
    double wrong = all / WRONG_ONE_IN;
    return phones > wrong + 3 * Math.sqrt(wrong);
  }

  private static long reports(List<Track> tracks) {
    return tracks.stream().mapToLong(each -> each.epochs().length).sum();
  }

  private static List<Track> within(List<Track> tracks, Span span) {
    return tracks.stream()
        .map(each -> each.within(span))
        .filter(each -> each.epochs().length > 0)
        .toList();
  }

  private long inEpochs(Duration time) {
    return time.toMillis() / epochs.lengthMillis();
  }

  private boolean isCrowd(long sampledPhones) {
    return sampledPhones >= sampledK();
  }

  private int sampledK() {
    return Math.max(1, k >> thinning);
  }

  /** Keeps one phone in two to the power of {@code thinning}. */
  static boolean isSampled(long phone, int thinning) {
    return Long.numberOfLeadingZeros(HashCommon.murmurHash3(phone)) >= thinning;
  }

  private void recount() {
    size = times.values().stream().mapToLong(LongArrayList::size).sum();
  }
}
