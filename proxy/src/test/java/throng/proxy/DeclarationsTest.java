package throng.proxy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.MoreCollectors;
import com.google.common.collect.Table;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import throng.client.Feed;
import throng.client.FeedSource;
import throng.client.Report;
import throng.client.wire.Account;
import throng.client.wire.Account.Span;
import throng.client.wire.FeedProtocol;
import throng.client.wire.FeedProtocol.Progress;
import throng.client.wire.FeedProtocol.Watch;
import throng.client.wire.Label.Kind;
import throng.client.wire.Origin;
import throng.client.wire.Parcel;
import throng.client.wire.Rows;
import throng.model.ClockSource;
import throng.model.Epochs;
import throng.model.Role;
import throng.model.SourceNames;
import throng.net.http.Request;
import throng.net.http.Response;
import throng.net.rpc.Network;
import throng.net.tls.Identity;
import throng.testkit.SimMachine;
import throng.testkit.World;

/** What the proxies hear from a feed, beside its rows. */
class DeclarationsTest {
  private static final double LAT = 45.0005;
  private static final double LON = 10.0005;
  private static final long EPOCH = World.START_MILLIS / 10_000 + 1;
  private static final long START = EPOCH * 10_000;

  private ProxyCluster cluster;
  private World world;

  /** By proxy and run, the newest that accounts for {@link #EPOCH}. */
  private final Table<String, Long, Progress> heard = HashBasedTable.create();

  /** By proxy and run, all that it has been told. */
  private final Table<String, Long, Progress> all = HashBasedTable.create();

  private final List<Parcel> parcels = new ArrayList<>();

  private void start(ClockSource clock) {
    cluster = ProxyCluster.withDefaults(1, 3, 10_000, clock);
    world = cluster.world;
    world.tap(
        call -> {
          call.request(FeedProtocol.PROGRESS)
              .map(told -> all.row(call.to()).merge(told.feed(), told, Progress::merge))
              .map(Progress::unpacked)
              .filter(progress -> !progress.accountsOf(EPOCH).isEmpty())
              .ifPresent(progress -> heard.put(call.to(), progress.feed(), progress));
          call.request(FeedProtocol.SUBMIT).ifPresent(batch -> parcels.addAll(batch.parcels()));
        });
  }

  @Test
  void everyProxyHearsOfEveryRowBeforeItsEpochIsSealed() {
    start(ClockSource.WALL);
    Feed feed = cluster.feed("edge", FeedSource.named("west").part(1, 2));
    runTo(START + 1000);
    cluster.sendCrowd(feed, 10, START);
    cluster.send(feed, report("delayed", START - 24_900, LAT, LON));
    cluster.send(feed, report("late", START - 60_000, LAT, LON));
    cluster.send(feed, report("future", START + 60_000, LAT, LON));
    cluster.send(feed, report("", START, LAT, LON));
    cluster.send(feed, report("no fix", START, 0, 0));
    cluster.send(feed, report("outside", START, 50, LON));
    cluster.send(feed, report("late and outside", START - 60_000, 50, LON));
    feed.noteInvalid();
    feed.noteSkipped(100);
    runTo(START + 10_500);

    assertThat(heard.rowKeySet()).hasSize(3);
    for (Progress progress : heard.values()) {
      assertThat(progress.origin()).isEqualTo(new Origin("west", "edge", 2, false, true));
      assertThat(progress.rowsOf(EPOCH))
          .as("with those outside, fixless, marked and nameless")
          .isEqualTo(16);
      Account account = progress.accountsOf(EPOCH).get(0);
      assertThat(List.of(account.received(), account.refused(), account.skipped()))
          .containsExactly(116L, 4L, 100L);
      assertThat(account.part()).isEqualTo(1);
      assertThat(account.delayed()).isEqualTo(1);
      assertThat(account.times()).isEqualTo(new Span(START - 60_000, START));
      assertThat(account.arrivals().first()).isBetween(START + 800, START + 1000);
      assertThat(account.nameless()).isEqualTo(102);
      assertThat(account.stretches()).containsExactly(new Span(START, START));
    }
    assertThat(rowsOf(Kind.MARKS)).isEqualTo(2);
    assertThat(rowsOf(Kind.NAMELESS)).isEqualTo(1);
    assertThat(parcels)
        .filteredOn(each -> !each.label().kind().isReports())
        .map(each -> new Rows(each.rows()))
        .allMatch(rows -> rows.latitude(0) == Rows.units(LAT) && Rows.partOf(rows.time(0)) == 1);
    assertThat(parcels).allMatch(each -> Parcel.source(each.feed()) == SourceNames.number("west"));
  }

