package throng.cluster.admin;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import throng.model.Catalog;
import throng.model.Digest;
import throng.model.Node;
import throng.model.Place;
import throng.model.PlaceSheet;
import throng.model.Quorum;
import throng.model.Role;
import throng.net.CallException;
import throng.net.node.ClientEndpoint;
import throng.protocol.sheets.SheetFolder;
import throng.protocol.sheets.SheetLibrary;

/**
 * An operator's sheets of places. Its folder keeps those of the catalog that it has, since after a
 * disaster the cluster may go on from that catalog.
 */
public final class SheetAdmin {
  private final ClientEndpoint endpoint;
  private final SheetFolder folder;
  private final SheetLibrary library;

  SheetAdmin(ClientEndpoint endpoint, Path operatorsFolder) {
    this.endpoint = endpoint;
    folder = SheetFolder.in(operatorsFolder);
    library =
        new SheetLibrary(endpoint.loop(), endpoint.network(), folder, Role.STORAGE, Role.PROXY);
  }

  /** All of a catalog's places, by rising id. */
  public List<Place> places(Catalog catalog) throws IOException {
    return await(() -> library.places(catalog));
  }

  /** Puts new sheets on the disks of most proxies that vote, and of all others that answer. */
  void send(Catalog catalog, List<byte[]> files) throws IOException {
    List<Node> proxies = new ArrayList<>(catalog.nodes(Role.PROXY));
    int voters = (int) proxies.stream().filter(Node::voter).count();
    for (byte[] file : files) {
      for (Node proxy : List.copyOf(proxies)) {
        try {
          await(() -> library.send(proxy, file));
        } catch (IOException failed) {
          proxies.remove(proxy);
          if (!Quorum.reached(proxies.stream().filter(Node::voter).count(), voters)) {
            throw new IOException(
                "too few proxies took the places; %s: %s"
                    .formatted(proxy.name(), failed.getMessage()),
                failed);
          }
        }
      }
    }
  }

  /** Fetches what the folder lacks, as far as the nodes that answer have it. */
  public void keep(Catalog catalog) {
    try {
      for (Digest sheet : folder.lacking(catalog)) {
        await(() -> library.file(catalog, sheet));
      }
    } catch (IOException unavailable) {
      // A revocation must not fail for that. The nodes report it, and a later command tries again.
    }
  }

  /** The sheets that neither this folder nor any node that answers has. */
  List<PlaceSheet> missing(Catalog catalog) throws IOException {
    return await(() -> library.read(catalog)).missing();
  }

  /** Gives a node what it lacks, as far as this folder or the other nodes have it. */
  void handOn(Catalog catalog, Node node) {
    try {
      await(() -> library.supplyAll(catalog, node));
    } catch (IOException unavailable) {
      // Its status goes on saying so.
    }
  }

  /** Makes sure that a backup has two sound copies of each. */
  public void copyTo(Path backup, Catalog catalog) throws IOException {
    for (PlaceSheet sheet : catalog.keptSheets().sheets()) {
      for (SheetFolder copies : SheetFolder.ofBackup(backup)) {
        if (copies.read(sheet.digest()).isEmpty()) {
          copies.write(savedOrFetched(backup, catalog, sheet));
        }
      }
    }
  }

  /** Whether a backup has a sound copy of each. */
  public static boolean areIn(Path backup, Catalog catalog) {
    return catalog.keptSheets().sheets().stream()
        .allMatch(sheet -> saved(backup, sheet).isPresent());
  }

  private static Optional<byte[]> saved(Path backup, PlaceSheet sheet) {
    return SheetFolder.ofBackup(backup).stream()
        .flatMap(copies -> copies.read(sheet.digest()).stream())
        .findFirst();
  }

  private byte[] savedOrFetched(Path backup, Catalog catalog, PlaceSheet sheet) throws IOException {
    Optional<byte[]> saved = saved(backup, sheet);
    return saved.isPresent() ? saved.get() : await(() -> library.file(catalog, sheet.digest()));
  }

  /**
   * Gives storage servers what a backup or this folder has of their catalog's sheets.
   *
   * @return whether any of them then has all
   */
  public boolean restore(Path backup, Catalog catalog, List<Node> servers) {
    List<Node> working = new ArrayList<>(servers);
    boolean whole = true;
    for (PlaceSheet sheet : catalog.keptSheets().sheets()) {
      try {
        byte[] file = savedOrFetched(backup, catalog, sheet);
        working.removeIf(server -> !takes(server, file));
      } catch (IOException lost) {
        whole = false;
      }
    }
    return whole && !working.isEmpty();
  }

  private boolean takes(Node server, byte[] file) {
    try {
      await(() -> library.send(server, file));
      return true;
    } catch (IOException failed) {
      // The proxies supply it later, from the others.
      return false;
    }
  }

  private <T> T await(Supplier<CompletableFuture<T>> work) throws IOException {
    try {
      return AdminClient.await(
          CompletableFuture.supplyAsync(work, endpoint.loop()).thenCompose(result -> result));
    } catch (CallException e) {
      throw new IOException(e.getMessage(), e);
    }
  }
}
