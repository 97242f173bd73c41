package throng.storage.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import throng.model.Format;
import throng.model.FormatException;
import throng.model.Output;
import throng.model.Signed;
import throng.protocol.Notice;
import throng.protocol.Prepared;
import throng.storage.disk.DamageListener;
import throng.storage.disk.DiskWriter;
import throng.storage.disk.StorageFiles;

/**
 * Keeps the newest {@link Notice}, or the last {@link Prepared}, for the proxies, who check its
 * signature when they take it back.
 */
public final class NoticeStore {
  private static final Format FORMAT = new Format("signed notice", "THSN", 1);

  private final Path file;
  private final ToLongFunction<Signed> epochOf;
  private final ToLongFunction<Signed> coveredBy;
  private final DiskWriter disk;
  private final DamageListener damage;
  private final SharedWrite last = new SharedWrite();
  private @Nullable Signed newest;
  private boolean stored;

  /** Keeps the one with the highest epoch. */
  static NoticeStore ofNotices(StorageFiles folder, DiskWriter disk, DamageListener damage) {
    ToLongFunction<Signed> epoch = signed -> Notice.decode(signed.content()).epoch();
    return new NoticeStore(folder.notice(), epoch, epoch, disk, damage);
  }

  /** Keeps the last to arrive, unless the one that it has shows that epoch to be published. */
  static NoticeStore ofPrepared(StorageFiles folder, DiskWriter disk, DamageListener damage) {
    return new NoticeStore(
        folder.prepared(),
        signed -> Prepared.decode(signed.content()).manifest().epoch(),
        signed -> Prepared.decode(signed.content()).manifest().previous(),
        disk,
        damage);
  }

  private NoticeStore(
      Path file,
      ToLongFunction<Signed> epochOf,
      ToLongFunction<Signed> coveredBy,
      DiskWriter disk,
      DamageListener damage) {
    this.file = file;
    this.epochOf = epochOf;
    this.coveredBy = coveredBy;
    this.disk = disk;
    this.damage = damage;
    try {
      newest = read();
      stored = true;
    } catch (NoSuchFileException e) {
      // None has been sent to this server.
    } catch (IOException | FormatException e) {
      damage.found(file, e);
    }
  }

  public @Nullable Signed newest() {
    return newest;
  }

  boolean hasFile() {
    return stored;
  }

  /** Completes once this notice, or a newer one, is on disk. */
  public CompletableFuture<?> accept(Signed signed) {
    long epoch = epochOf.applyAsLong(signed);
    if (newest == null || epoch > coveredBy.applyAsLong(newest)) {
      newest = signed;
    }
    return write(newest);
  }

  /** A lost file is written again from memory. */
  Scrubber.Check check() {
    return new Scrubber.Check(
        () -> (long) read().content().length,
        failure -> {
          if (failure != null && newest != null) {
            damage.found(file, failure);
            last.forget();
            write(newest);
          }
        });
  }

  private Signed read() throws IOException {
    return FORMAT.read(Files.readAllBytes(file), Signed::read);
  }

  private CompletableFuture<?> write(Signed notice) {
    Output out = new Output();
    notice.write(out);
    return last.of(notice, () -> disk.replace(file, FORMAT.wrap(out.toByteArray())))
        .thenRun(() -> stored = true);
  }
}
