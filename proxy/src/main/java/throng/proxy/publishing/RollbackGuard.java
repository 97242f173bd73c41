package throng.proxy.publishing;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import throng.model.Catalog;
import throng.model.Epochs;
import throng.model.FormatException;
import throng.model.Manifest;
import throng.model.Node;
import throng.model.PublisherKeys;
import throng.model.Role;
import throng.net.DurableFiles;
import throng.net.node.NodeContext;
import throng.net.rpc.Empty;
import throng.net.tls.Credentials;
import throng.protocol.Notice;
import throng.protocol.PublishProtocol;
import throng.proxy.wire.ProxyProtocol;
import throng.proxy.wire.ProxyProtocol.Remembered;

/**
 * Keeps disks that were all put back from passing for a restart. The feed clock goes back with
 * them, so the later epochs would be cloaked again.
 *
 * <p>Each proxy notes the newest epoch in its machine's memory, which outlasts the process and is
 * on no disk. If no proxy has such a note, or one is ahead of the disks, only the operator can
 * tell.
 */
public final class RollbackGuard {
  private static final Path MEMORY = Path.of("/dev/shm");
  private static final Logger LOG = LoggerFactory.getLogger(RollbackGuard.class);

  private final NodeContext context;
  private final Notes notes;
  private final Set<String> asked = new HashSet<>();

  /** How far the cluster had got when this proxy started. */
  private Remembered remembered;

  private long noted;

  /**
   * Where a proxy's notes are. A rotation takes away the secret that names its own, so it leaves a
   * copy that later keys can find. That vouches for no disk, but its epoch is not cloaked again.
   */
  public record Notes(Path own, Path forLaterKeys, List<Path> ofEarlierKeys) {
    public static Notes of(Credentials proxy) {
      PublisherKeys keys = proxy.publisherKeys();
      return new Notes(
          noteOf(proxy.name(), proxy.phoneKey()),
          noteOf(proxy.name(), keys.current().getEncoded()),
          keys.retired().stream()
              .map(old -> noteOf(proxy.name(), old.key().getEncoded()))
              .toList());
    }
  }

  public RollbackGuard(NodeContext context, Notes notes) {
    this.context = context;
    this.notes = notes;
    Remembered own = read(notes.own, context.data());
    noted = own.epoch();
    remembered =
        new Remembered(
            own.known(),
            notes.ofEarlierKeys.stream()
                .mapToLong(note -> read(note, context.data()).epoch())
                .reduce(noted, Math::max));
    context.router().answer(ProxyProtocol.REMEMBERED, any -> remembered);
  }

  private static Remembered read(Path note, Path data) {
    try {
      // Any user of the machine can make files in that folder.
      if (Files.getOwner(note, LinkOption.NOFOLLOW_LINKS).equals(Files.getOwner(data))) {
        return new Remembered(true, Notice.decode(Files.readAllBytes(note)).epoch());
      }
    } catch (NoSuchFileException e) {
      // The cluster is new or on the wall clock, or the machine has restarted.
    } catch (IOException | FormatException e) {
      LOG.warn("can't read {}: {}", note, e.toString());
    }
    return new Remembered(false, Epochs.NONE);
  }

  /** Where a proxy keeps its note under one of its cluster's keys. */
  public static Path noteOf(String proxy, byte[] key) {
    byte[] hashed = Hashing.sha256().hashBytes(key).asBytes();
    return MEMORY.resolve("throng-" + Hashing.hmacSha256(hashed).hashString(proxy, UTF_8));
  }

  /**
   * Whether later epochs may have left than the disks know of.
   *
   * @param last the ledger's newest manifest
   * @param onDisks the newest epoch that the ledger or storage knows of
   */
  boolean doubts(@Nullable Manifest last, long onDisks) {
    return remembered.epoch() > onDisks || (!remembered.known() && last != null);
  }

  long remembered() {
    return remembered.epoch();
  }

  /** Asks each other proxy what it remembers, until one knows and all have answered. */
  void askOthers(Catalog catalog) {
    for (Node proxy : catalog.nodes(Role.PROXY)) {
      if (!proxy.name().equals(context.self().name()) && asked.add(proxy.name())) {
        context
            .loop()
            .when(
                context
                    .network()
                    .call(
                        proxy, ProxyProtocol.REMEMBERED, Empty.VALUE, PublishProtocol.CALL_MILLIS),
                theirs -> take(proxy, theirs),
                failure -> askAgain(proxy));
      }
    }
  }

  private void take(Node proxy, Remembered theirs) {
    remembered =
        new Remembered(
            remembered.known() || theirs.known(), Math.max(remembered.epoch(), theirs.epoch()));
    if (!remembered.known()) {
      askAgain(proxy);
    }
  }

  private void askAgain(Node proxy) {
    context.loop().schedule(StorageSurvey.RETRY_MILLIS, () -> asked.remove(proxy.name()));
  }

  /** Takes the disks for the newest, and notes the last epoch that has left for storage. */
  void trust(long published) {
    remembered = new Remembered(true, remembered.epoch());
    if (published > noted) {
      noted = published;
      for (Path note : List.of(notes.own, notes.forLaterKeys)) {
        try {
          DurableFiles.writeSecret(note, new Notice(published).encode());
        } catch (IOException e) {
          LOG.warn("can't write {}: {}", note, e.toString());
          forget(note);
        }
      }
    }
  }

  /** A note that has fallen behind would vouch for old disks. */
  private static void forget(Path note) {
    try {
      Files.deleteIfExists(note);
    } catch (IOException e) {
      LOG.warn("can't delete {}: {}", note, e.toString());
    }
  }
}
