package throng.proxy;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import throng.client.Feed;
import throng.client.FeedSource;
import throng.client.Report;
import throng.client.Verdict;
import throng.client.wire.OptOutProtocol.Page;
import throng.model.Build;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.ClockSource;
import throng.model.IdKind;
import throng.model.Node;
import throng.model.Role;
import throng.model.SourceStatus;
import throng.net.CallException;
import throng.net.node.NodeContext;
import throng.net.rpc.Network;
import throng.net.rpc.RpcMethod;
import throng.protocol.AdminProtocol;

/** A feed whose copy of the cluster's opt-out list is behind. */
class StaleOptOutsTest {
  private static final int TOWN = 1600;
  private static final int LISTED = 10;

  private final Multiset<Verdict> verdicts = EnumMultiset.create(Verdict.class);
  private ProxyCluster cluster = ProxyCluster.withDefaults(1, 3, 10_000, ClockSource.WALL);
  private UnaryOperator<Page> pages = page -> page;
  @TempDir private Path folder;
  private Path file;
  private Feed feed;

  enum Listed {
    GOOD,
    LATE,
    NO_FIX,
    MIXED
  }

  private void chooseList() throws IOException {
    file = Files.writeString(folder.resolve("opt-outs.txt"), "q\n# end\n");
    Catalog next =
        cluster
            .world
            .catalog()
            .with(CatalogPart.IDS, IdKind.parse("text"))
            .with(CatalogPart.JSON_OPT_OUT, file.toString())
            .withVersion(2);
    Node leader = cluster.world.catalog().node(cluster.ledger.leader()).orElseThrow();
    Network operator = cluster.world.client("operator", Role.OPERATOR).network();
    cluster.world.await(operator.call(leader, AdminProtocol.PROPOSE, next, 5000));
    cluster.world.runFor(5000);
  }

  private void connect(UnaryOperator<Network> through) {
    NodeContext context = cluster.world.client("a", Role.FEED).context();
    feed =
        new Feed(
            1,
            FeedSource.DEFAULT,
            context.settings(),
            new byte[16],
            context.loop(),
            withPages(through.apply(context.network())),
            (tag, epoch, verdict, sent, answered) -> verdicts.add(verdict));
    cluster.world.await(feed.connected());
  }

  @ParameterizedTest
  @ValueSource(strings = {"GOOD", "MIXED"})
  void phonesThatAreLostBesideListedOnesMakeTheSourceIncomplete(Listed rows) throws IOException {
    chooseList();
    connect(BareReceipts::new);
    for (int epoch = 0; epoch < 8; epoch++) {
      sendEpoch(Listed.GOOD);
    }
    assertThat(cluster.sources()).extracting(SourceStatus::complete).containsExactly(true);
    pages =
        page -> {
          throw new CallException(CallException.Code.INVALID, "it has changed");
        };
    listMore();

    int shortEpochs = 0;
    for (int epoch = 0; epoch < 12; epoch++) {
      sendEpoch(rows);
      if (cluster.archive.weight(Iterables.getLast(cluster.archive.manifests())) < 0.98 * TOWN) {
        shortEpochs++;
        assertThat(cluster.sources()).extracting(SourceStatus::complete).containsExactly(false);
      }
    }
    assertThat(shortEpochs).isPositive();

    pages = page -> page;
    for (int epoch = 0; epoch < 8; epoch++) {
      sendEpoch(rows);
    }
    assertThat(cluster.sources()).extracting(SourceStatus::complete).containsExactly(true);
  }

  @Test
  void beforeVersion8AFeedWithNoRoomForTheListSendsNothingAndSaysWhy() throws IOException {
    cluster = ProxyCluster.ofVersion(Build.VERSION_7, ClockSource.WALL);
    chooseList();
    connect(BareReceipts::new);
    pages = page -> new Page(Integer.MAX_VALUE, page.phones());
    listMore();
    cluster.world.runFor(3000);

    assertThatExceptionOfType(UncheckedIOException.class)
        .isThrownBy(() -> sendEpoch(Listed.GOOD))
        .withMessageContaining("1 GB of heap for each ten million");

    Files.writeString(file, "q\n# end\n");
    cluster.world.runFor(3000);
    assertThat(feed.hasOptedOut(feed.phone("p1"))).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aListThatOutgrowsAFeedCostsNoOtherPhonesReports(boolean running) throws IOException {
    chooseList();
    if (running) {
      connect(network -> network);
    }
    pages = page -> new Page(Integer.MAX_VALUE, page.phones());
    listMore();
    cluster.world.runFor(3000);
    if (!running) {
      connect(network -> network);
    }

    for (int epoch = 0; epoch < 10; epoch++) {
      sendEpoch(Listed.GOOD);
    }

    assertThat(cluster.archive.weight(Iterables.getLast(cluster.archive.manifests())))
        .isEqualTo(TOWN);
    assertThat(cluster.sources()).extracting(SourceStatus::complete).containsExactly(true);
    cluster.world.runFor(10_000);
    assertThat(verdicts.count(Verdict.EXCLUDED)).isEqualTo(10 * LISTED);
    assertThat(verdicts.count(Verdict.COUNTED)).isEqualTo(10 * TOWN);
  }

  private void listMore() throws IOException {
    Files.writeString(
        file,
        IntStream.range(0, LISTED).mapToObj(i -> "p" + i + "\n").collect(joining()) + "# end\n");
  }

  private void sendEpoch(Listed rows) {
    for (int phone = 0; phone < TOWN + LISTED; phone++) {
      Listed mixed = phone % 2 == 0 ? Listed.LATE : Listed.NO_FIX;
      Listed own = phone >= LISTED ? Listed.GOOD : rows == Listed.MIXED ? mixed : rows;
      long time = cluster.world.nowMillis() - (own == Listed.LATE ? 600_000 : 0);
      double accuracy = own == Listed.NO_FIX ? -1 : 10;
      feed.offer(phone, new Report("p" + phone, time, 45.002, 10.002, 0, 0, accuracy));
    }
    cluster.world.runFor(10_000);
  }

  private Network withPages(Network network) {
    return new Network() {
      @Override
      @SuppressWarnings("unchecked") // A page is replaced by a page.
      public <Q, R> CompletableFuture<R> call(
          Node to, RpcMethod<Q, R> method, Q request, long timeoutMillis) {
        return network
            .call(to, method, request, timeoutMillis)
            .thenApply(answer -> answer instanceof Page page ? (R) pages.apply(page) : answer);
      }
    };
  }
}
