package throng.gateway.forecast;

import static java.time.temporal.ChronoUnit.HOURS;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import com.google.common.hash.HashCode;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.DoubleConsumer;
import java.util.function.LongFunction;
import java.util.function.LongToDoubleFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import throng.gateway.answer.Answer;
import throng.gateway.answer.ForecastInputs;
import throng.gateway.answer.ForecastInputs.Recent;
import throng.gateway.answer.GridPast;
import throng.gateway.question.Cost;
import throng.gateway.question.GridQuestion;
import throng.gateway.question.QuestionPlan;
import throng.gateway.question.QuestionWorker;
import throng.gateway.question.Window;
import throng.gateway.read.EpochSnapshot;
import throng.gateway.read.PlaceHours;
import throng.gateway.read.StorageReaders;
import throng.index.area.Area;
import throng.index.forecast.Event;
import throng.index.forecast.Experience;
import throng.index.forecast.LeavingCrowds.Crowd;
import throng.index.forecast.Precedents;
import throng.index.forecast.Today;
import throng.index.forecast.UsualLevel;
import throng.index.places.Arrivals;
import throng.index.prediction.DualSpaceIndex;
import throng.index.zones.TimeZones;
import throng.model.Epochs;
import throng.model.Place;
import throng.model.PlaceBlock;
import throng.net.loop.Loop;
import throng.protocol.ReplicaReader;

/**
 * Reads what the forecast of an open window needs of the past. It gives all of that or fails, as
 * any read does, so that a forecast follows from the question and the stored counts alone.
 */
public final class ForecastReader {
  static final ReplicaReader.Timeouts TIMEOUTS = new ReplicaReader.Timeouts(100, 10_000);

  // An area that is larger changes smoothly, no crowd on foot fills it, and its days are dear to
  // read.
  static final int MAX_OUTLINE_CELLS = 256;
  private static final int MAX_PARTITIONS = 4;

  private static final int MAX_KINDS_OF_DAYS = 64;
  private static final int LEARNING_AHEAD_SLOTS = 5;

  /** So many subjects' last hours are kept, at about a kilobyte each. */
  private static final int MAX_TODAYS = 8000;

  private final StorageReaders readers;
  private final Epochs epochs;
  private final SlotReader slots;
  private final Experiences experiences;
  private final CrowdReader crowds;

  private final MarkCache marks;
  private final Cache<Days, TrainingSet> earlierDays =
      CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(MAX_KINDS_OF_DAYS).build();
  private final Cache<TodayKey, CompletableFuture<LongToDoubleFunction>> todays =
      CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(MAX_TODAYS).build();

  private record Days(int history, Instant hour, ZoneId zone, List<Integer> ago, long firstHour) {}

  private record TodayKey(HashCode subject, long slot, long firstHour) {}

  public ForecastReader(Loop loop, StorageReaders readers) {
    this.readers = readers;
    epochs = readers.follower().frames().epochs();
    slots = new SlotReader(readers);
    marks = new MarkCache(loop, readers, slots);
    experiences = new Experiences(loop, slots, marks, epochs);
    crowds = new CrowdReader(loop, readers);
  }

  /** What a plan is charged for the earlier days or events that this gateway has yet to read. */
  public double cost(QuestionPlan plan) {
    if (plan.window().closed() || !plan.estimates()) {
      return 0;
    }
    return cost(
        subject(plan, true), precedents(plan, plan.window().newest()), plan.window().newest());
  }

  double cost(Subject subject, List<TrainingSet> kinds, long newest) {
    return experiences.cost(subject, kinds.get(0), newest);
  }

  /** That of reading each so many epochs of some hours. */
  static double cost(Subject subject, long hours, int stride) {
    int read = subject.area().frame().epochsPerSpan() / stride;
    return subject.place() == null
        ? Cost.ofLessons(hours, read, partitions(subject.area()), subject.area().outlineCells())
        : Cost.ofLessons(hours, read, 1, 0);
  }

