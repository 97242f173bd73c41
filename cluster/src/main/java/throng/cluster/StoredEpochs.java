package throng.cluster;

import com.google.common.collect.Range;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import throng.model.Catalog;
import throng.model.Epochs;
import throng.model.Manifest;
import throng.model.ManifestId;
import throng.model.Role;
import throng.model.Signed;
import throng.net.CallException;
import throng.net.Endpoint;
import throng.net.Method;
import throng.protocol.Anchored;
import throng.protocol.BlockReader;
import throng.protocol.BlockReader.StoredEpoch;
import throng.protocol.Reading;
import throng.protocol.Replicas;
import throng.protocol.Summary;

/** Reads what storage holds. It skips declared gaps, and needs no proxy and no gateway. */
public final class StoredEpochs {
  /** Bounds the blocks in memory. */
  private static final int EPOCHS_AT_ONCE = 30;

  private static final long WATCH_TIMEOUT_MILLIS = Reading.WATCH_MILLIS + 2_000;
  private static final Replicas.Patience PATIENCE = new Replicas.Patience(1_000, 20_000);

  /**
   * The epochs that can be read. All are {@link Epochs#NONE} until one is published.
   *
   * @param expiredBefore epochs before this one have expired
   */
  public record Extent(long oldest, long newest, long expiredBefore) {}

  /** Takes what was read, in order of time. */
  public interface Sink<T> {
    void accept(T value) throws IOException;
  }

  private final Endpoint endpoint;
  private final Catalog catalog;
  private final Extent extent;
  private final ManifestId anchor;
  private final Replicas replicas;

  /** Asks storage how far its history reaches now; later epochs are not read. */
  public StoredEpochs(Operator operator) throws IOException {
    endpoint = operator.endpoint();
    Catalog catalog = operator.knownCatalog();
    long oldest = Long.MAX_VALUE;
    Manifest newest = null;
    for (Reading.News news : askAll(catalog)) {
      if (news.catalog() != null) {
        Catalog other = Catalog.decode(verified(news.catalog()));
        catalog = other.version() > catalog.version() ? other : catalog;
      }
      if (news.manifest() != null) {
        Manifest manifest = Manifest.decode(verified(news.manifest()));
        newest = newest == null || manifest.epoch() > newest.epoch() ? manifest : newest;
        oldest = Math.min(oldest, news.oldest() == Epochs.NONE ? manifest.epoch() : news.oldest());
      }
    }
    extent =
        newest == null
            ? new Extent(Epochs.NONE, Epochs.NONE, Epochs.NONE)
            : new Extent(
                Math.max(oldest, newest.expiredBefore()), newest.epoch(), newest.expiredBefore());
    anchor = newest == null ? ManifestId.NONE : newest.id();
    this.catalog = catalog;
    replicas = new Replicas(endpoint.loop(), catalog, operator.parameters().epochs());
  }

  private List<Reading.News> askAll(Catalog catalog) throws IOException {
    Reading.Seen seen = new Reading.Seen(Epochs.NONE, catalog.version());
    List<CompletableFuture<Reading.News>> calls =
        catalog.nodes(Role.STORAGE).stream()
            .map(
                server ->
                    endpoint.network().call(server, Reading.WATCH, seen, WATCH_TIMEOUT_MILLIS))
            .toList();
    List<Reading.News> answers = new ArrayList<>();
    String failure = "";
    for (CompletableFuture<Reading.News> call : calls) {
      try {
        answers.add(Operator.await(call));
      } catch (CallException e) {
        failure = e.getMessage();
      }
    }
    if (2 * answers.size() <= calls.size()) {
      throw new IOException(
          "only %d of %d storage servers answer, and it takes a majority (%s)"
              .formatted(answers.size(), calls.size(), failure));
    }
    return answers;
  }

  private byte[] verified(Signed signed) throws IOException {
    if (!signed.verify(endpoint.credentials().publisherKey())) {
      throw new IOException("a storage server sent something that the proxies did not sign");
    }
    return signed.content();
  }

  /** The newest catalog that storage or the operator has. */
  public Catalog catalog() {
    return catalog;
  }

  /** The newest manifest. Only what it vouches for is read. */
  public ManifestId anchor() {
    return anchor;
  }

  public Extent extent() {
    return extent;
  }

  /** Reads the epochs from {@code first} to {@code last}, both included, that have a manifest. */
  public void read(long first, long last, Sink<StoredEpoch> sink) throws IOException {
    BlockReader reader = new BlockReader(endpoint.network(), replicas, anchor);
    long[] unread = {first};
    summaries(
        Reading.SUMMARIES,
        Reading.MAX_SUMMARIES,
        first,
        last,
        summary -> {
          if (summary.epoch() >= unread[0]) {
            long end =
                1 + Math.min(summary.epoch() + EPOCHS_AT_ONCE, Math.min(last, extent.newest));
            long to = catalog.outsideGaps(summary.epoch(), end).get(0).upperEndpoint();
            for (StoredEpoch epoch : onLoop(() -> reader.read(summary.epoch(), to))) {
              sink.accept(epoch);
            }
            unread[0] = to;
          }
        });
  }

  /** As {@link #read}, without the blocks. */
  public void summaries(long first, long last, Sink<Summary> sink) throws IOException {
    summaries(Reading.FULL_SUMMARIES, replicas.placement().firstEpoch(1), first, last, sink);
  }

  private void summaries(
      Method<Anchored<Reading.Range>, List<Summary>> method,
      long page,
      long first,
      long last,
      Sink<Summary> sink)
      throws IOException {
    if (extent.newest == Epochs.NONE) {
      return;
    }
    long end = Math.min(last, extent.newest) + 1;
    for (Range<Long> run :
        catalog.outsideGaps(Math.min(end, Math.max(first, extent.oldest)), end)) {
      summaries(method, page, run, sink);
    }
  }

  private void summaries(
      Method<Anchored<Reading.Range>, List<Summary>> method,
      long page,
      Range<Long> run,
      Sink<Summary> sink)
      throws IOException {
    long end = run.upperEndpoint();
    for (long from = run.lowerEndpoint(); from < end; from += page) {
      Anchored<Reading.Range> range =
          new Anchored<>(anchor, new Reading.Range(from, Math.min(end, from + page)));
      for (Summary summary :
          onLoop(
              () ->
                  replicas.any(
                      PATIENCE,
                      server ->
                          endpoint
                              .network()
                              .call(server, method, range, PATIENCE.deadlineMillis())))) {
        sink.accept(summary);
      }
    }
  }

  private <T> T onLoop(Supplier<CompletableFuture<T>> work) throws IOException {
    try {
      return Operator.await(
          CompletableFuture.supplyAsync(work, endpoint.loop()).thenCompose(future -> future));
    } catch (CallException e) {
      throw new IOException("can't read from storage: " + e.getMessage(), e);
    }
  }
}
