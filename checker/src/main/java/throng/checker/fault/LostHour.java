package throng.checker.fault;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import throng.checker.evidence.Exchange;
import throng.checker.evidence.OldHours;
import throng.cluster.NodeProcess;
import throng.model.Role;

/** Deletes every copy of an old hour, and then does what the operator is told to. */
final class LostHour extends ProcessFaults.Kill {
  private final TestBed testBed;
  private final OldHours hours;
  private final long hour;
  private final boolean withManifests;
  private final Consumer<String> notes;

  /** Of all the hour's files, or only of its segments. */
  LostHour(TestBed testBed, long hour, boolean withManifests, Consumer<String> notes) {
    super(testBed.cluster().nodes(Role.STORAGE));
    this.testBed = testBed;
    this.hours = testBed.oldHours();
    this.hour = hour;
    this.withManifests = withManifests;
    this.notes = notes;
  }

  @Override
  public void follow() throws IOException {
    super.follow();
    for (NodeProcess server : testBed.cluster().nodes(Role.STORAGE)) {
      String names = hour + (withManifests ? ".*" : ".{*.segment,block-log}");
      try (DirectoryStream<Path> files = Files.newDirectoryStream(server.data(), names)) {
        for (Path file : files) {
          Files.delete(file);
        }
      }
    }
    super.heal();
    HourlyCounts counts = new HourlyCounts(testBed, hours);
    Await.clear(() -> unnamed(counts));
    Await.clear(this::unlisted);
    if (testBed.cluster().status().healthy()) {
      throw new IOException("status says that all is well, and " + name() + " is lost");
    }
    Shell.throng(testBed, "gap", "declare", HourlyCounts.start(hour).toString());
    notes.accept(name() + " was named as lost, and is declared a gap");
    hours.lose(hour);
  }

  /** A gateway may still be right, from its own copies. Otherwise it must say what is missing. */
  private Optional<String> unnamed(HourlyCounts counts) throws IOException {
    List<HourlyCounts.Failure> others = counts.ask(hours.firstAsked(), hours.endHour() - 1);
    if (!others.isEmpty()) {
      return Optional.of("with only " + name() + " lost, " + others.get(0));
    }
    for (long to : List.of(hour + 1, hours.endHour() - 1)) {
      for (HourlyCounts.Failure failure : counts.ask(hour, to)) {
        if (failure.status() != Exchange.UNAVAILABLE || !failure.reason().contains(name())) {
          return Optional.of(name() + " is lost and not named: " + failure);
        }
      }
    }
    return Optional.empty();
  }

  private Optional<String> unlisted() throws IOException {
    String list = Shell.throng(testBed, "gap", "list");
    return list.contains(name())
        ? Optional.empty()
        : Optional.of(name() + " is lost, and gap list says: " + list);
  }

  private String name() {
    return HourlyCounts.start(hour).toString().replace(":00Z", "");
  }
}
