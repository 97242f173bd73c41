package throng.protocol;

import java.util.List;
import throng.model.Catalog;
import throng.model.Role;
import throng.model.SourceStatus;
import throng.net.rpc.Empty;
import throng.net.rpc.RpcMethod;

/** An operator's calls to any proxy. */
public final class AdminProtocol {
  /** How long a proxy that can't learn who is revoked goes on taking feeds. */
  public static final long REVOCATION_LEASE_MILLIS = 10_000;

  /**
   * The catalog, as a proxy has it.
   *
   * @param firstFreeSlot the earliest slot from which a place can now be added or retired
   */
  public record Current(Catalog catalog, long firstFreeSlot) {}

  public static final RpcMethod<Empty, Current> READ =
      RpcMethod.of(20, "read-catalog", Empty.class, Current.class, Role.OPERATOR);

  /**
   * Proposes the next version, and answers once the ledger has decided that version. If the answer
   * is not the proposal, but for its audit trail, another change came first: apply yours to it and
   * propose again. A change that is not allowed fails as {@code INVALID}, with the reason.
   *
   * <p>Never use id 21, by which a command of release 0.4.0 proposes a catalog without its parts.
   */
  public static final RpcMethod<Catalog, Current> PROPOSE =
      RpcMethod.of(25, "propose-catalog", Catalog.class, Current.class, Role.OPERATOR);

  /**
   * An operator's act that changes nothing in the catalog.
   *
   * @param version of the catalog that is to record it
   */
  public record Note(long version, String what) {}

  /** As {@link #PROPOSE}, for a version that only adds to the audit trail. */
  public static final RpcMethod<Note, Current> NOTE =
      RpcMethod.of(28, "note", Note.class, Current.class, Role.OPERATOR);

  /** This epoch, and all before it, take no reports. */
  public record Closed(long epoch) {}

  /**
   * Tells the leader of a restored cluster the last epoch that it may have been fed, and answers
   * once the ledger has closed at least so much. It fails as {@code INVALID} if that epoch is open
   * and the cluster does not wait for this.
   */
  public static final RpcMethod<Closed, Closed> REOPEN =
      RpcMethod.of(22, "reopen", Closed.class, Closed.class, Role.OPERATOR);

  /** A reading of a clock, in Unix time. */
  public record Time(long millis) {}

  /**
   * Tells one proxy that the time is what most voters' machines say, however far that is from the
   * cluster's. The cluster's time moves once most voters have been told.
   */
  public static final RpcMethod<Empty, Time> ACCEPT_CLOCKS =
      RpcMethod.of(23, "accept-clocks", Empty.class, Time.class, Role.OPERATOR);

  /** How each source stood in the newest epoch that a proxy knows to be decided, by name. */
  public record Sources(List<SourceStatus> sources) {}

  public static final RpcMethod<Empty, Sources> SOURCES =
      RpcMethod.of(24, "sources", Empty.class, Sources.class, Role.OPERATOR);

  private AdminProtocol() {}
}
