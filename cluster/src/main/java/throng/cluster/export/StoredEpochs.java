package throng.cluster.export;

import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.collect.Range;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import throng.cluster.admin.AdminClient;
import throng.cluster.admin.SheetAdmin;
import throng.index.geometry.ReferenceFrame;
import throng.model.Catalog;
import throng.model.Epochs;
import throng.model.Manifest;
import throng.model.ManifestId;
import throng.model.Place;
import throng.model.Quorum;
import throng.model.Role;
import throng.model.Rules;
import throng.model.Signed;
import throng.net.CallException;
import throng.net.node.ClientEndpoint;
import throng.net.rpc.RpcMethod;
import throng.protocol.Ancestry;
import throng.protocol.AnchoredRead;
import throng.protocol.BlockReader;
import throng.protocol.BlockReader.StoredEpoch;
import throng.protocol.EpochSummary;
import throng.protocol.ReadProtocol;
import throng.protocol.ReplicaReader;

/** Reads what storage holds. It skips declared gaps, and needs no proxy and no gateway. */
public final class StoredEpochs {
  /** Bounds the blocks in memory. */
  private static final int EPOCHS_AT_ONCE = 30;

  /** It includes a cold JVM's first handshakes, which take seconds on a busy machine. */
  private static final long WATCH_TIMEOUT_MILLIS = ReadProtocol.WATCH_MILLIS + 10_000;

  private static final ReplicaReader.Timeouts TIMEOUTS = new ReplicaReader.Timeouts(1_000, 20_000);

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

  private final ClientEndpoint endpoint;
  private final SheetAdmin sheets;
  private final Catalog catalog;
  private final Extent extent;
  private final ManifestId anchor;
  private final ReplicaReader replicas;
  private final long summariesACall;

  /** Asks storage how far its history reaches now; later epochs are not read. */
  public StoredEpochs(AdminClient admin) throws IOException {
    endpoint = admin.endpoint();
    sheets = admin.sheets();
    Catalog catalog = admin.knownCatalog();
    // If no server knows where history begins, any epoch that has not expired may have had data.
    long oldest = Epochs.NONE;
    Manifest newest = null;
    for (ReadProtocol.News news : ofLiveHistory(catalog)) {
      if (news.catalog() != null) {
        Catalog other = Catalog.decode(verified(news.catalog()));
        catalog = other.version() > catalog.version() ? other : catalog;
      }
      if (news.manifest() != null) {
        Manifest manifest = Manifest.decode(verified(news.manifest()));
        newest = newest == null || manifest.epoch() > newest.epoch() ? manifest : newest;
      }
      if (news.oldest() != Epochs.NONE && (oldest == Epochs.NONE || news.oldest() < oldest)) {
        oldest = news.oldest();
      }
    }
    long expired =
        newest == null
            ? Epochs.NONE
            : catalog.expiredBefore(newest.expiredBefore(), newest.epoch());
    extent =
        newest == null
            ? new Extent(Epochs.NONE, Epochs.NONE, Epochs.NONE)
            : new Extent(Math.max(oldest, expired), newest.epoch(), expired);
    anchor = newest == null ? ManifestId.NONE : newest.id();
    this.catalog = catalog;
    Rules widest = catalog.rulesAt(admin.parameters(), extent.newest);
    summariesACall = ReadProtocol.summariesACall(new ReferenceFrame(admin.parameters(), widest));
    replicas = new ReplicaReader(endpoint.loop(), catalog, admin.parameters().epochs());
  }

  /** A server that ran through a restore, cut off, may be ahead in a history that was given up. */
  private List<ReadProtocol.News> ofLiveHistory(Catalog catalog) throws IOException {
    List<ReadProtocol.News> answers = askAll(catalog, ManifestId.NONE);
    Multiset<ManifestId> heads =
        ImmutableMultiset.copyOf(Lists.transform(answers, ReadProtocol.News::head));
    if (heads.elementSet().size() == 1) {
      return answers;
    }
    return askAll(catalog, Collections.max(heads, Comparator.comparingInt(heads::count))).stream()
        .filter(news -> news.ancestry() != Ancestry.CONFLICTING)
        .toList();
  }

