package throng.cluster.admin;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import throng.model.Catalog;
import throng.model.Node;
import throng.model.Role;
import throng.net.CallException;
import throng.net.rpc.Empty;
import throng.protocol.sheets.SheetProtocol;

/** Has every proxy and storage server that answers read its sheets of places back. */
public final class SheetScrub {
  private static final long CALL_MILLIS = 60_000;

  private SheetScrub() {}

  /** Replaces each damaged copy from a sound one, and describes the damage that is left. */
  public static Optional<String> run(AdminClient admin, Consumer<String> notes) throws IOException {
    Catalog catalog = admin.liveCatalog();
    if (catalog.sheets().isEmpty()) {
      return Optional.empty();
    }
    List<String> damaged = new ArrayList<>();
    for (ClusterStatus.Member member : admin.status().nodes()) {
      Node node = member.node();
      if (node.role() != Role.GATEWAY && member.answer() != null && !isSound(admin, node)) {
        admin.sheets().handOn(catalog, node);
        if (isSound(admin, node)) {
          notes.accept(node.name() + " lacked a sound sheet of places, and now has it");
        } else {
          damaged.add(node.name());
        }
      }
    }
    return damaged.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "a sheet of places is damaged or missing on %s, and could not be replaced; restore a backup or, if no copy is left, run 'throng place give-up'"
                .formatted(String.join(", ", damaged)));
  }

  private static boolean isSound(AdminClient admin, Node node) throws IOException {
    return lackedBy(admin, node).sheets().isEmpty();
  }

  /** What a node lacks once it has read all of its sheets back. */
  static SheetProtocol.Lacking lackedBy(AdminClient admin, Node node) throws IOException {
    try {
      return AdminClient.await(
          admin.endpoint().network().call(node, SheetProtocol.SCRUB, Empty.VALUE, CALL_MILLIS));
    } catch (CallException e) {
      throw new IOException("not every sheet of places was read back: " + e.getMessage(), e);
    }
  }
}