  @Test
  void aReaderOfALogDeclaresEachPartThatItHeldAndHowManyThereAre() {
    start(ClockSource.WALL);
    Feed feed = cluster.feed("edge", FeedSource.named("topic").shared());
    runTo(START + 1000);
    feed.parts().hold(Set.of(0, 2), 3);
    feed.parts().turnTo(2);
    cluster.sendCrowd(feed, 10, START);
    feed.parts().turnTo(0);
    feed.noteSkipped(7);
    feed.parts().hold(Set.of(0, 4), 5);
    runTo(START + 10_500);

    assertThat(feed.parts().oldestUsefulMillis()).hasValue(START - 25_000);
    assertThat(heard.rowKeySet()).hasSize(3);
    for (Progress progress : heard.values()) {
      assertThat(progress.origin().parts()).isEqualTo(5);
      assertThat(progress.accountsOf(EPOCH))
          .extracting(account -> account.part() + ":" + account.received())
          .containsExactlyInAnyOrder("0:7", "2:10", "4:0");
      assertThat(progress.accountsOf(EPOCH + 1)).extracting(Account::part).containsExactly(0, 4);
    }
  }

  @Test
  void aBacklogInOrderIsDelayedAndLeavesNoHole() {
    start(ClockSource.WALL);
    Feed feed = cluster.feed("edge");
    runTo(START + 1000);
    for (int age = 100; age >= 0; age--) {
      cluster.send(feed, report("p" + age, START - age * 1000L, LAT, LON));
    }
    runTo(START + 2500);

    Account open = account("proxy-0");
    assertThat(List.of(open.received(), open.refused(), open.delayed(), open.holeMillis()))
        .containsExactly(101L, 0L, 76L, 1000L);
    assertThat(rowsOf(Kind.MARKS)).isEqualTo(75);
    assertThat(open.stretches()).hasSize(Account.MAX_STRETCHES);
  }

