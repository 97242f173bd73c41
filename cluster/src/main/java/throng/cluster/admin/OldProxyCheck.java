package throng.cluster.admin;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import throng.cluster.admin.ClusterStatus.Member;
import throng.model.Catalog;
import throng.model.Place;
import throng.model.Role;
import throng.net.node.NodeStatus;
import throng.net.rpc.Empty;
import throng.net.rpc.RpcMethod;

/** Proxies of release 0.3.0 drop the parts of a catalog that they don't know, and take the rest. */
final class OldProxyCheck {
  /** The part of a {@link NodeStatus} that those proxies don't send. */
  record Notes(@Nullable List<String> notes) {}

  static final RpcMethod<Empty, Notes> NOTES =
      RpcMethod.of(
          NodeStatus.METHOD.id(),
          NodeStatus.METHOD.name(),
          Empty.class,
          Notes.class,
          Role.OPERATOR);

  private OldProxyCheck() {}

  /** Throws if a change needs a later release than some proxy runs. */
  static void check(AdminClient admin, Catalog current, Catalog next) throws IOException {
    if (next.changes().equals(current.changes())
        && next.gaps().equals(current.gaps())
        && withLeastStay(next) == withLeastStay(current)) {
      return;
    }
    for (Member proxy : admin.ask(current.nodes(Role.PROXY))) {
      if (proxy.answer() != null && isOld(admin, proxy)) {
        throw new IOException(
            proxy.name()
                + " runs an earlier release, which can't take this change; finish the upgrade first");
      }
    }
  }

  private static boolean isOld(AdminClient admin, Member proxy) {
    try {
      return admin.call(proxy.node(), NOTES, Empty.VALUE).notes() == null;
    } catch (IOException stopped) {
      return false;
    }
  }

  private static long withLeastStay(Catalog catalog) {
    return catalog.places().stream().map(Place::minStayMillis).filter(stay -> stay != 0).count();
  }
}
