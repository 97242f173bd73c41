package throng.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import throng.client.Feed;
import throng.client.Report;
import throng.client.Verdict;
import throng.model.Epochs;

/** Real proxies that are offered twice what they take, as a feed and a partner see them. */
class OverloadIT {
  private static final String DIR = "c";

  /** Each of three proxies takes 4,000 reports, and each report is on two. */
  private static final int PEAK = 6000;

  @TempDir Path home;
  private Installed throng;

  private void up(String carry) throws Exception {
    throng = new Installed(home);
    ProcessBuilder up =
        throng.command(
            "up", "--dir", DIR, "--proxies", 3, "--epoch", "5s", "--grace", "3s", "--carry", carry);
    up.environment().put("THRONG_PROXY_OPTS", "-Dthrong.proxy.maxReports=4000");
    Path log = home.resolve("up.log");
    int code = up.redirectErrorStream(true).redirectOutput(log.toFile()).start().waitFor();
    assertThat(code).as(Files.readString(log)).isZero();
  }

  @AfterEach
  void down() throws Exception {
    throng.ok("down", "--dir", DIR);
  }

  @Test
  void halfThePhonesAreShedAndTheEstimateIsOfThemAll() throws Exception {
    up("30s");
    List<Verdict> verdicts = new ArrayList<>();
    AtomicLong countedIn = new AtomicLong();
    Instant start;
    try (Feed feed =
        Feed.connect(
            home.resolve(DIR).resolve("feed"),
            (tag, epoch, verdict, sent, answered) -> {
              verdicts.add(verdict);
              if (verdict == Verdict.COUNTED) {
                countedIn.set(epoch);
              }
            })) {
      start = feed.parameters().epochs().start(feed.clockEpoch() + 1);
      for (int phone = 0; phone < 2 * PEAK; phone++) {
        feed.send(phone, new Report("p" + phone, start.toEpochMilli(), 45.1004, 10.2004, 0, 0));
      }
    }

    assertThat(verdicts).containsOnly(Verdict.COUNTED, Verdict.OVERLOADED);
    long counted = verdicts.stream().filter(Verdict.COUNTED::equals).count();
    JsonNode answer =
        throng
            .ok(
                "count",
                "--dir",
                DIR,
                Crowd.CIRCLE,
                "--from",
                start,
                "--to",
                start.plusSeconds(5),
                "--json")
            .json();
    assertThat(answer.at("/people/count").asLong()).isEqualTo(counted).isLessThan(PEAK * 11L / 10);
    assertThat(answer.get("complete").toString()).isEqualTo("false");
    assertThat(answer.get("coverage").isNull()).as("its source was never complete").isTrue();
    assertThat(admitted(new Epochs(5000).start(countedIn.get())))
        .isCloseTo(counted / (2.0 * PEAK), withinPercentage(8));
    assertThat(answer.at("/people/estimate/value").asDouble())
        .isCloseTo(2 * PEAK, withinPercentage(8));
  }

  @Test
  void theWholeAreaOfASourceThatWasCompleteHasACoverage() throws Exception {
    up("5s");
    Instant start = Instant.EPOCH;
    try (Feed feed =
        Feed.connect(home.resolve(DIR).resolve("feed"), (tag, epoch, verdict, sent, at) -> {})) {
      long epoch = feed.clockEpoch() + 1;
      for (int phones : List.of(1000, 1000, 1000, 1000, 2 * PEAK)) {
        while (feed.clockEpoch() < epoch) {
          Thread.sleep(20);
        }
        start = feed.parameters().epochs().start(epoch++);
        for (int phone = 0; phone < phones; phone++) {
          feed.send(phone, new Report("p" + phone, start.toEpochMilli(), 45.1004, 10.2004, 0, 0));
        }
      }
    }

    assertThat(everywhere(start.minusSeconds(5)).get("complete").toString()).isEqualTo("true");
    JsonNode shed = everywhere(start);
    double counted = shed.at("/people/count").asDouble() / (2 * PEAK);
    assertThat(counted).isLessThan(0.6);
    assertThat(shed.get("complete").toString()).isEqualTo("false");
    assertThat(shed.get("coverage").asDouble()).isCloseTo(counted, within(0.02));
  }

  private JsonNode everywhere(Instant epoch) throws Exception {
    Instant end = epoch.plusSeconds(5);
    return throng
        .ok("count", "--dir", DIR, "--circle=10,45,60000", "--from", epoch, "--to", end, "--json")
        .json();
  }

  private double admitted(Instant epoch) throws Exception {
    List<List<String>> csv =
        throng
            .ok("dump", "--epochs", "--dir", DIR, "--from", epoch, "--to", epoch.plusSeconds(5))
            .out()
            .lines()
            .map(Splitter.on(',')::splitToList)
            .toList();
    return Double.parseDouble(csv.get(1).get(csv.get(0).indexOf("admitted")));
  }
}