  /**
   * The {@link UsualLevel} of each point of a plan's series, or of its whole window if it has none.
   * It is null where no earlier week has data from the {@code earliest} epoch on.
   */
  public CompletableFuture<Supplier<List<Answer.Usual>>> usual(
      QuestionPlan plan, ZoneId zone, long earliest, QuestionWorker worker) {
    return usualReader(plan, zone, earliest).thenCompose(reader -> reader.read(worker));
  }

  /** That of the first manifest from an epoch on, which is the one that closed the epoch. */
  private CompletableFuture<Integer> estimatorFrom(long epoch, long reach, long newest) {
    long from = Math.max(epoch, readers.follower().range().oldest());
    if (from > newest) {
      return completedFuture(0);
    }
    return readers
        .past()
        .summaries(from, Math.min(from + reach, newest + 1))
        .thenCompose(
            found ->
                found.isEmpty()
                    ? estimatorFrom(from + reach, 2 * reach, newest)
                    : completedFuture(found.get(0).totals().estimator()));
  }

  /** What {@link #usual} is charged, for the hours that this gateway has yet to read. */
  public CompletableFuture<Double> usualCost(QuestionPlan plan, ZoneId zone) {
    return usualReader(plan, zone, Long.MIN_VALUE).thenApply(UsualReader::cost);
  }

  private CompletableFuture<UsualReader> usualReader(
      QuestionPlan plan, ZoneId zone, long earliest) {
    Window window = plan.window();
    return estimatorFrom(Math.min(window.end() - 1, window.newest()), 1, window.newest())
        .thenApply(estimator -> new UsualLevel(epochs, zone, /* byMarks= */ estimator < 2))
        .thenApply(
            level -> new UsualReader(slots, readers.follower().history(), plan, level, earliest));
  }

  /** The past of an open window whose area has worked out its partitions. */
  public CompletableFuture<ForecastInputs> read(
      QuestionPlan plan, EpochSnapshot newest, QuestionWorker worker) {
    Place named = Iterables.getLast(plan.parts()).place();
    Subject subject =
        subject(plan, named != null && newest.summary().has(PlaceBlock.partitionOf(named.id())));
    long epoch = newest.summary().epoch();
    CompletableFuture<Recent> recent = recent(subject, epoch, worker);
    List<TrainingSet> kinds = precedents(plan, epoch);
    CompletableFuture<Experience> experience = experience(subject, kinds, epoch, worker);
    CompletableFuture<LongToDoubleFunction> today = today(subject, experience, epoch, worker);
    if (experience.isDone() || Experiences.usesTiles(subject, kinds.get(0))) {
      learnAhead(subject, plan, epoch);
    }
    CompletableFuture<List<Crowd>> near =
        isLarge(plan.area())
            ? completedFuture(List.of())
            : crowds.near(plan.area().within(newest.frame()), newest);
    CompletableFuture<Double> phones = phones(newest, worker);
    return CompletableFuture.allOf(recent, today, experience, near, phones)
        .thenApply(
            done ->
                new ForecastInputs(
                    recent.join(), today.join(), experience.join(), near.join(), phones.join()));
  }

  /**
   * The past of a heat map that is predicted from an epoch on its grid.
   *
   * @param charge takes the cost of the cells that are read one by one, which is known only later
   */
  public CompletableFuture<GridPast> read(
      GridQuestion question,
      Window window,
      EpochSnapshot newest,
      QuestionWorker worker,
      DoubleConsumer charge) {
    long epoch = window.newest();
    List<Event> events = question.events().at(epochs, epoch);
    List<TrainingSet> few = precedents(events, question.allowed(Precedents.FEW_DAYS), epoch);
    CompletableFuture<GridPast> ofAll =
        new GridReader(readers, question, newest, worker)
            .read(
                Lists.transform(few, kind -> kind.precedents.withFewestPatternDays()),
                window.first(),
                crowds,
                phones(newest, worker));
    if (question.cellOutline() > MAX_OUTLINE_CELLS) {
      return ofAll;
    }
    List<TrainingSet> all = precedents(events, question.allowed(Precedents.ALL_DAYS), epoch);
    int history = readers.follower().history();
    return ofAll.thenCompose(
        past -> new CellReader(this, history, epoch, all, worker, charge).addTo(past, question));
  }

