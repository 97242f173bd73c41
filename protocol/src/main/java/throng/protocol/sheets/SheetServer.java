package throng.protocol.sheets;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import throng.model.Catalog;
import throng.model.Digest;
import throng.model.PlaceSheet;
import throng.net.CallException;
import throng.net.loop.Loop;
import throng.net.rpc.Empty;
import throng.net.rpc.Router;
import throng.net.rpc.RpcMethod;

/**
 * A proxy's or a storage server's side of the {@link SheetProtocol}. It reads its sheets back in
 * turn, and takes any that it lacks from the other nodes. Use it on the loop.
 */
public final class SheetServer {
  private static final long CHECK_MILLIS = 10_000;

  private final Loop loop;
  private final SheetFolder folder;
  private final Supplier<Catalog> catalog;
  private final SheetLibrary library;
  private final Function<byte[], CompletableFuture<?>> write;

  /** Those of the catalog's sheets that could not be read when they last were. */
  private final Set<Digest> damaged = new LinkedHashSet<>();

  /** What the last check found lacking. New ones are most likely on their way. */
  private Set<Digest> awaited = Set.of();

  /** Those that it then failed to get. */
  private final Set<Digest> unmended = new HashSet<>();

  private int checked;
  private long checkAtMillis;

  /** {@code write} puts a sheet's file on the disk, or refuses it. */
  public SheetServer(
      Loop loop,
      SheetFolder folder,
      Supplier<Catalog> catalog,
      SheetLibrary library,
      Function<byte[], CompletableFuture<?>> write) {
    this.loop = loop;
    this.folder = folder;
    this.catalog = catalog;
    this.library = library;
    this.write = write;
  }

  public void serve(Router router, RpcMethod<Digest, SheetProtocol.File> read) {
    router.on(read, sheet -> readOrRemember(sheet).thenApply(SheetProtocol.File::new));
    router.on(SheetProtocol.LACKING, empty -> lacking());
    router.on(
        SheetProtocol.SCRUB, empty -> lackingAfterReading(catalog.get().keptSheets().sheets()));
    router.on(
        SheetProtocol.WRITE,
        file -> {
          if (file.bytes().length > PlaceSheet.MAX_BYTES) {
            throw new CallException(CallException.Code.INVALID, "a place has too many points");
          }
          return keep(file.bytes()).thenApply(done -> Empty.VALUE);
        });
  }

  /** Checks and mends its sheets if that is due. Call it every few seconds, or more often. */
  public void poll() {
    if (loop.elapsedMillis() >= checkAtMillis && !catalog.get().sheets().isEmpty()) {
      checkAtMillis = Long.MAX_VALUE;
      loop.when(
          lacking().thenCompose(found -> mend(found.sheets())),
          done -> checkLater(),
          failure -> checkLater());
    }
  }

  public Optional<String> problem() {
    return unmended.stream().filter(this::isNamed).findAny().map(sheet -> SheetLibrary.lack());
  }

  private void checkLater() {
    checkAtMillis = loop.elapsedMillis() + CHECK_MILLIS;
  }

  private CompletableFuture<?> mend(List<Digest> lacking) {
    unmended.retainAll(lacking);
    CompletableFuture<?> mended = CompletableFuture.completedFuture(null);
    for (Digest sheet : lacking.stream().filter(awaited::contains).toList()) {
      mended =
          mended.thenCompose(
              done ->
                  library
                      .file(catalog.get(), sheet)
                      .thenCompose(this::keep)
                      .handle((kept, failure) -> failure != null && unmended.add(sheet)));
    }
    awaited = Set.copyOf(lacking);
    return mended;
  }

  private CompletableFuture<?> keep(byte[] file) {
    return write
        .apply(file)
        .thenRun(
            () -> {
              Digest sheet = Digest.of(file);
              damaged.remove(sheet);
              unmended.remove(sheet);
            });
  }

  /** Whether a catalog names a sheet, and has not given it up. */
  public static boolean isNamed(Catalog catalog, Digest sheet) {
    return catalog.keptSheets().sheets().stream().anyMatch(each -> each.digest().equals(sheet));
  }

  private boolean isNamed(Digest sheet) {
    return isNamed(catalog.get(), sheet);
  }

  private CompletableFuture<byte[]> readOrRemember(Digest sheet) {
    return read(sheet)
        .exceptionallyCompose(
            failure ->
                library
                    .remembered(sheet)
                    .thenApply(file -> file.orElseThrow(() -> CallException.of(failure))));
  }

  private CompletableFuture<byte[]> read(Digest sheet) {
    return loop.offload(() -> folder.read(sheet))
        .thenApply(
            found -> {
              if (found.isPresent()) {
                damaged.remove(sheet);
              } else if (isNamed(sheet)) {
                damaged.add(sheet);
              }
              return found.orElseThrow(
                  () -> new CallException(CallException.Code.UNAVAILABLE, "it lacks that sheet"));
            });
  }

  /** Each call also reads one sheet back, in turn, so that damage is found before it matters. */
  private CompletableFuture<SheetProtocol.Lacking> lacking() {
    List<PlaceSheet> sheets = catalog.get().keptSheets().sheets();
    return lackingAfterReading(
        sheets.isEmpty() ? sheets : List.of(sheets.get(Math.floorMod(checked++, sheets.size()))));
  }

  private CompletableFuture<SheetProtocol.Lacking> lackingAfterReading(List<PlaceSheet> sheets) {
    Catalog now = catalog.get();
    CompletableFuture<?> scrubbed = CompletableFuture.completedFuture(null);
    for (PlaceSheet sheet : sheets) {
      scrubbed = scrubbed.thenCompose(done -> read(sheet.digest()).handle((read, failure) -> now));
    }
    return scrubbed
        .thenCompose(done -> loop.offload(() -> folder.lacking(now)))
        .thenApply(
            missing -> {
              damaged.removeIf(sheet -> !isNamed(sheet));
              Set<Digest> all = new LinkedHashSet<>(missing);
              all.addAll(damaged);
              return new SheetProtocol.Lacking(
                  now.version(), all.stream().limit(SheetProtocol.MAX_LACKING).toList());
            });
  }
}
