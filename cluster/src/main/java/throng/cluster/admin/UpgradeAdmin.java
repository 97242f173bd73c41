package throng.cluster.admin;

import static com.google.common.base.Preconditions.checkArgument;
import static throng.model.CatalogPart.CLUSTER_VERSION;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import throng.cluster.admin.ClusterStatus.Member;
import throng.cluster.folder.TopologyRules;
import throng.index.zones.ZoneDatabase;
import throng.model.Build;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.IdKind;
import throng.model.Parameters;
import throng.net.node.NodeStatus;

/** Ends an upgrade, by raising the cluster's version to the newest that this release knows. */
public final class UpgradeAdmin {
  private UpgradeAdmin() {}

  /** Returns the version that the cluster had. Running it again is harmless. */
  public static int finish(AdminClient admin) throws IOException {
    Catalog catalog = admin.catalog();
    int before = catalog.get(CLUSTER_VERSION);
    requireUpgraded(admin.ask(catalog.nodes()));
    if (before < Build.newestVersion()) {
      catalog =
          admin.change(
              current -> {
                // Another operator may have added a node meanwhile.
                requireUpgraded(admin.ask(current.catalog().nodes()));
                CatalogDraft draft = CatalogDraft.after(current.catalog());
                draft.set(CLUSTER_VERSION, Build.newestVersion());
                if (before < Build.VERSION_8) {
                  draft.set(CatalogPart.RAISED_TO_8, draft.version());
                }
                draft.set(CatalogPart.IDS, requireIds(admin.parameters(), current.catalog()));
                draft.set(
                    CatalogPart.ZONE_CHANGES,
                    ZoneDatabase.ofThisJava().updated(current.catalog(), current.firstFreeSlot()));
                return draft;
              });
    }
    admin.awaitSpread(catalog, TopologyRules.NODE_ROLES);
    return before;
  }

  /** From now on, a proxy that can't read the opt-out list takes no reports at all. */
  private static IdKind requireIds(Parameters parameters, Catalog catalog) {
    IdKind ids = IdKind.of(parameters, catalog);
    checkArgument(
        ids.isStated() || catalog.get(CatalogPart.JSON_OPT_OUT).isEmpty(),
        "nothing was changed: since it has an opt-out list, %s",
        IdKind.MUST_BE_STATED);
    return ids;
  }

  static void requireUpgraded(List<Member> nodes) {
    List<String> others = nodes.stream().flatMap(node -> whyNotUpgraded(node).stream()).toList();
    if (!others.isEmpty()) {
      throw new IllegalArgumentException(
          "nothing was changed: every node must first run this command's release, %s\n%s"
              .formatted(Build.RELEASE, String.join("\n", others)));
    }
  }

  private static Optional<String> whyNotUpgraded(Member node) {
    NodeStatus answer = node.answer();
    if (answer == null) {
      return Optional.of(node.describe() + ". Start it, or remove it if it is gone for good");
    }
    return answer.release().equals(Build.RELEASE) && answer.newestVersion() == Build.newestVersion()
        ? Optional.empty()
        : Optional.of(
            "%s runs %s, which works up to version %d"
                .formatted(node.name(), answer.release(), answer.newestVersion()));
  }
}
