package throng.storage.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import throng.model.Catalog;
import throng.model.Format;
import throng.model.FormatException;
import throng.model.Output;
import throng.model.PublisherKeys;
import throng.model.Signed;
import throng.protocol.PublishProtocol;
import throng.storage.disk.DamageListener;
import throng.storage.disk.DiskWriter;
import throng.storage.disk.Quarantine;
import throng.storage.disk.StorageFiles;

/** Keeps the newest catalog. Until a newer one is published, that is the one in the settings. */
public final class CatalogStore {
  private static final Format FORMAT = new Format("signed catalog", "THSC", 1);
  private static final Logger LOG = LoggerFactory.getLogger(CatalogStore.class);

  private record Published(Catalog catalog, Signed signed) {}

  private final Path file;
  private final DiskWriter disk;
  private final DamageListener damage;
  private final List<Consumer<Catalog>> listeners = new ArrayList<>();
  private final SharedWrite last = new SharedWrite();
  private Catalog current;
  private @Nullable Published stored;

  /** The newest that was handed to the disk. Only it is ever written, so none overtakes it. */
  private @Nullable Published offered;

  /**
   * Catalogs of other histories whose revocations or privacy records the proxies may have yet to
   * learn.
   */
  private final List<Published> givenUp = new ArrayList<>();

  /** The newest, while the disk has refused it. */
  private @Nullable Published refused;

  private boolean foundDamaged;

  CatalogStore(StorageFiles folder, DiskWriter disk, DamageListener damage, Catalog initial) {
    this.file = folder.catalog();
    this.disk = disk;
    this.damage = damage;
    this.current = initial;
  }

  void recover() {
    try {
      Signed signed = read(file);
      offered = new Published(Catalog.decode(signed.content()), signed);
      take(offered);
    } catch (NoSuchFileException e) {
      // None has been published to this server.
    } catch (IOException | FormatException e) {
      foundDamaged = true;
      damage.found(file, e);
    }
  }

  /** Reads the catalogs that were given up before the start, if they are this cluster's. */
  void recoverGivenUp(Quarantine quarantine, PublisherKeys publisher) {
    for (Path kept : quarantine.copiesOf(file)) {
      try {
        Signed signed = read(kept);
        if (signed.verify(publisher.current())) {
          givenUp.add(new Published(Catalog.decode(signed.content()), signed));
        }
      } catch (IOException | FormatException e) {
        foundDamaged = true;
        LOG.warn("can't read {}: {}", kept, e.toString());
      }
    }
  }

  /** The newest published one, or one that was given up while that lacks what must outlive it. */
  public @Nullable Signed forProxies() {
    givenUp.removeIf(old -> stored != null && !old.catalog.recordsMoreThan(stored.catalog));
    if (!givenUp.isEmpty()) {
      return givenUp.get(0).signed;
    }
    boolean lost = stored == null && (foundDamaged || current.version() > Catalog.FIRST_VERSION);
    return lost ? PublishProtocol.LOST_CATALOG : after(-1);
  }

  public void onCatalog(Consumer<Catalog> listener) {
    listeners.add(listener);
  }

  public Catalog current() {
    return current;
  }

  /** The newest published one, if its version is above {@code version}. */
  public @Nullable Signed after(long version) {
    return stored != null && stored.catalog.version() > version ? stored.signed : null;
  }

  /** As {@link #after}, or a newer one that the disk has refused, since it may revoke a key. */
  @Nullable Signed inForceAfter(long version) {
    return refused != null && refused.catalog.version() > Math.max(version, published())
        ? refused.signed
        : after(version);
  }

  /** The version of the newest published one, or -1. */
  public long published() {
    return stored == null ? -1 : stored.catalog.version();
  }

  /**
   * Completes once this catalog, whose origin has been checked, or a newer one is on disk. It is in
   * force at once, so that a full disk lets nobody in who is revoked.
   */
  private CompletableFuture<?> accept(Catalog catalog, Signed signed) {
    if (offered == null || catalog.version() > offered.catalog.version()) {
      if (offered != null && offered.catalog.recordsMoreThan(catalog)) {
        givenUp.add(offered);
        disk.quarantine(file);
      }
      offered = new Published(catalog, signed);
    } else if (catalog.version() == offered.catalog.version() && !catalog.equals(offered.catalog)) {
      throw new ConflictException("a catalog of version " + catalog.version());
    }
    Published newest = offered;
    if (newest.catalog.version() > current.version()) {
      current = newest.catalog;
      listeners.forEach(listener -> listener.accept(current));
    }
    return write(newest)
        .whenComplete((done, failure) -> refused = failure == null ? null : newest)
        .thenRun(() -> take(newest));
  }

  /**
   * As {@link #accept(Catalog, Signed)}, but one that the current key signed outranks any of a
   * retired key, whose version a thief may have made up.
   */
  public CompletableFuture<?> accept(Catalog catalog, Signed signed, PublisherKeys keys) {
    Published held = offered;
    if (held == null) {
      return accept(catalog, signed);
    }
    boolean retired = keys.isRetired(signed);
    if (retired != keys.isRetired(held.signed)) {
      if (retired) {
        return CompletableFuture.completedFuture(null);
      }
      if (held.catalog.recordsMoreThan(catalog)) {
        disk.quarantine(file);
      }
      offered = null;
      if (current.equals(held.catalog) && catalog.version() <= current.version()) {
        current = catalog;
      }
    }
    return accept(catalog, signed);
  }

  /** Takes another history's catalog, whose origin has been checked, whatever its version. */
  public CompletableFuture<?> replace(Catalog catalog, Signed signed) {
    if (offered == null
        || catalog.version() > offered.catalog.version()
        || catalog.equals(offered.catalog)) {
      return accept(catalog, signed);
    }
    return disk.quarantine(file)
        .thenCompose(
            kept -> {
              Optional.ofNullable(offered).ifPresent(givenUp::add);
              offered = null;
              stored = null;
              current = catalog;
              return accept(catalog, signed);
            });
  }

  Scrubber.Check check() {
    return new Scrubber.Check(
        () -> (long) read(file).content().length,
        failure -> {
          if (failure != null && offered != null) {
            damage.found(file, failure);
            last.forget();
            write(offered);
          }
        });
  }

  private CompletableFuture<?> write(Published published) {
    return last.of(published.signed, () -> disk.replace(file, encode(published)));
  }

  private void take(Published published) {
    stored = published;
    if (published.catalog.version() > current.version()) {
      current = published.catalog;
    }
    listeners.forEach(listener -> listener.accept(current));
  }

  private static Signed read(Path file) throws IOException {
    return FORMAT.read(Files.readAllBytes(file), Signed::read);
  }

  private static byte[] encode(Published published) {
    Output out = new Output();
    published.signed.write(out);
    return FORMAT.wrap(out.toByteArray());
  }
}
