package throng.ledger.ratis;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.ledger.LedgerCluster.eventually;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LongSummaryStatistics;
import java.util.Map;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import throng.ledger.LedgerCluster;
import throng.ledger.Proxy;

class LedgerDamageTest {
  private static final String CLOSED_SEGMENT = "log_[0-9]+-[0-9]+";
  private static final String OPEN_SEGMENT = "log_inprogress_[0-9]+";
  private static final String SNAPSHOT = "snapshot\\.[0-9_]+";

  @ParameterizedTest(name = "{0} in {1}")
  @CsvSource({
    "flip, " + CLOSED_SEGMENT + ", true",
    "delete, " + CLOSED_SEGMENT + ", true",
    "flip, " + SNAPSHOT + ", true",
    "tear, raft-meta, true",
    "flip, " + OPEN_SEGMENT + ", false",
    "tear, " + OPEN_SEGMENT + ", false",
    "flip, raft-meta.conf, false"
  })
  void damageIsNeverAppliedAndTheMemberRejoins(
      String harm, String pattern, boolean setAside, @TempDir Path home) throws Exception {
    try (LedgerCluster cluster = LedgerCluster.running(home, 3, 0)) {
      Proxy victim = cluster.leader();
      if (pattern.equals(SNAPSHOT)) {
        cluster.commit(victim, "bulk", (int) LedgerStateMachine.SNAPSHOT_AFTER_BYTES);
      } else if (pattern.equals(CLOSED_SEGMENT)) {
        cluster.commit(victim, "bulk", RatisSettings.SEGMENT.getSizeInt());
      }
      cluster.commit(victim, "tail", 100_000);
      eventually(() -> assertThat(victim.files(pattern)).isNotEmpty());
      victim.stop();

      Path file = victim.files(pattern).get(0);
      byte[] bytes = Files.readAllBytes(file);
      switch (harm) {
        case "delete" -> Files.delete(file);
        case "tear" -> Files.write(file, Arrays.copyOf(bytes, bytes.length / 2));
        default -> {
          bytes[bytes.length / 2] ^= 1;
          Files.write(file, bytes);
        }
      }
      victim.start();
      cluster.awaitAgreement();
      assertThat(Files.exists(victim.folder().resolve("set-aside"))).isEqualTo(setAside);
    }
  }

  @Test
  void aMemberWhoseFolderIsDeletedAsItRunsRejoinsWithAllItsEntries(@TempDir Path home)
      throws Exception {
    try (LedgerCluster cluster = LedgerCluster.running(home, 3, 0)) {
      Proxy victim = cluster.leader();
      cluster.commit("before");
      // The member writes as it runs, so its folder is first moved away in one step.
      Path away = Files.move(victim.folder(), home.resolve("away"));
      MoreFiles.deleteRecursively(away, RecursiveDeleteOption.ALLOW_INSECURE);

      eventually(() -> assertThat(victim.folder().resolve("raft")).exists());
      cluster.commit("after");
      cluster.awaitAgreement();
      assertThat(victim.files(OPEN_SEGMENT)).isNotEmpty();
    }
  }

  @ParameterizedTest(name = "as a segment is rolled: {0}")
  @ValueSource(booleans = {false, true})
  void aTornLastWriteOnEveryMemberLosesNothingCommitted(boolean rolling, @TempDir Path home)
      throws Exception {
    try (LedgerCluster cluster = LedgerCluster.running(home, 3, 0)) {
      cluster.all().forEach(Proxy::stop);
      for (Proxy proxy : cluster.all()) {
        if (rolling) {
          closeLastSegment(proxy);
        }
        byte[] lengthThenZeros = Arrays.copyOf(new byte[] {100, 8, 1}, 4096);
        Files.write(segmentOfNextWrite(proxy), lengthThenZeros, StandardOpenOption.APPEND);
      }
      cluster.start(cluster.all());
      cluster.commit("after");
      cluster.awaitAgreement();
    }
  }

  @Test
  void membersThatAllStopBetweenTwoSegmentsLoseNothing(@TempDir Path home) throws Exception {
    try (LedgerCluster cluster = LedgerCluster.running(home, 3, 0)) {
      cluster.all().forEach(Proxy::stop);
      for (Proxy proxy : cluster.all()) {
        closeLastSegment(proxy);
        assertThat(proxy.files(OPEN_SEGMENT)).isEmpty();
      }
      cluster.start(cluster.all());
      cluster.commit("after");
      cluster.awaitAgreement();
    }
  }

