package throng.protocol.sheets;

import java.util.LinkedHashSet;
import java.util.List;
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

/** A proxy's or a storage server's side of the {@link SheetProtocol}. Use it on the loop. */
public final class SheetServer {
  private final Loop loop;
  private final SheetFolder folder;
  private final Supplier<Catalog> catalog;

  /** Those of the catalog's sheets that could not be read when they last were. */
  private final Set<Digest> damaged = new LinkedHashSet<>();

  private int checked;

  public SheetServer(Loop loop, SheetFolder folder, Supplier<Catalog> catalog) {
    this.loop = loop;
    this.folder = folder;
    this.catalog = catalog;
  }

  /** {@code write} puts a sheet's file on the disk, or refuses it. */
  public void serve(
      Router router,
      RpcMethod<Digest, SheetProtocol.File> read,
      Function<byte[], CompletableFuture<?>> write) {
    router.on(read, sheet -> read(sheet).thenApply(SheetProtocol.File::new));
    router.on(SheetProtocol.LACKING, empty -> lacking());
    router.on(SheetProtocol.SCRUB, empty -> lackingAfterReading(catalog.get().sheets()));
    router.on(
        SheetProtocol.WRITE,
        file -> {
          if (file.bytes().length > PlaceSheet.MAX_BYTES) {
            throw new CallException(CallException.Code.INVALID, "a place has too many points");
          }
          return write
              .apply(file.bytes())
              .thenApply(
                  done -> {
                    damaged.remove(Digest.of(file.bytes()));
                    return Empty.VALUE;
                  });
        });
  }

  public boolean isNamed(Digest sheet) {
    return catalog.get().sheets().stream().anyMatch(each -> each.digest().equals(sheet));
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
    List<PlaceSheet> sheets = catalog.get().sheets();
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