  private CompletableFuture<Double> phones(EpochSnapshot newest, QuestionWorker worker) {
    return readers.phones().in(newest.summary(), TIMEOUTS, worker);
  }

  CompletableFuture<Recent> recent(Subject subject, long newest, QuestionWorker worker) {
    Place place = subject.place();
    long oldest = readers.follower().range().oldest();
    if (place == null) {
      long from = Math.max(oldest, newest - epochs.perSlot());
      return readers
          .past()
          .read(subject.area(), from, newest + 1, TIMEOUTS, worker)
          .thenApply(cells -> new Recent(cells, null));
    }
    long from = Math.max(oldest, newest - (long) Arrivals.SLOTS * epochs.perSlot());
    PlaceHours hours = readers.places().open(place);
    return readers
        .places()
        .read(hours, from, newest + 1, TIMEOUTS)
        .thenApply(
            summaries ->
                new Recent(
                    List.of(),
                    new ForecastInputs.OwnCounts(hours, summaries, readers.follower().frames())));
  }

  /** The last hours' marks, and every epoch since shortly before a train that is due. */
  CompletableFuture<LongToDoubleFunction> today(
      Subject subject,
      CompletableFuture<Experience> experience,
      long newest,
      QuestionWorker worker) {
    long slot = epochs.slot(newest);
    long mark = slot * epochs.perSlot();
    CompletableFuture<SlotReader.People> between =
        experience.thenCompose(
            learned -> {
              List<Range<Long>> watched =
                  learned.watchedFrom(epochs, newest).stream()
                      .mapToObj(from -> Range.closed(epochs.slot(from), slot))
                      .toList();
              return slots.read(subject, slots.hours(watched, mark), 1, mark, TIMEOUTS, worker);
            });
    return todaysMarks(subject, newest, worker).thenCombine(between, Experiences::either);
  }

  private CompletableFuture<LongToDoubleFunction> todaysMarks(
      Subject subject, long newest, QuestionWorker worker) {
    long slot = epochs.slot(newest);
    return Futures.cached(
        todays,
        new TodayKey(subject.id(), slot, slots.firstHour()),
        () ->
            read(
                subject,
                slots.hours(List.of(Range.closed(slot - Today.SLOTS, slot)), newest),
                newest,
                worker));
  }

  private CompletableFuture<LongToDoubleFunction> read(
      Subject subject, List<Long> hours, long newest, QuestionWorker worker) {
    if (!subject.suitsTiles()) {
      return slots
          .read(subject, hours, epochs.perSlot(), newest, TIMEOUTS, worker)
          .thenApply(LongToDoubleFunction.class::cast);
    }
    return marks
        .read(
            subject.area(),
            Lists.transform(hours, hour -> slots.together(List.of(hour), newest)),
            TIMEOUTS,
            worker)
        .thenCompose(
            parts ->
                worker.compute(
                    () ->
                        new AreaSeries(epochs, parts, List.of(), slots.estimated)
                            .today(epochs.slot(newest))));
  }

  /**
   * Reads the earlier days that forecasts in an epoch's hour would wait for. Of tiles, which all
   * areas share, it also reads today's marks, and the next hour's days if that is near.
   */
  public CompletableFuture<?> readPast(Area area, @Nullable Place place, long epoch) {
    Subject subject = Subject.of(area, place, readers.follower().history());
    List<Integer> days = isLarge(area) ? Precedents.FEW_DAYS : Precedents.ALL_DAYS;
    LongFunction<CompletableFuture<?>> read =
        at ->
            experiences.prepare(
                subject,
                precedents(List.of(), days, at).get(0),
                readers.follower().range().newest());
    if (place != null) {
      return read.apply(epoch);
    }
    long next = nextHour(epoch);
    return CompletableFuture.allOf(
        read.apply(epoch),
        epoch < next - (long) LEARNING_AHEAD_SLOTS * epochs.perSlot()
            ? completedFuture(null)
            : read.apply(next),
        todaysMarks(subject, readers.follower().range().newest(), experiences.background));
  }

  private long nextHour(long epoch) {
    return epochs.at(Experience.hourOf(epochs, epoch).plus(1, HOURS).toEpochMilli());
  }