  @Test
  void aDiskThatFailsStopsTheMemberUntilItWorksAgain(@TempDir Path home) throws Exception {
    try (LedgerCluster cluster = LedgerCluster.running(home, 3, 0)) {
      Proxy leader = cluster.leader();
      Proxy victim = cluster.votersBut(leader).get(0);
      // Not even root can write a file over a folder, or roll a segment whose folder has gone.
      Path probe = Files.createDirectories(victim.folder().resolve("probe/in the way"));
      Path log = victim.files("current").get(0);
      Path away = Files.move(log, home.resolve("away"));
      // In parts, since a whole segment that is appended again would make a snapshot due.
      for (int part = 0; part < 4; part++) {
        cluster.commit(leader, "rolls the segment " + part, RatisSettings.SEGMENT.getSizeInt() / 4);
      }
      eventually(() -> assertThat(victim.problems()).contains("has stopped", "takes no writes"));
      cluster.commit("without it");

      Files.move(away, log);
      Files.delete(probe);
      cluster.awaitAgreement();
      assertThat(victim.replica().restores()).isZero();
    }
  }

  @Test
  void aPortInUseIsAProblemUntilItIsFree(@TempDir Path home) throws Exception {
    try (LedgerCluster cluster = new LedgerCluster(home, 3, 0)) {
      Proxy proxy = cluster.all().get(0);
      try (ServerSocket squatter =
          new ServerSocket(proxy.node.ledgerPort(), 0, InetAddress.getLoopbackAddress())) {
        cluster.start(cluster.all());
        eventually(() -> assertThat(proxy.problems()).contains("has stopped", "in use"));
      }
      cluster.commit("after");
      cluster.awaitAgreement();
    }
  }

  @Test
  void aLogThatNoMemberCanReadForAWhileIsKept(@TempDir Path home) throws Exception {
    try (LedgerCluster cluster = LedgerCluster.running(home, 3, 0)) {
      cluster.all().forEach(Proxy::stop);
      Path away = Files.createDirectory(home.resolve("away"));
      Path back = home.resolve("back");
      Map<Proxy, String> unreadable = new HashMap<>();
      for (Proxy proxy : cluster.all()) {
        // Not even root can open a link that leads nowhere.
        Path segment = lastSegment(proxy).getPath();
        unreadable.put(proxy, segment.getFileName().toString());
        Files.move(segment, away.resolve(proxy.name()));
        Files.createSymbolicLink(segment, back.resolve(proxy.name()));
      }
      cluster.start(cluster.all());
      for (Proxy proxy : cluster.all()) {
        eventually(
            () -> assertThat(proxy.problems()).contains("has stopped", unreadable.get(proxy)));
      }

      Files.move(away, back);
      cluster.commit("after");
      cluster.awaitAgreement();
    }
  }

  @Test
  void theFoldersPathMayHaveAComma(@TempDir Path home) throws Exception {
    try (LedgerCluster cluster = LedgerCluster.running(home.resolve("halvern,test"), 3, 0)) {
      assertThat(cluster.leader().files(OPEN_SEGMENT)).isNotEmpty();
      assertThat(home.resolve("halvern")).doesNotExist();
    }
  }

  /** It is not open if the member stopped just as a new leader's first entry rolled its log. */
  private static LogSegmentPath lastSegment(Proxy stopped) {
    return stopped.files("log_.*").stream()
        .map(LogSegmentPath::matchLogSegment)
        .max(Comparator.comparing(LogSegmentPath::getStartEnd))
        .orElseThrow();
  }

  private static Path segmentOfNextWrite(Proxy stopped) throws IOException {
    LogSegmentPath last = lastSegment(stopped);
    if (last.getPath().getFileName().toString().matches(OPEN_SEGMENT)) {
      return last.getPath();
    }
    byte[] header =
        Arrays.copyOf(Files.readAllBytes(last.getPath()), SegmentedRaftLogFormat.getHeaderLength());
    long next = indices(last).getMax() + 1;
    return Files.write(last.getPath().resolveSibling("log_inprogress_" + next), header);
  }

  /** Does the first half of a roll, as Ratis does it. */
  private static void closeLastSegment(Proxy stopped) throws IOException {
    LogSegmentPath last = lastSegment(stopped);
    LongSummaryStatistics held = indices(last);
    Path file = last.getPath();
    if (held.getCount() == 0) {
      Files.delete(file);
    } else {
      Files.move(file, file.resolveSibling("log_" + held.getMin() + "-" + held.getMax()));
    }
  }

  private static LongSummaryStatistics indices(LogSegmentPath segment) throws IOException {
    LongSummaryStatistics indices = new LongSummaryStatistics();
    LogSegments.read(segment, entry -> indices.accept(entry.getIndex()));
    return indices;
  }
}
