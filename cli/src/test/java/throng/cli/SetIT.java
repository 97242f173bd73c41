package throng.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code throng set}, on a cluster that is fed before and after the hour from which it applies. */
class SetIT {
  private static final String DIR = "cluster";
  private static final int HOUR = 360;

  /** Outside the service area that the cluster is created with. */
  private static final String FAR = "--circle=11.2004,45.1004,3000";

  @TempDir Path home;
  private Installed throng;

  @AfterEach
  void down() throws Exception {
    throng.ok("down", "--dir", DIR);
  }

  @Test
  void aHigherKAndAWiderAreaStartOnTheHourAndLeaveHistoryAsItWas() throws Exception {
    throng = new Installed(home);
    throng.ok("up", "--dir", DIR, "--clock", "feed", Crowd.NO_HOLDBACK, "--time-zone=europe/rome");
    assertThat(feedBothCrowds(0).get("counted").asInt()).isEqualTo(Crowd.SIZE);
    JsonNode before = count(Crowd.CIRCLE, 0, 1);

    assertThat(throng.refused("set", "k=10", "--dir", DIR)).contains("only be raised");
    assertThat(throng.refused("set", "bbox=10,45,11,46", "--dir", DIR)).contains("widened");
    assertThat(throng.refused("set", "holdback=1", "--dir", DIR)).contains("can't be set");
    assertThat(throng.refused("set", "time-zone=+01:00", "--dir", DIR)).contains("Europe/Rome");
    assertThat(throng.refused("up", "--time-zone=UTC", "--dir", DIR)).contains("has Europe/Rome");
    assertThat(throng.refused("set", "time-zone-rules=2099a", "--dir", DIR)).contains("'java'");
    throng.ok("set", "time-zone=Asia/Kolkata", "--dir", DIR);
    assertThat(throng.refused("set", "scale=0.4", "--dir", DIR)).contains("40% of the market");
    throng.ok("set", "scale=2.5", "--dir", DIR);
    String people = inPeople(0);
    assertThat(people).startsWith("About 100 people present");
    assertThat(throng.ok("set", "scale=3", "--dir", DIR).out())
        .contains(Crowd.epoch(30) + ": scale=3");
    throng.ok("set", "k=300", "carry=0s", "--dir", DIR);
    assertThat(throng.ok("set", "k=25", "bbox=9,44,12,46", "--dir", DIR).out())
        .contains(Crowd.epoch(HOUR) + ": bbox=9,44,12,46 k=25 carry=0s retention=92d");
    assertThat(status()).contains("holdback is 0", "k=25").doesNotContain("carry is");

    assertThat(feedBothCrowds(HOUR - 1).get("counted").asInt()).isEqualTo(Crowd.SIZE);
    assertThat(feedBothCrowds(HOUR).get("counted").asInt()).isEqualTo(2 * Crowd.SIZE);
    assertThat(status()).contains("carry is 0").doesNotContain("k=25");
    assertThat(throng.refused("set", "k=20", "--dir", DIR)).contains("k is 25");
    assertThat(count(Crowd.CIRCLE, 0, 1)).isEqualTo(before);
    assertThat(count(Crowd.CIRCLE, HOUR - 1, HOUR + 1).get("series"))
        .map(point -> point.get("min").asInt())
        .containsExactly(40, 25);
    JsonNode far = count(FAR, HOUR - 1, HOUR + 1);
    assertThat(far.get("series").findValuesAsText("count")).containsExactly("null", "40");
    assertThat(throng.ok("dump", "--epochs", "--dir", DIR, from(HOUR - 1), to(HOUR + 1)).out())
        .contains(
            Crowd.epoch(HOUR - 1) + ",3,9.62,44.73,10.38,45.27,20,0,30,false,0,1,1,1,,false",
            Crowd.epoch(HOUR) + ",3,9,44,12,46,25,0,0,false,30,2,1,1,1,true");

    Path ground =
        Files.writeString(home.resolve("ground.csv"), "name,lon,lat\nFar,11.2004,45.1004\n");
    throng.ok("place", "add", ground, "--radius=500", "--dir", DIR);
    assertThat(throng.ok("exclusion", "add", ground, "--radius=4000", "--dir", DIR).out())
        .contains(Crowd.epoch(HOUR + 30).toString());

    throng.ok("backup", "backup", "--dir", DIR);
    throng.ok("down", "--dir", DIR);
    for (Path node : MoreFiles.listFiles(home.resolve(DIR).resolve("nodes"))) {
      MoreFiles.deleteRecursively(node.resolve("data"), RecursiveDeleteOption.ALLOW_INSECURE);
    }
    throng.ok("restore", "backup", "--dir", DIR);
    throng.ok("up", "--dir", DIR, "--k", "20", "--time-zone=Asia/Kolkata");
    assertThat(count(Crowd.CIRCLE, 0, 1)).isEqualTo(before);
    assertThat(count(FAR, HOUR - 1, HOUR + 1)).isEqualTo(far);
    assertThat(inPeople(0)).isEqualTo(people);
    assertThat(inPeople(HOUR)).contains("3 people for each phone");

    throng.ok("reopen", "--after", Crowd.epoch(HOUR + 1), "--dir", DIR);
    assertThat(feedBothCrowds(HOUR + 30).at("/reasons/excluded").asInt()).isEqualTo(Crowd.SIZE);
    throng.ok("exclusion", "remove", "Far", "--dir", DIR);
    assertThat(throng.ok("count", "--dir", DIR, FAR, from(HOUR + 30)).out()).startsWith("Excluded");
    assertThat(throng.ok("dump", "--place=Far", "--dir", DIR, from(HOUR + 30)).out().lines())
        .map(row -> row.substring(row.lastIndexOf(',') + 1))
        .containsExactly("excluded", "1");
  }

  private JsonNode feedBothCrowds(int epoch) throws Exception {
    List<String> near = Crowd.rows(epoch, epoch + 1);
    Stream<String> far = near.stream().map(row -> "far-" + row.replace(",10.2", ",11.2"));
    Path file = Crowd.write(home, Stream.concat(near.stream(), far).toList());
    return throng.ok("feed", "--dir", DIR, file, "--json").json();
  }

  private JsonNode count(String area, int from, int to) throws Exception {
    return throng
        .ok("count", "--dir", DIR, area, from(from), to(to), "--step=10s", "--json")
        .json();
  }

  private String inPeople(int epoch) throws Exception {
    return throng.ok("count", "--dir", DIR, Crowd.CIRCLE, from(epoch), "--unit=people").out();
  }

  private String status() throws Exception {
    return throng.ok("status", "--dir", DIR).out();
  }

  private static String from(int epoch) {
    return "--from=" + Crowd.epoch(epoch);
  }

  private static String to(int epoch) {
    return "--to=" + Crowd.epoch(epoch);
  }
}
