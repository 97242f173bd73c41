package throng.cluster.admin;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import throng.cluster.folder.OwnKeys;
import throng.model.Catalog;
import throng.model.KeyScope;
import throng.model.PartnerKey;
import throng.model.Role;
import throng.protocol.AdminProtocol;

/** Partners' API keys. The cluster keeps only their hashes. */
public final class KeyAdmin {
  /** A CAMARA token holds its key's name, and gateways read no long token. */
  private static final int MAX_NAME_LENGTH = 100;

  public static final double DEFAULT_REQUESTS_PER_SECOND = 100;
  public static final double DEFAULT_COST_PER_SECOND = 2_000;

  private static final Duration TIME_TO_STORE = Duration.ofSeconds(5);

  /**
   * A key that the ledger has.
   *
   * @param secret what the partner sends; it can't be recovered later
   * @param unreached the gateways that did not answer
   * @param delay why some gateway that answers may not accept it yet
   */
  public record Created(String secret, List<String> unreached, Optional<String> delay) {}

  private final AdminClient admin;

  public KeyAdmin(AdminClient admin) {
    this.admin = admin;
  }

  /**
   * Waits for every gateway that answers to accept the key. Once it is made, its secret is returned
   * whatever they do.
   */
  public Created create(String name, double requestsPerSecond, double costPerSecond, KeyScope scope)
      throws IOException {
    if (!(requestsPerSecond > 0 && costPerSecond > 0)
        || Double.isInfinite(requestsPerSecond + costPerSecond)) {
      throw new IllegalArgumentException("a key's limits must be numbers above 0");
    }
    if (name.isBlank() || name.chars().anyMatch(Character::isISOControl)) {
      throw new IllegalArgumentException("a key's name must be one line of text");
    }
    if (name.length() > MAX_NAME_LENGTH) {
      throw new IllegalArgumentException(
          "a key's name may have at most " + MAX_NAME_LENGTH + " characters");
    }
    if (name.startsWith(OwnKeys.OPERATOR_PREFIX)) {
      throw new IllegalArgumentException(
          "only 'cert add' makes keys named " + OwnKeys.OPERATOR_PREFIX);
    }
    String secret = OwnKeys.newSecret();
    PartnerKey key =
        new PartnerKey(
            name, PartnerKey.hashOf(secret), requestsPerSecond, costPerSecond, false, scope);
    Catalog catalog = add(key, /* replace= */ false);
    try {
      return new Created(
          secret, admin.awaitSpread(catalog, List.of(Role.GATEWAY)), Optional.empty());
    } catch (IOException e) {
      return new Created(secret, List.of(), Optional.ofNullable(e.getMessage()));
    }
  }

  /** Returns once the ledger has the key, which may replace a namesake, and so revoke it. */
  Catalog add(PartnerKey key, boolean replace) throws IOException {
    return admin.change(
        current -> {
          CatalogDraft draft = CatalogDraft.after(current.catalog());
          if (replace) {
            draft
                .keys()
                .replaceAll(
                    old ->
                        old.name().equals(key.name())
                            ? CatalogDraft.setAside(old, "replaced")
                            : old);
          }
          if (draft.keys().stream().anyMatch(other -> other.name().equals(key.name()))) {
            throw new IllegalArgumentException(
                "there is already a key named '%s'; even a revoked key keeps its name"
                    .formatted(key.name()));
          }
          draft.keys().add(key);
          return draft;
        });
  }

  /**
   * Returns once every gateway that answers refuses the key.
   *
   * @return the gateways that did not answer
   */
  public List<String> revoke(String name) throws IOException {
    List<PartnerKey> known =
        admin.knownCatalog().keys().stream().filter(key -> key.name().equals(name)).toList();
    Catalog catalog =
        admin.change(
            current -> {
              CatalogDraft draft = CatalogDraft.after(current.catalog());
              if (known.isEmpty()
                  && draft.keys().stream().noneMatch(key -> key.name().equals(name))) {
                throw new IllegalArgumentException("there is no key named '" + name + "'");
              }
              draft.revokeKeys(key -> key.name().equals(name));
              draft.revokeGivenUp(known);
              return draft;
            });
    List<String> silent = admin.awaitSpread(catalog, List.of(Role.GATEWAY));
    if (!silent.isEmpty()) {
      // A gateway that is cut off answers until its last word from storage is too old.
      admin.awaitSpread(catalog, List.of(Role.STORAGE), member -> !member.ready());
      Uninterruptibles.sleepUninterruptibly(
          Duration.ofMillis(AdminProtocol.REVOCATION_LEASE_MILLIS));
    }
    requireStored(catalog);
    return silent;
  }

  /** A server with a full disk hands a catalog on, but forgets it in a restart. */
  private void requireStored(Catalog catalog) throws IOException {
    boolean stored =
        Polling.until(
            TIME_TO_STORE,
            () -> {
              StorageHeads heads = StorageHeads.ask(admin, catalog);
              return heads.tips().isEmpty()
                  || heads
                      .signedCatalog()
                      .filter(each -> StorageHeads.catalogIn(each).version() >= catalog.version())
                      .isPresent();
            });
    if (!stored) {
      throw new IOException(
          "the key is revoked, but no storage server has stored that, so a restart of storage may let it in until a proxy runs. 'throng status' says why");
    }
  }
}
