package throng.cluster.admin;

import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.function.UnaryOperator;
import throng.cluster.admin.ClusterStatus.Member;
import throng.model.Catalog;
import throng.model.Role;
import throng.model.Source;
import throng.model.SourceNames;
import throng.model.SourceStatus;
import throng.net.rpc.Empty;
import throng.protocol.AdminProtocol;

/** The sources that the cluster expects to hear from. A change holds from the next epoch. */
public final class SourceAdmin {
  private final AdminClient admin;

  public SourceAdmin(AdminClient admin) {
    this.admin = admin;
  }

  /** How each source stands, those that have yet to enter the catalog too. */
  public List<SourceStatus> list() throws IOException {
    return list(admin.ask(admin.knownCatalog().nodes(Role.PROXY)));
  }

  /** As {@link #list()}, from whichever of these proxies knows the newest epoch. */
  public List<SourceStatus> list(List<Member> proxies) throws IOException {
    Member best =
        proxies.stream()
            .filter(Member::ready)
            .max(Comparator.comparingLong(SourceAdmin::newest).thenComparing(Member::leader))
            .orElseThrow(() -> new IOException("no proxy is ready; see 'throng status'"));
    return admin.call(best.node(), AdminProtocol.SOURCES, Empty.VALUE).sources();
  }

  /**
   * Changes a source, or adds one by changing the defaults. One that has ended is expected again.
   */
  public Source set(String name, UnaryOperator<Source> edit) throws IOException {
    SourceNames.check(name);
    Catalog catalog =
        admin.change(
            current -> {
              Catalog now = current.catalog();
              Source old = now.source(name).orElseGet(() -> Source.named(name, null));
              return CatalogDraft.after(
                  now.withSource(edit.apply(old.endedIn(now) ? old.withoutCertificate() : old)));
            });
    admin.awaitSpread(catalog, List.of(Role.PROXY));
    return catalog.source(name).orElseThrow();
  }

  /** Stops expecting a source. If it still sends, it is a new one. */
  public void retire(String name) throws IOException {
    SourceNames.check(name);
    Catalog catalog =
        admin.change(
            current -> {
              if (current.catalog().source(name).isEmpty()) {
                throw new IllegalArgumentException(
                    ("no source named '%s' is remembered; see 'throng source list'. One that has"
                            + " never been complete is forgotten within five minutes of its last row")
                        .formatted(name));
              }
              return CatalogDraft.after(current.catalog().withoutSource(name));
            });
    admin.awaitSpread(catalog, List.of(Role.PROXY));
  }

  private static long newest(Member proxy) {
    return proxy.answer() == null ? Long.MIN_VALUE : proxy.answer().newest();
  }
}
