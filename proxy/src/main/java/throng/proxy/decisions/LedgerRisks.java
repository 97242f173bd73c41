package throng.proxy.decisions;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import throng.model.Catalog;
import throng.model.Node;
import throng.model.Role;

/** What does not hinder the ledger now, but would let one more fault stop it. */
public final class LedgerRisks {
  /** Two segments of the log. */
  private static final long LEAST_FREE_BYTES = 16 << 20;

  private LedgerRisks() {}

  /**
   * A member writes into room that it has claimed, so it notices a full disk only at its next vote.
   */
  public static Optional<String> ofDisk(Path data) {
    try {
      long free = Files.getFileStore(data).getUsableSpace();
      return free >= LEAST_FREE_BYTES
          ? Optional.empty()
          : Optional.of(
              "its disk has %d MB free, which the ledger will soon need".formatted(free >> 20));
    } catch (IOException e) {
      return Optional.of("can't tell how much of its disk is free: " + e);
    }
  }

  /** Leaves out the proxies that are down altogether, since those are named already. */
  public static Optional<String> ofLinks(Set<String> unreachableVoters, Predicate<String> up) {
    List<String> blocked = unreachableVoters.stream().filter(up).toList();
    return blocked.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "can't reach the ledger's port of %s, which an election needs"
                .formatted(String.join(", ", blocked)));
  }

  /** Compares the voters that the leader knows, if it knows any yet, with the catalog's. */
  public static Optional<String> ofVoters(Set<String> voters, Catalog catalog) {
    List<String> wanted =
        catalog.nodes(Role.PROXY).stream().filter(Node::voter).map(Node::name).sorted().toList();
    return voters.isEmpty() || voters.equals(Set.copyOf(wanted))
        ? Optional.empty()
        : Optional.of(
            "the ledger has yet to move its votes from %s to %s"
                .formatted(String.join(", ", new TreeSet<>(voters)), String.join(", ", wanted)));
  }
}
