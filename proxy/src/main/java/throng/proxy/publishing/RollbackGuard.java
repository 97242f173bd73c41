package throng.proxy.publishing;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import throng.model.Catalog;
import throng.model.Epochs;
import throng.model.FormatException;
import throng.model.Manifest;
import throng.model.Node;
import throng.model.Role;
import throng.net.DurableFiles;
import throng.net.node.NodeContext;
import throng.net.rpc.Empty;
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
  private final Path note;
  private final Set<String> asked = new HashSet<>();

  /** How far the cluster had got when this proxy started. */
  private Remembered remembered = new Remembered(false, Epochs.NONE);

  private long noted;

  public RollbackGuard(NodeContext context, Path note) {
    this.context = context;
    this.note = note;
    try {
      // Any user of the machine can make files in that folder.
      if (Files.getOwner(note, LinkOption.NOFOLLOW_LINKS).equals(Files.getOwner(context.data()))) {
        remembered = new Remembered(true, Notice.decode(Files.readAllBytes(note)).epoch());
      }
    } catch (NoSuchFileException e) {
      // The cluster is new or on the wall clock, or the machine has restarted.
    } catch (IOException | FormatException e) {
      LOG.warn("can't read {}: {}", note, e.toString());
    }
    noted = remembered.epoch();
    context.router().answer(ProxyProtocol.REMEMBERED, any -> remembered);
  }

  /** Where a proxy keeps its note. Only its cluster has that secret. */
  public static Path noteOf(String proxy, byte[] secret) {
    byte[] hashed = Hashing.sha256().hashBytes(secret).asBytes();
    return MEMORY.resolve("throng-" + Hashing.hmacSha256(hashed).hashString(proxy, UTF_8));
  }

  /**
   * Whether later epochs may have left than the disks know of. Earlier releases kept no note, so
   * their epochs need none.
   *
   * @param last the ledger's newest manifest
   * @param onDisks the newest epoch that the ledger or storage knows of
   */
  boolean doubts(@Nullable Manifest last, long onDisks) {
    return remembered.known()
        ? remembered.epoch() > onDisks
        : last != null && last.stamp().isPresent();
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
    if (theirs.known()) {
      remembered = new Remembered(true, Math.max(remembered.epoch(), theirs.epoch()));
    } else if (!remembered.known()) {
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
      try {
        DurableFiles.writeSecret(note, new Notice(published).encode());
      } catch (IOException e) {
        LOG.warn("can't write {}: {}", note, e.toString());
        forgetNote();
      }
    }
  }

  /** A note that has fallen behind would vouch for old disks. */
  private void forgetNote() {
    try {
      Files.deleteIfExists(note);
    } catch (IOException e) {
      LOG.warn("can't delete {}: {}", note, e.toString());
    }
  }
}
