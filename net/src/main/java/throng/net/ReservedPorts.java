package throng.net;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A run of free loopback ports for a throwaway cluster. They are below the range that the kernel
 * gives to outgoing connections, and no other process of this user that asks here gets them until
 * they are closed or this one ends, so a node can be killed and started again on the same ports.
 *
 * <p>A cluster can outlive the process that asked, and its ports look free while it is stopped. So
 * ports are given out in turn, and none is offered again before all the others have been. Even
 * then, those that are {@linkplain #keep kept} are passed over while others are free.
 */
public final class ReservedPorts implements AutoCloseable {
  private static final Path OUTGOING_RANGE = Path.of("/proc/sys/net/ipv4/ip_local_port_range");
  private static final int USUAL_FIRST_OUTGOING = 32_768;

  /** Ports are picked among this many, just below the outgoing ones. */
  static final int CHOICE = 12_000;

  private static final int ATTEMPTS = 1000;

  private static final VarHandle LONG =
      MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.nativeOrder());

  /**
   * It holds how many ports have been offered, and a lock on byte n claims port n. It stays open,
   * since closing it would drop every lock on it.
   */
  private static @Nullable FileChannel claims;

  private final FileLock claim;

  private ReservedPorts(FileLock claim) {
    this.claim = claim;
  }

  public static synchronized ReservedPorts reserve(int count) throws IOException {
    if (claims == null) {
      claims = FileChannel.open(sharedFile("throng-ports-"), CREATE, READ, WRITE);
    }
    ByteBuffer offered = claims.map(FileChannel.MapMode.READ_WRITE, 0, Long.BYTES);
    int until = firstOutgoing();
    int oneRound = CHOICE / count;
    for (int attempt = 0; attempt < oneRound + ATTEMPTS; attempt++) {
      long turn = (long) LONG.getAndAdd(offered, 0, (long) count);
      int first = until - CHOICE + Math.floorMod(turn, CHOICE);
      FileLock claim = first + count <= until ? tryClaim(claims, first, count) : null;
      if (claim != null) {
        if ((attempt > oneRound || !anyIsKept(first, count)) && areFree(first, count)) {
          return new ReservedPorts(claim);
        }
        claim.release();
      }
    }
    throw new IOException("found no " + count + " free ports in a row");
  }

  /** Keeps a port for as long as a folder exists. That is only a courtesy, so it never fails. */
  public static void keep(int port, Path folder) {
    try {
      Path link = keeperOf(port);
      Files.createDirectories(link.getParent());
      Files.deleteIfExists(link);
      Files.createSymbolicLink(link, folder.toAbsolutePath());
    } catch (IOException | UnsupportedOperationException e) {
      // The port is then only given out in its turn.
    }
  }

  private static boolean anyIsKept(int first, int count) {
    return IntStream.range(first, first + count).anyMatch(port -> Files.exists(keeperOf(port)));
  }

  private static Path keeperOf(int port) {
    return sharedFile("throng-kept-ports-").resolve("port-" + port);
  }

  private static Path sharedFile(String prefix) {
    return Path.of(System.getProperty("java.io.tmpdir"), prefix + System.getProperty("user.name"));
  }

  public int first() {
    return (int) claim.position();
  }

  @Override
  public void close() throws IOException {
    claim.release();
  }

  /**
   * Linux can be told to start outgoing ports lower. Where that leaves no room, nothing is safe.
   */
  private static int firstOutgoing() throws IOException {
    if (!Files.isReadable(OUTGOING_RANGE)) {
      return USUAL_FIRST_OUTGOING;
    }
    int first = Integer.parseInt(Files.readAllLines(OUTGOING_RANGE).get(0).split("\\s+", 2)[0]);
    return first > CHOICE + 1024 ? Math.min(first, USUAL_FIRST_OUTGOING) : USUAL_FIRST_OUTGOING;
  }

  private static @Nullable FileLock tryClaim(FileChannel file, int first, int count)
      throws IOException {
    try {
      return file.tryLock(first, count, false);
    } catch (OverlappingFileLockException heldByThisProcess) {
      return null;
    }
  }

  private static boolean areFree(int first, int count) {
    return IntStream.range(first, first + count)
        .allMatch(port -> isFree(new InetSocketAddress(InetAddress.getLoopbackAddress(), port)));
  }

  /**
   * Whether a server could listen there. The probe itself does not listen: a process that another
   * thread is starting inherits it for a moment, and would then make the port look taken.
   */
  public static boolean isFree(InetSocketAddress address) {
    try (Socket probe = new Socket()) {
      probe.setReuseAddress(true);
      probe.bind(address);
      return true;
    } catch (IOException inUse) {
      return false;
    }
  }
}
