package throng.proxy.catalog;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Arrays;
import java.util.List;
import throng.model.Build;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.Json;
import throng.model.Parameters;

/**
 * The bytes that a catalog may take. From cluster version 8 it has three accounts, so that nothing
 * can crowd out an exclusion, a revocation or a setting. The audit trail has a bound of its own.
 * Each check throws an {@link IllegalArgumentException} that names the limit.
 */
public final class CatalogRoom {
  /** Kept once for changes that draw nothing, and once more for those as short as a revocation. */
  private static final int RESERVE_BYTES = 256 << 10;

  private static final int REVOCATION_BYTES = 128;

  private enum Account {
    EXCLUSIONS(
        4,
        "the exclusions",
        "draw them with fewer points. Removed ones give their room back two days after their last epoch has expired"),
    SETTINGS(1, "the nodes, revocations and settings", "only short changes still fit"),
    /** Before version 8, this has everything. */
    REST(
        4,
        "the places, keys and zones",
        "draw them with fewer points, or revoke keys that have an area. Earlier zones give their room back two days after their last epoch has expired");

    final int mebibytes;
    final String what;
    final String remedy;

    Account(int mebibytes, String what, String remedy) {
      this.mebibytes = mebibytes;
      this.what = what;
      this.remedy = remedy;
    }

    int limit() {
      return mebibytes << 20;
    }

    int bytes(Catalog catalog, boolean apart) {
      Catalog plain = catalog.withoutTrail().withVersion(Catalog.FIRST_VERSION);
      if (!apart) {
        return this == REST ? plain.encode().length : 0;
      }
      return switch (this) {
        case EXCLUSIONS -> Json.write(plain.get(CatalogPart.EXCLUSIONS)).length;
        case SETTINGS -> bytesOfSettings(plain);
        case REST ->
            plain.with(CatalogPart.EXCLUSIONS, List.of()).encode().length - bytesOfSettings(plain);
      };
    }

    void require(boolean fits, boolean apart) {
      checkArgument(
          fits,
          "%s would take over %s MiB of the catalog; %s",
          apart ? what : "the places, keys, zones and exclusions",
          mebibytes,
          apart ? remedy : "'throng upgrade finish' makes room");
    }
  }

  private CatalogRoom() {}

  /** Checks any change. One that adds no bytes always fits. */
  static void checkChange(Catalog current, Catalog next) {
    boolean apart = hasAccounts(next);
    // The upgrade is the way out of a full catalog, and adds only what the cluster already goes by.
    if (apart && !hasAccounts(current) && growth(current, next) < RESERVE_BYTES) {
      return;
    }
    for (Account account : Account.values()) {
      int bytes = account.bytes(next, apart);
      int growth = bytes - account.bytes(current, apart);
      int reserves = growth <= REVOCATION_BYTES ? 2 : 1;
      account.require(growth <= 0 || bytes < account.limit() + reserves * RESERVE_BYTES, apart);
    }
  }

  private static int growth(Catalog current, Catalog next) {
    return Account.REST.bytes(next, false) - Account.REST.bytes(current, false);
  }

  /** Checks a catalog with new outlines of places or zones, which may use no reserve. */
  static void checkOutlines(Catalog next) {
    Account.REST.require(hasRoomForOutlines(next), hasAccounts(next));
  }

  /** Whether that check passes. */
  public static boolean hasRoomForOutlines(Catalog next) {
    return Account.REST.bytes(next, hasAccounts(next)) < Account.REST.limit();
  }

  /** Whether dropping {@link OldOutlines} may be what lets a change through. */
  public static boolean isShort(Parameters parameters, Catalog current, Catalog next) {
    return hasAccounts(current)
        && (Arrays.stream(Account.values())
                .anyMatch(
                    account ->
                        account.bytes(next, true)
                            >= Math.max(
                                account.limit(), account.bytes(current, true) + REVOCATION_BYTES))
            || (next.get(CatalogPart.EXCLUSIONS).size() > current.get(CatalogPart.EXCLUSIONS).size()
                && !ExclusionValidator.haveRoom(parameters, next.get(CatalogPart.EXCLUSIONS))));
  }

  /** What to tell the operator of each account that is over nine tenths full. */
  public static List<String> notes(Catalog catalog) {
    boolean apart = hasAccounts(catalog);
    return Arrays.stream(Account.values())
        .filter(account -> account.bytes(catalog, apart) > account.limit() / 10 * 9)
        .map(
            account ->
                "%s have nearly filled their %d MiB of the catalog"
                    .formatted(account.what, account.mebibytes))
        .toList();
  }

  static boolean hasAccounts(Catalog catalog) {
    return catalog.get(CatalogPart.CLUSTER_VERSION) >= Build.VERSION_8;
  }

  private static int bytesOfSettings(Catalog catalog) {
    return Json.write(
            List.of(
                catalog.nodes(),
                catalog.revoked(),
                catalog.gaps(),
                catalog.changes(),
                catalog.get(CatalogPart.SUPERSEDED),
                catalog.get(CatalogPart.JSON_OPT_OUT),
                catalog.get(CatalogPart.IDS)))
        .length;
  }
}
