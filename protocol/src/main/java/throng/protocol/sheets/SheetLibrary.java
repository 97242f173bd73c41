package throng.protocol.sheets;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.Digest;
import throng.model.Node;
import throng.model.Place;
import throng.model.PlaceSheet;
import throng.model.Role;
import throng.net.CallException;
import throng.net.loop.Loop;
import throng.net.rpc.Empty;
import throng.net.rpc.Network;

/**
 * Gives all of a catalog's places, with those of its sheets. It takes each sheet from its own
 * folder or else from any node that has it, one at a time. Use it on the loop.
 */
public final class SheetLibrary {
  /** How a failure for want of a sheet begins. */
  public static final String LACKS = "it lacks some named places";

  private final Loop loop;
  private final Network network;
  private final @Nullable SheetFolder folder;
  private final List<Role> sources;

  /** Those of the catalog that was read last. */
  private final Map<PlaceSheet, List<Place>> decoded = new HashMap<>();

  /** The node that last gave a sheet. It is asked first, so a dead one is waited for only once. */
  private @Nullable Node helpful;

  /** Takes the roles that may be asked, and a folder if it is to keep what they give. */
  public SheetLibrary(Loop loop, Network network, @Nullable SheetFolder folder, Role... sources) {
    this.loop = loop;
    this.network = network;
    this.folder = folder;
    this.sources = List.of(sources);
  }

  /** By rising id. It is complete at once if the catalog has no sheet. */
  public CompletableFuture<List<Place>> places(Catalog catalog) {
    if (catalog.sheets().isEmpty()) {
      return completedFuture(catalog.places());
    }
    Map<PlaceSheet, List<Place>> own = new HashMap<>();
    CompletableFuture<?> read = completedFuture(null);
    for (PlaceSheet sheet : catalog.sheets()) {
      read =
          read.thenCompose(done -> places(catalog, sheet)).thenAccept(its -> own.put(sheet, its));
    }
    return read.thenCompose(
        done -> {
          decoded.keySet().retainAll(own.keySet());
          return loop.offload(
              () ->
                  catalog
                      .get(CatalogPart.PLACE_SHEETS)
                      .with(catalog.places(), sheet -> requireNonNull(own.get(sheet))));
        });
  }

  private CompletableFuture<List<Place>> places(Catalog catalog, PlaceSheet sheet) {
    List<Place> known = decoded.get(sheet);
    return known != null
        ? completedFuture(known)
        : file(catalog, sheet.digest())
            .thenCompose(bytes -> loop.offload(() -> sheet.decode(bytes)))
            .thenApply(its -> decoded.computeIfAbsent(sheet, absent -> its));
  }

  /** The file of a sheet, which the catalog's nodes are asked for if need be. */
  public CompletableFuture<byte[]> file(Catalog catalog, Digest sheet) {
    return loop.offload(() -> folder == null ? Optional.<byte[]>empty() : folder.read(sheet))
        .thenCompose(
            held -> held.isPresent() ? completedFuture(held.get()) : fetch(sheet, asked(catalog)));
  }

  private List<Node> asked(Catalog catalog) {
    List<Node> nodes = new ArrayList<>();
    sources.forEach(role -> nodes.addAll(catalog.nodes(role)));
    Collections.rotate(nodes, -Math.max(0, nodes.indexOf(helpful)));
    return nodes;
  }

  private CompletableFuture<byte[]> fetch(Digest sheet, List<Node> nodes) {
    if (nodes.isEmpty()) {
      return CompletableFuture.failedFuture(
          new CallException(
              CallException.Code.UNAVAILABLE,
              LACKS
                  + ", and no node that answers has them. Start those that are down, run 'throng"
                  + " status' with the folder that added the places, or restore a backup"));
    }
    Node node = nodes.get(0);
    return network
        .call(
            node,
            node.role() == Role.PROXY ? SheetProtocol.READ_PROXYS : SheetProtocol.READ,
            sheet,
            SheetProtocol.CALL_MILLIS)
        .thenCompose(file -> loop.offload(() -> keep(sheet, file.bytes())))
        .thenApply(
            bytes -> {
              helpful = node;
              return bytes;
            })
        .exceptionallyCompose(failure -> fetch(sheet, nodes.subList(1, nodes.size())));
  }

  private byte[] keep(Digest sheet, byte[] bytes) {
    if (!Digest.of(bytes).equals(sheet)) {
      throw new CallException(CallException.Code.UNAVAILABLE, "it gave another sheet");
    }
    try {
      if (folder != null) {
        folder.write(bytes);
      }
    } catch (IOException full) {
      // The places are counted all the same, and it is fetched again when it is next needed.
    }
    return bytes;
  }

  /**
   * Gives a node what it lacks of a catalog's sheets, as far as one answer lists them.
   *
   * @return whether it went by that catalog or a later one, and lacked none
   */
  public CompletableFuture<Boolean> supply(Catalog catalog, Node node) {
    Set<Digest> named = Set.copyOf(Lists.transform(catalog.sheets(), PlaceSheet::digest));
    return network
        .call(node, SheetProtocol.LACKING, Empty.VALUE, SheetProtocol.CALL_MILLIS)
        .thenCompose(
            lacking -> {
              List<Digest> wanted = lacking.sheets().stream().filter(named::contains).toList();
              CompletableFuture<?> sent = completedFuture(null);
              for (Digest sheet : wanted) {
                sent =
                    sent.thenCompose(done -> file(catalog, sheet))
                        .thenCompose(bytes -> send(node, bytes));
              }
              return sent.thenApply(
                  done -> wanted.isEmpty() && lacking.catalog() >= catalog.version());
            });
  }

  public CompletableFuture<Empty> send(Node node, byte[] file) {
    return network.call(
        node, SheetProtocol.WRITE, new SheetProtocol.File(file), SheetProtocol.CALL_MILLIS);
  }
}
