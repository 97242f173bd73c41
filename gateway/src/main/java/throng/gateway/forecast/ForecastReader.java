package throng.gateway.forecast;

import static java.time.temporal.ChronoUnit.HOURS;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.Iterables;
import com.google.common.collect.Range;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.DoubleConsumer;
import java.util.function.LongToDoubleFunction;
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

  private final StorageReaders readers;
  private final Epochs epochs;
  private final SlotReader slots;
  private final Experiences experiences;
  private final CrowdReader crowds;

  /** Every question of an hour has the same, and they take longer to find than a count. */
  private final LoadingCache<Days, Precedents> earlierDays =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumSize(MAX_KINDS_OF_DAYS)
          .build(CacheLoader.from(Days::precedents));

  private record Days(Instant hour, ZoneId zone, List<Integer> ago, long keptMillis) {
    Precedents precedents() {
      return Precedents.days(hour, zone, ago).within(keptMillis);
    }
  }

  public ForecastReader(Loop loop, StorageReaders readers) {
    this.readers = readers;
    epochs = readers.follower().frames().epochs();
    slots = new SlotReader(readers);
    experiences = new Experiences(loop, slots, epochs);
    crowds = new CrowdReader(loop, readers);
  }

  /** What a plan is charged for the earlier days or events that this gateway has yet to read. */
  public double cost(QuestionPlan plan) {
    if (plan.window().closed()) {
      return 0;
    }
    return cost(
        subject(plan, true), precedents(plan, plan.window().newest()), plan.window().newest());
  }

  double cost(Subject subject, List<Precedents> kinds, long newest) {
    return cost(subject, experiences.unread(subject, kinds.get(0), newest));
  }

  static double cost(Subject subject, long hours) {
    return subject.place() == null
        ? Cost.ofLessons(hours, partitions(subject.area()), subject.area().outlineCells())
        : Cost.ofLessons(hours, 1, 0);
  }

  /**
   * The {@link UsualLevel} of each point of a plan's series, or of its whole window if it has none.
   * It is null where no earlier week has data from the {@code earliest} epoch on.
   */
  public CompletableFuture<List<Answer.Usual>> usual(
      QuestionPlan plan, ZoneId zone, long earliest, QuestionWorker worker) {
    return usualReader(plan, zone, earliest).read(worker);
  }

  /** What {@link #usual} is charged, for the hours that this gateway has yet to read. */
  public double usualCost(QuestionPlan plan, ZoneId zone) {
    return usualReader(plan, zone, Long.MIN_VALUE).cost();
  }

  private UsualReader usualReader(QuestionPlan plan, ZoneId zone, long earliest) {
    return new UsualReader(
        slots, readers.follower().history(), plan, new UsualLevel(epochs, zone), earliest);
  }

  /** The past of an open window whose area has worked out its partitions. */
  public CompletableFuture<ForecastInputs> read(
      QuestionPlan plan, EpochSnapshot newest, QuestionWorker worker) {
    Place named = Iterables.getLast(plan.parts()).place();
    Subject subject =
        subject(plan, named != null && newest.summary().has(PlaceBlock.partitionOf(named.id())));
    long epoch = newest.summary().epoch();
    CompletableFuture<Recent> recent = recent(subject, epoch, worker);
    CompletableFuture<LongToDoubleFunction> today = today(subject, epoch, worker);
    CompletableFuture<Experience> experience = experience(subject, precedents(plan, epoch), epoch);
    if (experience.isDone()) {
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
    List<Precedents> few = precedents(events, question.allowed(Precedents.FEW_DAYS), epoch);
    CompletableFuture<GridPast> ofAll =
        new GridReader(readers, question, newest, worker)
            .read(few, window.first(), crowds, phones(newest, worker));
    if (question.cellOutline() > MAX_OUTLINE_CELLS) {
      return ofAll;
    }
    List<Precedents> all = precedents(events, question.allowed(Precedents.ALL_DAYS), epoch);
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

  CompletableFuture<LongToDoubleFunction> today(
      Subject subject, long newest, QuestionWorker worker) {
    long slot = epochs.slot(newest);
    List<Long> hours = slots.hours(List.of(Range.closed(slot - Today.SLOTS, slot)), newest);
    return slots
        .read(subject, hours, epochs.perSlot(), newest, TIMEOUTS, worker)
        .thenApply(LongToDoubleFunction.class::cast);
  }

  /**
   * Starts on the next hour of a subject that is asked about again. Otherwise a board of many
   * places would wait for all of them at the top of each hour.
   */
  private void learnAhead(Subject subject, QuestionPlan plan, long newest) {
    long next = epochs.at(Experience.hourOf(epochs, newest).plus(1, HOURS).toEpochMilli());
    // Each subject has a moment of its own in the hour's second half, which spreads the work.
    long ahead = 1L + Math.floorMod(subject.id().asInt(), LEARNING_AHEAD_SLOTS * epochs.perSlot());
    if (newest >= next - epochs.perSlot() - ahead) {
      experiences.prepare(subject, precedents(plan, next).get(0), next, newest);
    }
  }

  /** That of the first kind of precedent that has any data. */
  CompletableFuture<Experience> experience(Subject subject, List<Precedents> kinds, long newest) {
    return experiences
        .of(subject, kinds.get(0), newest)
        .thenCompose(
            learned ->
                learned.precedents() > 0 || kinds.size() == 1
                    ? completedFuture(learned)
                    : experience(subject, kinds.subList(1, kinds.size()), newest));
  }

  private List<Precedents> precedents(QuestionPlan plan, long newest) {
    List<Integer> days = plan.daysAgo();
    return precedents(plan.events(), isLarge(plan.area()) ? few(days) : days, newest);
  }

  private static List<Integer> few(List<Integer> allowed) {
    return Precedents.FEW_DAYS.stream().filter(allowed::contains).toList();
  }

  /** Earlier events, if one shapes the crowd now, and then earlier days. */
  private List<Precedents> precedents(List<Event> events, List<Integer> daysAgo, long newest) {
    Instant hour = Experience.hourOf(epochs, newest);
    long keptMillis =
        hour.toEpochMilli()
            - epochs.startMillis(
                (slots.firstHour() - 1) * readers.follower().frames().epochsPerSpan());
    Precedents days =
        earlierDays.getUnchecked(
            new Days(hour, readers.follower().catalog().timeZone(), daysAgo, keptMillis));
    return Precedents.events(epochs.start(newest), events)
        .map(earlier -> List.of(earlier.within(keptMillis).latest(daysAgo.size()), days))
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
