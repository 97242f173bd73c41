package throng.cli.feed;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;
import java.util.List;
import throng.cli.feed.Timeline.Fall;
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

  /** Time never leaps further unasked. */
  static final Duration LEAP = Duration.ofDays(1);

  /** Simulated recordings are often dated ahead, but misread dates are further off than this. */
  private static final Duration FIRST_LEAP = Duration.ofDays(5 * 366);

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
    if (!row.placed() || !isSampled(row.phone())) {
      return;
    }
    times.computeIfAbsent(row.phone(), phone -> new LongArrayList(1)).add(row.timeMillis());
    if (++size > MAX_TIMES || times.size() > MAX_PHONES) {
      thinning++;
      times.keySet().removeIf((long phone) -> !isSampled(phone));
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
   * @param through time will go no further for now, so that a later doubt does not matter yet
   */
  Span span(long clock, long through) throws TimeInDoubt {
    if (stated.start && stated.end) {
      return new Span(Long.MIN_VALUE, Long.MAX_VALUE);
    }
    List<Track> all =
        times.values().stream().map(each -> Track.of(each.toLongArray(), epochs, window)).toList();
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
    checkLeaps(within(tracks, span), span, clock);
    if (!stated.end) {
      checkEnds(tracks, span, clock, through);
    }
    checkStrays(tracks, span, clock, through);
    return span;
  }

  /**
   * A wrong clock shifts a phone's reports, and does not stretch them. So phones that report for
   * longer than the crowd, such as a stadium's neighbours, show that the recording is longer too.
   */
  private Span crowdsSpan(List<Track> tracks) {
    Timeline timeline = new Timeline(tracks, window, stated.end ? 1 : sampledK());
    long end = timeline.end();
    long start = -timeline.reversed().end();
    Span span = new Span(Math.min(start, end), Math.max(start, end));
    List<Track> longer = tracks.stream().filter(each -> each.length() >= span.length()).toList();
    return isCrowd(longer.size()) && longer.size() < tracks.size()
        ? span.with(crowdsSpan(longer))
        : span;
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
      if (last + 1 == every.length || every[last + 1] - every[last] > inEpochs(LEAP)) {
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
      throw new TimeInDoubt("it starts over five years from now", span, Span.EMPTY);
    }
    long most = stated.end ? parameters.retentionMillis() / epochs.lengthMillis() : 0;
    long before = stated.end ? Epochs.NONE : clock;
    for (long epoch : Timeline.epochsOf(tracks)) {
      if (before != Epochs.NONE && epoch - before > Math.max(most, inEpochs(LEAP))) {
        throw new TimeInDoubt(
            "time would leap from %s to %s".formatted(epochs.start(before), epochs.start(epoch)),
            span,
            Span.EMPTY);
      }
      before = Math.max(before, epoch);
    }
  }

  private void checkEnds(List<Track> tracks, Span span, long clock, long through)
      throws TimeInDoubt {
    double[] lengths = tracks.stream().mapToDouble(Track::length).sorted().toArray();
    long proved = Math.max(0, (long) lengths[Math.max(0, lengths.length - sampledK())] - 1);
    Timeline timeline = new Timeline(tracks, window, sampledK());
    Fall end = timeline.greatestFall(new Span(span.first() + proved, span.last()));
    Span backwards = new Span(proved - span.last(), -Math.max(clock, span.first()));
    Fall start = stated.start ? Fall.NONE : timeline.reversed().greatestFall(backwards);
    Span narrow =
        new Span(
            start.phones() > 0 ? -start.epoch() : span.first(),
            end.phones() > 0 ? end.epoch() : span.last());
    // One group of wrong clocks makes a rise and a fall too, but closer than its phones last.
    boolean both = narrow.length() > proved;
    boolean endInDoubt = end.phones() > 0 && end.epoch() < through;
    if (start.phones() > (endInDoubt ? end.phones() : 0)) {
      throw new TimeInDoubt(
          "many phones start at %s, so those before them may have slow clocks"
              .formatted(epochs.start(-start.epoch())),
          span,
          both ? narrow : new Span(narrow.first(), span.last()));
    }
    if (endInDoubt) {
      throw new TimeInDoubt(
          "many phones stop at %s, so those that go on may have fast clocks"
              .formatted(epochs.start(end.epoch() + 1)),
          span,
          both ? narrow : new Span(span.first(), narrow.last()));
    }
  }

  /**
   * A thin start or end looks like wrong clocks in each of its epochs, but adds up to more than
   * they do.
   */
  private void checkStrays(List<Track> tracks, Span span, long clock, long through)
      throws TimeInDoubt {
    List<Track> before = within(tracks, new Span(clock, span.first() - 1));
    List<Track> after = within(tracks, new Span(span.last() + 1, through));
    Span whole = span;
    for (List<Track> strays : List.of(before, after)) {
      if (isCrowd(new Attendance(strays, window).peak())
          && exceedsWrongClocks(strays.size(), tracks.size())
          && reports(strays) * WRONG_ONE_IN > reports(tracks)) {
        whole = whole.with(crowdsSpan(strays));
      }
    }
    if (!whole.equals(span)) {
      throw new TimeInDoubt(
          "over 2%% of the phones report outside its busy time, %s to %s, and may have wrong clocks"
              .formatted(epochs.start(span.first()), epochs.start(span.last() + 1)),
          whole,
          span);
    }
  }

  /** Chance, which picks the sample and the riders, is allowed three deviations. */
  private static boolean exceedsWrongClocks(int phones, int all) {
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

  private boolean isSampled(long phone) {
    return Long.numberOfLeadingZeros(HashCommon.murmurHash3(phone)) >= thinning;
  }

  private void recount() {
    size = times.values().stream().mapToLong(LongArrayList::size).sum();
  }
}