  /** How many earlier epochs of drawn areas it has had estimated in full, which is what is dear. */
  public long estimated() {
    return slots.estimated.sum();
  }

  /** About how much of the heap the tiles that drawn areas learn from take. */
  public long heldBytes() {
    return marks.heapBytes();
  }

  /**
   * Starts on the next hour of a subject that is asked about again, or whose tiles others share.
   * Otherwise a board of many places would wait for all of them at the top of each hour.
   */
  private void learnAhead(Subject subject, QuestionPlan plan, long newest) {
    long next = nextHour(newest);
    // Each subject has a moment of its own in the hour's second half, which spreads the work.
    long ahead = 1L + Math.floorMod(subject.id().asInt(), LEARNING_AHEAD_SLOTS * epochs.perSlot());
    if (newest >= next - epochs.perSlot() - ahead) {
      experiences.prepareIfIdle(subject, precedents(plan, next).get(0), newest);
    }
  }

  /** That of the first kind of precedent that has any data. */
  CompletableFuture<Experience> experience(
      Subject subject, List<TrainingSet> kinds, long newest, QuestionWorker worker) {
    return experiences
        .of(subject, kinds.get(0), newest, worker)
        .thenCompose(
            learned ->
                learned.precedents() > 0 || kinds.size() == 1
                    ? completedFuture(learned)
                    : experience(subject, kinds.subList(1, kinds.size()), newest, worker));
  }

  private List<TrainingSet> precedents(QuestionPlan plan, long newest) {
    List<Integer> days = plan.daysAgo();
    return precedents(plan.events(), isLarge(plan.area()) ? few(days) : days, newest);
  }

  private static List<Integer> few(List<Integer> allowed) {
    return Precedents.FEW_DAYS.stream().filter(allowed::contains).toList();
  }

  /** Earlier events, if one shapes the crowd now, and then earlier days. */
  private List<TrainingSet> precedents(List<Event> events, List<Integer> daysAgo, long newest) {
    Instant hour = Experience.hourOf(epochs, newest);
    long keptMillis =
        hour.toEpochMilli()
            - epochs.startMillis(
                (slots.firstHour() - 1) * readers.follower().frames().epochsPerSpan());
    ZoneId zone = TimeZones.ofCluster(readers.follower().catalog(), Place.FOREVER);
    int mostDays = Iterables.getLast(daysAgo, 0);
    // Whoever skips days, because each is dear, can't afford every epoch of any.
    boolean betweenMarks = daysAgo.size() == mostDays;
    Days kind = new Days(readers.follower().history(), hour, zone, daysAgo, slots.firstHour());
    TrainingSet known = earlierDays.getIfPresent(kind);
    TrainingSet days =
        known != null
            ? known
            : new TrainingSet(
                slots, hour, Precedents.days(hour, zone, daysAgo).within(keptMillis), betweenMarks);
    if (known == null) {
      earlierDays.put(kind, days);
    }
    return Precedents.events(epochs.start(newest), events)
        .map(earlier -> earlier.within(keptMillis).latest(daysAgo.size()))
        .map(earlier -> earlier.withPatterns(hour, zone, events, mostDays))
        .map(
            earlier ->
                List.of(new TrainingSet(slots, hour, earlier, /* betweenMarks= */ true), days))
        .orElse(List.of(days));
  }

  /** Takes whether the newest epoch has a block for the place, if the plan has one. */
  private Subject subject(QuestionPlan plan, boolean stored) {
    Place place = Iterables.getLast(plan.parts()).place();
    boolean counted =
        stored && place != null && place.countedIn(epochs.slot(plan.window().newest()));
    return Subject.of(plan.area(), counted ? place : null, readers.follower().history());
  }

  private static boolean isLarge(Area area) {
    return area.outlineCells() > MAX_OUTLINE_CELLS || partitions(area) > MAX_PARTITIONS;
  }

  /** Those that its envelope meets, which is quick to tell. */
  private static int partitions(Area area) {
    return DualSpaceIndex.reach(area.frame(), area.shape().envelope(), 0).size();
  }
}