  @Test
  void aRowFromNextYearThatComesBeforeTheFeedKnowsTheTimeVouchesForNothing() {
    start(ClockSource.WALL);
    runTo(START + 500);
    cluster.proxies.forEach(SimMachine::pause);
    Feed feed = cluster.feed("edge");
    cluster.send(feed, report("wrong", START + 400 * 86_400_000L, LAT, LON));
    cluster.proxies.forEach(SimMachine::resume);
    runTo(START + 3000);
    cluster.sendCrowd(feed, 10, START + 2000);
    runTo(START + 10_500);

    assertThat(account("proxy-0").stretches())
        .containsExactly(new Span(START + 2000, START + 2000));
    assertThat(rowsOf(Kind.MARKS)).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"2,false", "3,true"})
  void aLogsGapsCountOnceTheyAreOverAHundredthOfItsRows(int records, boolean gap) {
    start(ClockSource.WALL);
    Feed feed = cluster.feed("edge", FeedSource.named("topic").shared());
    runTo(START + 1000);
    feed.parts().hold(Set.of(0), 1);
    feed.parts().turnTo(0);
    feed.parts().noteGap(0, records);
    cluster.sendCrowd(feed, 200, START);
    runTo(START + 10_500);

    assertThat(account("proxy-0").gap()).isEqualTo(gap);
  }

  @Test
  void aFeedWithNoRowsStillHoldsItsPart() {
    start(ClockSource.WALL);
    cluster.feed("edge");
    runTo(START + 10_500);

    assertThat(account("proxy-0"))
        .isEqualTo(
            new Account(
                EPOCH, 0, 0, 0, 0, 0, 0, 0, null, List.of(), false, false, false, false, null, 0, 0,
                null));
    assertThat(heard.values()).allMatch(each -> each.origin().source().equals("edge"));
  }

  @Test
  void aProxyThatRestartsHearsItAgain() {
    start(ClockSource.WALL);
    Feed feed = cluster.feed("edge");
    runTo(START + 1000);
    cluster.sendCrowd(feed, 10, START);
    runTo(START + 10_200);
    heard.clear();
    cluster.proxies.get(0).crash();
    cluster.proxies.get(0).restart();
    runTo(START + 12_000);

    assertThat(account("proxy-0").received()).isEqualTo(10);
  }

  @Test
  void aReplayGoesByItsRecordedTimesAndShowsTheirHoles() {
    start(ClockSource.FEED);
    Feed feed = cluster.feed("edge");
    world.await(feed.connected());
    feed.noteInvalid();
    cluster.sendCrowd(feed, 100, START + 1000);
    cluster.sendCrowd(feed, 100, START + 8000);
    cluster.finish(feed);

    Span times = new Span(START + 1000, START + 8000);
    assertThat(account("proxy-0"))
        .isEqualTo(
            new Account(
                EPOCH,
                0,
                201,
                1,
                0,
                0,
                1,
                0,
                times,
                List.of(
                    new Span(times.first(), times.first()), new Span(times.last(), times.last())),
                false,
                false,
                false,
                false,
                times,
                7000,
                7000,
                null));
  }

  @Test
  void aPoorFixSaysRoughlyWhereItIs() {
    start(ClockSource.WALL);
    Feed feed = cluster.feed("edge");
    runTo(START + 1000);
    cluster.send(feed, new Report("p", START, 45.007, 10.016, 0, 0, 30_000));
    cluster.finish(feed);

    Rows rows = new Rows(parcels.get(0).rows());
    assertThat(rows.latitude(0)).isEqualTo(Rows.NO_POSITION);
    assertThat(Rows.roughLatitude(rows.longitude(0))).isBetween(450_056_000, 450_084_000);
    assertThat(Rows.roughLongitude(rows.longitude(0))).isBetween(100_132_000, 100_188_000);
  }

  @Test
  void everyProxyHearsOfEachJsonRequest() {
    start(ClockSource.WALL);
    runTo(START + 1000);
    String declaration = "\"source\": \"west\", \"part\": \"1/3\", \"received\": 5,";
    Stream.of(0, 1).map(proxy -> post(proxy, declaration)).toList().forEach(world::await);

    assertThat(heard.row("proxy-2").values())
        .flatMap(progress -> progress.accountsOf(EPOCH))
        .map(each -> List.of(each.part(), each.received(), each.refused(), each.skipped()))
        .containsExactly(List.of(1, 5L, 1L, 3L), List.of(1, 5L, 1L, 3L));
    assertThat(heard.values())
        .allMatch(each -> each.origin().equals(new Origin("west", "edge", 3, true, true)));
  }

  @Test
  void aJsonRequestThatDeclaresNothingIsMarkedSo() {
    start(ClockSource.WALL);
    runTo(START + 1000);
    world.await(post(0, ""));

    assertThat(heard.row("proxy-2").values())
        .singleElement()
        .matches(each -> each.origin().equals(new Origin("edge", "edge", 0, true, false)));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "\"received\": 1,|count all 2 reports",
        "\"received\": 2.5,|whole number",
        "\"received\": \"2\",|whole number",
        "\"part\": \"2/2\",|a part is I/N",
        "\"part\": \"0/0\",|a part is I/N",
        "\"part\": \"0/1025\",|at most 1024",
        "\"part\": 0,|must be text",
        "\"source\": \"a b\",|a source's name"
      })
  void aJsonDeclarationThatCannotBeTrueIsRefused(String declaration, String cause) {
    start(ClockSource.WALL);
    Response response = world.await(post(0, declaration));

    assertThat(response.status()).isEqualTo(400);
    assertThat(new String(response.body(), UTF_8)).contains(cause);
  }

  @Test
  void aFeedOfAnEarlierReleaseIsToldToUpgrade() {
    start(ClockSource.WALL);
    Network old = world.client("old", Role.FEED).network();
    Watch nameless = new Watch(Epochs.NONE, true, null);

    assertThatThrownBy(
            () ->
                world.await(
                    old.call(cluster.proxies.get(0).node(), FeedProtocol.WATCH, nameless, 5000)))
        .hasMessageContaining("0.4.0 or earlier; upgrade it");
  }

  private Account account(String proxy) {
    return heard.row(proxy).values().stream()
        .flatMap(progress -> progress.accountsOf(EPOCH).stream())
        .collect(MoreCollectors.onlyElement());
  }

  private int rowsOf(Kind kind) {
    return parcels.stream()
        .filter(each -> each.label().kind() == kind)
        .mapToInt(each -> new Rows(each.rows()).size())
        .sum();
  }

  /** Sends one good report and one that can't be read. */
  private CompletableFuture<Response> post(int proxy, String declaration) {
    String body =
        "{%s \"reports\": [{\"phone\": \"p\", \"time\": %d, \"lat\": %s, \"lon\": %s},"
                .formatted(declaration, START, LAT, LON)
            + "{\"phone\": \"q\", \"time\": \"soon\", \"lat\": 45, \"lon\": 10}]}";
    return LateReportsTest.intake(cluster.proxies.get(proxy))
        .handle(
            new Request(
                "POST",
                "/v1/reports",
                Map.of(),
                EmptyHttpHeaders.INSTANCE,
                body.getBytes(UTF_8),
                new Identity("edge", Role.FEED)));
  }

  private static Report report(String phone, long timeMillis, double lat, double lon) {
    return new Report(phone, timeMillis, lat, lon, 0, 0);
  }

  private void runTo(long millis) {
    world.runFor(millis - world.nowMillis());
  }
}
