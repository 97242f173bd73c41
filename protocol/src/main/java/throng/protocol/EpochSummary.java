package throng.protocol;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import throng.model.Box;
import throng.model.FormatException;
import throng.model.Input;
import throng.model.Manifest;
import throng.model.Output;
import throng.model.PlaceCount;
import throng.model.Rest;

/** What a count needs of a {@link Manifest}: about 4 bytes on the wire, in place of 340. */
public record EpochSummary(
    long epoch,
    boolean gap,
    @Nullable Rest rest,
    int wholeShards,
    int shards,
    List<PlaceCount> places) {
  static final VarintCodec<List<EpochSummary>> WIRE =
      new VarintCodec<>(EpochSummary::writeAll, EpochSummary::readAll);

  // Flags that say which fields follow; the others are as in the summary before.
  private static final int GAP = 1;
  private static final int SKIPS = 2;
  private static final int NEW_BOX = 4;
  private static final int NEW_COVERAGE = 8;
  private static final int PLACES = 16;

  private static final EpochSummary START = new EpochSummary(0, true, null, 0, 0, List.of());

  public static EpochSummary of(Manifest manifest) {
    return new EpochSummary(
        manifest.epoch(),
        manifest.gap(),
        manifest.rest(),
        manifest.wholeShards(),
        manifest.shards(),
        manifest.places());
  }

  /** This, with the counts of only those places whose ids are wanted. */
  public EpochSummary withPlaces(IntPredicate wanted) {
    List<PlaceCount> kept = places.stream().filter(count -> wanted.test(count.place())).toList();
    return new EpochSummary(
        epoch, gap, rest, wholeShards, shards, kept.isEmpty() ? List.of() : kept);
  }

  public double coverage() {
    return (double) wholeShards / shards;
  }

  private static void writeAll(List<EpochSummary> summaries, Output out) {
    out.unsigned(summaries.size());
    EpochSummary last = START;
    for (EpochSummary summary : summaries) {
      summary.write(last, out);
      last = summary;
    }
  }

  private static List<EpochSummary> readAll(Input in) {
    List<EpochSummary> summaries = new ArrayList<>();
    EpochSummary last = START;
    for (int left = in.upTo(ReadProtocol.MAX_SUMMARIES); left > 0; left--) {
      last = read(last, in);
      summaries.add(last);
    }
    return summaries;
  }

  private void write(EpochSummary last, Output out) {
    boolean skips = epoch != last.epoch + 1;
    Box newBox =
        rest == null || (last.rest != null && rest.box().equals(last.rest.box()))
            ? null
            : rest.box();
    boolean newCoverage = wholeShards != last.wholeShards || shards != last.shards;
    out.unsigned(
        (gap ? GAP : 0)
            | (skips ? SKIPS : 0)
            | (newBox != null ? NEW_BOX : 0)
            | (newCoverage ? NEW_COVERAGE : 0)
            | (places.isEmpty() ? 0 : PLACES));
    out.unsigned(rest == null ? 0 : rest.weight());
    if (skips) {
      out.signed(epoch - last.epoch);
    }
    if (newBox != null) {
      newBox.write(out);
    }
    if (newCoverage) {
      out.unsigned(wholeShards).unsigned(shards);
    }
    if (!places.isEmpty()) {
      PlaceCount.writeAll(places, out);
    }
  }

  private static EpochSummary read(EpochSummary last, Input in) {
    int flags = in.upTo(2 * PLACES - 1);
    int weight = in.upTo(Integer.MAX_VALUE);
    long epoch = last.epoch + ((flags & SKIPS) != 0 ? in.signed() : 1);
    Rest rest = null;
    if ((flags & NEW_BOX) != 0) {
      rest = new Rest(Box.read(in), weight);
    } else if (weight > 0) {
      if (last.rest == null) {
        throw FormatException.corrupt("a rest object has no box");
      }
      rest = new Rest(last.rest.box(), weight);
    }
    boolean newCoverage = (flags & NEW_COVERAGE) != 0;
    return new EpochSummary(
        epoch,
        (flags & GAP) != 0,
        rest,
        newCoverage ? in.upTo(Integer.MAX_VALUE) : last.wholeShards,
        newCoverage ? in.upTo(Integer.MAX_VALUE) : last.shards,
        (flags & PLACES) != 0 ? PlaceCount.readAll(in) : List.of());
  }
}
