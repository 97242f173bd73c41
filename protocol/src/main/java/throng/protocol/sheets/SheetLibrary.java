package throng.protocol.sheets;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Iterables;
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

  /** How to get over that. */
  private static final String REMEDY =
      ", and no node that answers has them. Start those that are down, run 'throng status' with the folder that added the places, or restore a backup. If no copy is left, run 'throng place give-up'";

  /** So many are sent before a node is asked again, since others may be supplying it too. */
  private static final int SENT_AT_ONCE = 8;

  /** What {@link #supply} came to. */
  public enum Supplied {
    /** The node goes by that catalog or a later one, and lacks none. */
    WHOLE,
    SOME,
    NONE
  }

  /**
   * What could be had of a catalog's sheets.
   *
   * @param missing those that no node which answered has
   */
  public record Reading(
      Catalog catalog, Map<PlaceSheet, List<Place>> found, List<PlaceSheet> missing) {
    /** By rising id. It is slow for many. */
    public List<Place> places() {
      return catalog
          .keptSheets()
          .with(catalog.places(), sheet -> found.getOrDefault(sheet, List.of()));
    }
  }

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
    return read(catalog, /* all= */ true).thenCompose(reading -> loop.offload(reading::places));
  }

  /** As far as the sheets can be had. */
  public CompletableFuture<Reading> read(Catalog catalog) {
    return read(catalog, /* all= */ false);
  }

  private CompletableFuture<Reading> read(Catalog catalog, boolean all) {
    Reading reading = new Reading(catalog, new HashMap<>(), new ArrayList<>());
    CompletableFuture<?> read = completedFuture(null);
    for (PlaceSheet sheet : catalog.keptSheets().sheets()) {
      read =
          read.thenCompose(
              done ->
                  places(catalog, sheet)
                      .thenAccept(its -> reading.found.put(sheet, its))
                      .exceptionally(
                          failure -> {
                            CallException cause = CallException.of(failure);
                            if (all || cause.code() != CallException.Code.UNAVAILABLE) {
                              throw cause;
                            }
                            reading.missing.add(sheet);
                            return null;
                          }));
    }
    return read.thenApply(
        done -> {
          decoded.keySet().retainAll(reading.found.keySet());
          return reading;
        });
  }

  /** What to say of a {@link Reading} that misses some. */
  public static String lack() {
    return LACKS + REMEDY;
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
        .thenCompose(held -> held.isPresent() ? completedFuture(held) : remembered(sheet))
        .thenCompose(
            held -> held.isPresent() ? completedFuture(held.get()) : fetch(sheet, asked(catalog)));
  }

  /** A sheet's file, made anew from its places if those are in memory. */
  CompletableFuture<Optional<byte[]>> remembered(Digest sheet) {
    Optional<List<Place>> places =
        decoded.entrySet().stream()
            .filter(each -> each.getKey().digest().equals(sheet))
            .map(Map.Entry::getValue)
            .findAny();
    return places.isEmpty()
        ? completedFuture(Optional.empty())
        : loop.offload(
            () ->
                PlaceSheet.encode(places.get()).stream()
                    .filter(file -> Digest.of(file).equals(sheet))
                    .findAny());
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
          new CallException(CallException.Code.UNAVAILABLE, lack()));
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
   * Gives a node a few of the sheets that it lacks, as far as they can be had.
   *
   * @param turn where among them to begin, so that one which is lost holds up no other
   */
  public CompletableFuture<Supplied> supply(Catalog catalog, Node node, int turn) {
    return supply(catalog, node, turn, SENT_AT_ONCE);
  }

  /** The same with all that one answer lists. */
  public CompletableFuture<Supplied> supplyAll(Catalog catalog, Node node) {
    return supply(catalog, node, 0, SheetProtocol.MAX_LACKING);
  }

  private CompletableFuture<Supplied> supply(Catalog catalog, Node node, int turn, int most) {
    Set<Digest> named =
        Set.copyOf(Lists.transform(catalog.keptSheets().sheets(), PlaceSheet::digest));
    return network
        .call(node, SheetProtocol.LACKING, Empty.VALUE, SheetProtocol.CALL_MILLIS)
        .thenCompose(
            lacking -> {
              List<Digest> wanted = new ArrayList<>(lacking.sheets());
              wanted.retainAll(named);
              Collections.rotate(wanted, -most * turn);
              CompletableFuture<Supplied> sent =
                  completedFuture(
                      wanted.isEmpty() && lacking.catalog() >= catalog.version()
                          ? Supplied.WHOLE
                          : Supplied.NONE);
              for (Digest sheet : Iterables.limit(wanted, most)) {
                sent = sent.thenCompose(before -> hand(catalog, sheet, node, before));
              }
              return sent;
            });
  }

  private CompletableFuture<Supplied> hand(
      Catalog catalog, Digest sheet, Node node, Supplied before) {
    return file(catalog, sheet)
        .handle(
            (bytes, lost) ->
                lost == null
                    ? send(node, bytes).thenApply(done -> Supplied.SOME)
                    : completedFuture(before))
        .thenCompose(result -> result);
  }

  public CompletableFuture<Empty> send(Node node, byte[] file) {
    return network.call(
        node, SheetProtocol.WRITE, new SheetProtocol.File(file), SheetProtocol.CALL_MILLIS);
  }
}
