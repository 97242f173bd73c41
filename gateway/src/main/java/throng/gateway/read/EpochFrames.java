package throng.gateway.read;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import throng.gateway.question.Window;
import throng.index.area.AreaException;
import throng.index.geometry.ReferenceFrame;
import throng.index.geometry.ReferenceFrames;
import throng.model.Catalog;
import throng.model.RuleChange;
import throng.protocol.EpochSummary;
import throng.protocol.ReadProtocol;

/**
 * Finds the frame in which a question is read: that of its window's last published epoch. It
 * decides the limits, a heat map's grid, and what is outside, so no later change of the rules
 * alters a closed answer. Use it on the loop.
 */
public final class EpochFrames {
  /** A window's own frame, and then those that have followed it, in order. */
  public record Choice(List<ReferenceFrame> frames) {
    public ReferenceFrame own() {
      return frames.get(0);
    }

    /** Reads a shape in the first frame that serves any of it, or throws as the last one does. */
    public <T> T firstServing(Function<ReferenceFrame, T> read) {
      for (ReferenceFrame frame : frames.subList(0, frames.size() - 1)) {
        try {
          return read.apply(frame);
        } catch (AreaException e) {
          if (e.kind() != AreaException.Kind.OUTSIDE) {
            throw e;
          }
        }
      }
      return read.apply(frames.get(frames.size() - 1));
    }
  }

  private final ManifestFollower follower;
  private final SummaryCache summaries;
  private final ReferenceFrames frames;

  EpochFrames(ManifestFollower follower, SummaryCache summaries) {
    this.follower = follower;
    this.summaries = summaries;
    frames = follower.frames();
  }

  /** That of the newest epoch. Any thread may ask. */
  public ReferenceFrame newest() {
    return follower.frame();
  }

  public CompletableFuture<Choice> of(Window window) {
    long epoch = Math.min(window.end() - 1, window.newest());
    return frame(epoch, epoch).thenApply(own -> withLater(own, epoch));
  }

  private Choice withLater(ReferenceFrame own, long epoch) {
    List<ReferenceFrame> choice = new ArrayList<>(List.of(own));
    if (!own.rules().equals(newest().rules())) {
      for (RuleChange change : Catalog.standing(follower.catalog().changes())) {
        if (change.from() > epoch && change.from() <= follower.range().newest()) {
          choice.add(frames.of(change.rules(frames.parameters())));
        }
      }
      choice.add(newest());
    }
    return new Choice(choice);
  }

  /**
   * Looks for the first manifest from an epoch on, in ever longer steps. Months may have none, and
   * all be cached.
   */
  private CompletableFuture<ReferenceFrame> frame(long epoch, long start) {
    long newest = follower.range().newest();
    for (long from = start; from < newest; ) {
      long step = from == epoch ? 1 : ReadProtocol.summariesAtOnce(newest(), 2 * (from - epoch));
      long to = Math.min(newest, from + step);
      CompletableFuture<List<EpochSummary>> read = read(from, to);
      if (!read.isDone() || read.isCompletedExceptionally() || !read.join().isEmpty()) {
        return read.thenCompose(
            found ->
                found.isEmpty()
                    ? frame(epoch, to)
                    : completedFuture(
                        frame(epoch, found.get(0).epoch(), frames.of(found.get(0).totals()))));
      }
      from = to;
    }
    return completedFuture(frame(epoch, newest, newest()));
  }

  private CompletableFuture<List<EpochSummary>> read(long from, long to) {
    return follower.propagation().read(to - 1, () -> summaries.read(from, to));
  }

  /** An epoch without a manifest has the catalog's rules, in the version that went on after it. */
  private ReferenceFrame frame(long epoch, long nextEpoch, ReferenceFrame next) {
    int version = next.rules().version();
    return nextEpoch == epoch || version == 1
        ? next
        : frames.of(follower.catalog().rulesAt(frames.parameters(), epoch).inVersion(version));
  }
}
