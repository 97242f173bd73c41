package throng.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.ObjectArrays;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/** A cluster that {@code up} made, with what an operator or a fault can do to its nodes. */
final class OperatedCluster {
  private final Installed throng;
  private final Path dir;

  OperatedCluster(Installed throng, Path dir) {
    this.throng = throng;
    this.dir = dir;
  }

  Installed.Result run(Object... words) throws Exception {
    return throng.run(ObjectArrays.concat(words, "--dir=" + dir));
  }

  Installed.Result ok(Object... words) throws Exception {
    return throng.ok(ObjectArrays.concat(words, "--dir=" + dir));
  }

  /** The nodes whose names begin so, in order. */
  List<String> names(String role) throws IOException {
    return MoreFiles.listFiles(dir.resolve("nodes")).stream()
        .map(folder -> folder.getFileName().toString())
        .filter(name -> name.startsWith(role))
        .sorted()
        .toList();
  }

  void kill(Collection<String> names) throws Exception {
    for (JsonNode node : throng.nodes(dir)) {
      if (names.contains(node.get("name").asText()) && node.hasNonNull("pid")) {
        ProcessHandle.of(node.get("pid").asLong()).ifPresent(ProcessHandle::destroyForcibly);
      }
    }
    Installed.await(
        names + " are down",
        () ->
            throng.nodes(dir).stream()
                .filter(node -> names.contains(node.get("name").asText()))
                .allMatch(node -> node.get("state").asText().equals("down")));
  }

  Path data(String name) {
    return dir.resolve("nodes").resolve(name).resolve("data");
  }

  void empty(String name) throws IOException {
    if (Files.exists(data(name))) {
      MoreFiles.deleteRecursively(data(name), RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  /** Waits until each node of a role is ready and has no problem but with the absent nodes. */
  void awaitWell(String role, Collection<String> absent) throws Exception {
    List<String> troubles = new ArrayList<>();
    try {
      Installed.await(
          "all is well",
          () -> {
            troubles.clear();
            for (JsonNode node : throng.nodes(dir)) {
              if (node.get("name").asText().startsWith(role) && !isWell(node, absent)) {
                troubles.add(node.toString());
              }
            }
            return troubles.isEmpty();
          });
    } catch (AssertionError e) {
      throw new AssertionError("not well: " + troubles, e);
    }
  }

  private static boolean isWell(JsonNode node, Collection<String> absent) {
    for (JsonNode problem : node.get("problems")) {
      if (absent.stream().noneMatch(problem.asText()::contains)) {
        return false;
      }
    }
    return node.get("state").asText().equals("ready");
  }

  /** How many servers have a file of this name. */
  Multiset<String> copies() throws IOException {
    Multiset<String> copies = HashMultiset.create();
    for (String server : names("storage")) {
      MoreFiles.listFiles(data(server)).forEach(file -> copies.add(file.getFileName().toString()));
    }
    return copies;
  }

  /** Copies the disk of a node that is down. */
  static void copy(Path from, Path to) throws IOException {
    assertThat(to).doesNotExist();
    try (Stream<Path> tree = Files.walk(from)) {
      for (Path file : tree.toList()) {
        Files.copy(file, to.resolve(from.relativize(file)));
      }
    }
  }
}
