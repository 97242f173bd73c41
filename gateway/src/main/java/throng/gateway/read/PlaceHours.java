package throng.gateway.read;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import throng.index.places.PlaceHistory;
import throng.index.places.PlaceSample;
import throng.model.Epochs;
import throng.model.Place;

/**
 * The hours of one place that a question has read. Only a few are unpacked at a time, so a year
 * takes under 50 MB. One thread may use it at a time.
 */
public final class PlaceHours implements PlaceHistory {
  /** All that the visitors of a day need. */
  private static final int MAX_UNPACKED = 28;

  private final Place place;
  private final Epochs epochs;
  private final int epochsPerSpan;
  private final NavigableMap<Long, PlaceHour> hours;
  private final Map<Long, @Nullable PlaceSample[]> unpacked = new LinkedHashMap<>();

  /** The span that was used last. Epochs are nearly always asked for in order. */
  private @Nullable PlaceSample[] current = {};

  private long currentStart;

  PlaceHours(Place place, Epochs epochs, int epochsPerSpan) {
    this(place, epochs, epochsPerSpan, new TreeMap<>());
  }

  private PlaceHours(
      Place place, Epochs epochs, int epochsPerSpan, NavigableMap<Long, PlaceHour> hours) {
    this.hours = hours;
    this.epochs = epochs;
    this.place = place;
    this.epochsPerSpan = epochsPerSpan;
  }

  /** The same hours. While that is in use, this must not be. */
  public PlaceHours forAnotherThread() {
    PlaceHours other = new PlaceHours(place, epochs, epochsPerSpan, hours);
    other.unpacked.putAll(unpacked);
    return other;
  }

  /** The hours that it has so far. */
  public PlaceHours copy() {
    return new PlaceHours(place, epochs, epochsPerSpan, new TreeMap<>(hours));
  }

  public Place place() {
    return place;
  }

  /** An epoch's sample, if the place was counted in it. */
  public @Nullable PlaceSample at(long epoch) {
    if (epoch < currentStart || epoch >= currentStart + current.length) {
      currentStart = span(epoch) * epochsPerSpan;
      current = samples(span(epoch));
    }
    int at = (int) (epoch - currentStart);
    return at < current.length ? current[at] : null;
  }

  @Override
  public @Nullable PlaceSample first(long from, long to) {
    if (from < to && at(from) != null) {
      return at(from);
    }
    for (Long span = hours.ceilingKey(span(from));
        span != null && span * epochsPerSpan < to;
        span = hours.higherKey(span)) {
      for (long epoch = start(span, from); epoch < end(span, to); epoch++) {
        PlaceSample sample = at(epoch);
        if (sample != null) {
          return sample;
        }
      }
    }
    return null;
  }

  @Override
  public @Nullable PlaceSample last(long from, long to) {
    for (Long span = hours.floorKey(span(to - 1));
        span != null && span >= span(from);
        span = hours.lowerKey(span)) {
      for (long epoch = end(span, to) - 1; epoch >= start(span, from); epoch--) {
        PlaceSample sample = at(epoch);
        if (sample != null) {
          return sample;
        }
      }
    }
    return null;
  }

  /** Takes an hour, unless more of it is here already. */
  void add(PlaceHour hour) {
    long span = hour.slice().span();
    hours.merge(
        span, hour, (a, b) -> a.slice().epochs().length() < b.slice().epochs().length() ? b : a);
    unpacked.remove(span);
    current = new PlaceSample[0];
  }

  private @Nullable PlaceSample[] samples(long span) {
    @Nullable PlaceSample[] samples = unpacked.get(span);
    if (samples == null) {
      if (unpacked.size() == MAX_UNPACKED) {
        unpacked.remove(unpacked.keySet().iterator().next());
      }
      PlaceHour hour = hours.get(span);
      samples =
          hour == null ? new PlaceSample[0] : hour.unpack(place, epochs, span * epochsPerSpan);
      unpacked.put(span, samples);
    }
    return samples;
  }

  private long span(long epoch) {
    return Math.floorDiv(epoch, epochsPerSpan);
  }

  private long start(long span, long from) {
    return Math.max(from, span * epochsPerSpan);
  }

  private long end(long span, long to) {
    return Math.min(to, (span + 1) * epochsPerSpan);
  }
}
