package throng.gateway.forecast;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.hash.HashCode;
import java.time.Instant;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongToDoubleFunction;
import java.util.stream.LongStream;
import throng.gateway.answer.Lessons;
import throng.gateway.question.QuestionWorker;
import throng.gateway.read.StorageReaders;
import throng.index.area.Area;
import throng.index.counts.Counts;
import throng.index.forecast.Experience;
import throng.index.forecast.Precedents;
import throng.index.forecast.Today;
import throng.index.history.History;
import throng.model.Epochs;
import throng.model.Parameters;
import throng.model.Placement;
import throng.protocol.EpochSummary;

/**
 * Reads the past of a <em>quick</em> forecast: today's last hours, and some minutes of a few
 * earlier days. Those are the same epochs for every area, so the gateway holds them as {@link
 * SampledEpochs}, and an area that it has never seen takes no call to storage.
 */
final class QuickReader {
  /** So many areas' readings are kept for the rest of their slot, at under a kilobyte each. */
  private static final int MAX_KEPT = 5000;

  private static final int MAX_SAMPLES = 4;

  private record SampleKey(SampledEpochs.Name name, long newestSlot) {}

  @SuppressWarnings("ArrayRecordComponent") // Nobody compares these.
  private record Sample(SampledEpochs.Name name, List<EpochSummary> summaries, long[] epochs) {}

  private record Key(HashCode subject, SampleKey sample, int slotsAhead) {}

  private final StorageReaders readers;
  private final SlotReader slots;
  private final Parameters parameters;
  private final Epochs epochs;
  private final SampledEpochs indexes;
  private final Cache<SampleKey, CompletableFuture<Sample>> samples =
      CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(MAX_SAMPLES).build();
  private final Cache<Key, LongToDoubleFunction> readings =
      CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(MAX_KEPT).build();

  QuickReader(StorageReaders readers, SlotReader slots, SampledEpochs indexes) {
    this.slots = slots;
    this.readers = readers;
    this.indexes = indexes;
    parameters = readers.follower().frames().parameters();
    epochs = parameters.epochs();
  }

  /** The people by epoch, or NaN. The subject's area is in the newest epoch's frame. */
  CompletableFuture<LongToDoubleFunction> read(
      Subject subject, long newest, int slotsAhead, QuestionWorker worker) {
    Area area = subject.area();
    Key key = new Key(subject.id(), sampleKey(area, newest, newest), slotsAhead);
    LongToDoubleFunction known = readings.getIfPresent(key);
    if (known != null) {
      return completedFuture(known);
    }
    prepareNextHour(area, newest);
    return sample(key.sample)
        .thenCompose(
            sample ->
                partitions(area, sample)
                    .thenCompose(all -> worker.compute(() -> count(area, key, sample, all))))
        .thenApply(
            people -> {
              readings.put(key, people);
              return people;
            });
  }

  /** Otherwise every question would wait for storage at the top of each hour. */
  @SuppressWarnings("FutureReturnValueIgnored") // The caches have it, and one that fails is redone.
  private void prepareNextHour(Area area, long newest) {
    long later = newest + epochs.perSlot();
    if (Experience.hourOf(epochs, later).isAfter(Experience.hourOf(epochs, newest))) {
      sample(sampleKey(area, later, newest)).thenCompose(sample -> partitions(area, sample));
    }
  }

  private CompletableFuture<List<History>> partitions(Area area, Sample sample) {
    return CrowdReader.joined(
        area.partitions().stream().map(at -> indexes.of(sample.name, sample.summaries, at)));
  }

  private LongToDoubleFunction count(Area area, Key key, Sample sample, List<History> partitions) {
    BitSet wanted = new BitSet();
    needed(sample.name, key.sample.newestSlot, key.slotsAhead)
        .mapToInt(epoch -> Arrays.binarySearch(sample.epochs, epoch))
        .filter(at -> at >= 0 && Lessons.teaches(area, sample.summaries.get(at)))
        .forEach(wanted::set);
    Counts counts = Counts.ofSome(0, wanted);
    partitions.forEach(partition -> partition.count(area, counts));
    float[] people = new float[sample.epochs.length];
    Arrays.fill(people, Float.NaN);
    for (int at = wanted.nextSetBit(0); at >= 0; at = wanted.nextSetBit(at + 1)) {
      EpochSummary own = sample.summaries.get(at);
      people[at] =
          (float)
              Lessons.of(area, counts, new EpochSummary(at, own.partitions(), own.totals()))
                  .people();
    }
    return epoch -> {
      int at = Arrays.binarySearch(sample.epochs, epoch);
      return at < 0 ? Double.NaN : people[at];
    };
  }

  /** The epochs that a forecast from some slot reads. */
  private LongStream needed(SampledEpochs.Name name, long slot, int slotsAhead) {
    LongStream ofDays =
        name.daysAgoMillis().stream()
            .flatMapToLong(
                ago -> Experience.slotsUnfitted(slot - ago / Epochs.SLOT_MILLIS, slotsAhead));
    return LongStream.concat(ofDays, Today.fewSlots(slot)).map(each -> each * epochs.perSlot());
  }

  /** For the hour of an epoch, as far as it is stored. */
  private SampleKey sampleKey(Area area, long epoch, long newest) {
    Instant hour = Experience.hourOf(epochs, epoch);
    List<Long> ago =
        Precedents.days(hour, readers.follower().catalog().timeZone(), Precedents.FEW_DAYS)
            .all()
            .stream()
            .map(Precedents.Precedent::millisAgo)
            .toList();
    long span = hour.toEpochMilli() / Placement.SPAN_MILLIS;
    // An hour that expires before all that it reads changes nothing.
    long firstNeeded = span - Collections.max(ago) / Placement.SPAN_MILLIS - 2;
    long firstHour = Math.max(slots.firstHour(), firstNeeded);
    return new SampleKey(
        new SampledEpochs.Name(
            readers.follower().history(), area.frame().rules(), firstHour, span, ago),
        epochs.slot(newest));
  }

  private CompletableFuture<Sample> sample(SampleKey key) {
    return CrowdReader.cached(samples, key, () -> find(key));
  }

  /** All that any forecast of the hour reads, but for gaps and epochs of other rules. */
  private CompletableFuture<Sample> find(SampleKey key) {
    long first = key.name.hour() * Experience.SLOTS_AN_HOUR;
    long oldest = key.name.firstHour() * readers.follower().frames().epochsPerSpan();
    return CrowdReader.joined(
            LongStream.range(first, first + Experience.SLOTS_AN_HOUR)
                .flatMap(slot -> needed(key.name, slot, Experience.HORIZONS))
                .filter(epoch -> epoch >= oldest && epochs.slot(epoch) <= key.newestSlot)
                .distinct()
                .sorted()
                .mapToObj(epoch -> readers.past().summaries(epoch, epoch + 1)))
        .thenApply(
            found -> {
              List<EpochSummary> alike =
                  found.stream()
                      .filter(at -> !at.gap())
                      .filter(at -> at.totals().rules(parameters).equals(key.name.rules()))
                      .toList();
              return new Sample(
                  key.name, alike, alike.stream().mapToLong(EpochSummary::epoch).toArray());
            });
  }
}