  private List<ReadProtocol.News> askAll(Catalog catalog, ManifestId head) throws IOException {
    ReadProtocol.Seen seen = new ReadProtocol.Seen(Epochs.NONE, catalog.version(), head);
    List<CompletableFuture<ReadProtocol.News>> calls =
        catalog.nodes(Role.STORAGE).stream()
            .map(
                server ->
                    endpoint.network().call(server, ReadProtocol.WATCH, seen, WATCH_TIMEOUT_MILLIS))
            .toList();
    List<ReadProtocol.News> answers = new ArrayList<>();
    String failure = "";
    for (CompletableFuture<ReadProtocol.News> call : calls) {
      try {
        answers.add(AdminClient.await(call));
      } catch (CallException e) {
        failure = e.getMessage();
      }
    }
    if (!Quorum.reached(answers.size(), calls.size())) {
      throw new IOException(
          "only %d of %d storage servers answer, and it takes a majority (%s)"
              .formatted(answers.size(), calls.size(), failure));
    }
    return answers;
  }

  private byte[] verified(Signed signed) throws IOException {
    if (!endpoint.credentials().publisherKeys().accepts(signed)) {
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
    read(first, last, partition -> true, sink);
  }

  /** As {@link #read(long, long, Sink)}, with the blocks of only some partitions. */
  public void read(long first, long last, IntPredicate partitions, Sink<StoredEpoch> sink)
      throws IOException {
    BlockReader reader = new BlockReader(endpoint.network(), replicas, anchor);
    long[] unread = {first};
    summaries(
        ReadProtocol.SUMMARIES,
        summariesACall,
        first,
        last,
        summary -> {
          if (summary.epoch() >= unread[0]) {
            long end =
                1 + Math.min(summary.epoch() + EPOCHS_AT_ONCE, Math.min(last, extent.newest));
            long to = catalog.outsideGaps(summary.epoch(), end).get(0).upperEndpoint();
            for (StoredEpoch epoch : onLoop(() -> reader.read(summary.epoch(), to, partitions))) {
              sink.accept(epoch);
            }
            unread[0] = to;
          }
        });
  }

  /** As {@link #read}, without the blocks. */
  public void summaries(long first, long last, Sink<EpochSummary> sink) throws IOException {
    long page = Math.min(summariesACall, replicas.placement().firstEpoch(1));
    summaries(ReadProtocol.FULL_SUMMARIES, page, first, last, sink);
  }

  private void summaries(
      RpcMethod<AnchoredRead<ReadProtocol.Range>, List<EpochSummary>> method,
      long page,
      long first,
      long last,
      Sink<EpochSummary> sink)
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
      RpcMethod<AnchoredRead<ReadProtocol.Range>, List<EpochSummary>> method,
      long page,
      Range<Long> run,
      Sink<EpochSummary> sink)
      throws IOException {
    long end = run.upperEndpoint();
    for (long from = run.lowerEndpoint(); from < end; from += page) {
      AnchoredRead<ReadProtocol.Range> range =
          new AnchoredRead<>(anchor, new ReadProtocol.Range(from, Math.min(end, from + page)));
      for (EpochSummary summary :
          onLoop(
              () ->
                  replicas.any(
                      TIMEOUTS,
                      server ->
                          endpoint
                              .network()
                              .call(server, method, range, TIMEOUTS.deadlineMillis())))) {
        sink.accept(summary);
      }
    }
  }

  private <T> T onLoop(Supplier<CompletableFuture<T>> work) throws IOException {
    try {
      return AdminClient.await(
          CompletableFuture.supplyAsync(work, endpoint.loop()).thenCompose(future -> future));
    } catch (CallException e) {
      throw new IOException("can't read from storage: " + e.getMessage(), e);
    }
  }

  /** All of the catalog's. */
  public List<Place> places() throws IOException {
    return sheets.places(catalog);
  }
}
