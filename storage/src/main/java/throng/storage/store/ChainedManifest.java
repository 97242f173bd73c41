package throng.storage.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;
import throng.model.Digest;
import throng.model.Format;
import throng.model.Input;
import throng.model.Manifest;
import throng.model.ManifestId;
import throng.model.Output;
import throng.model.PlaceCount;
import throng.model.Signed;
import throng.storage.disk.LogRecords;

/**
 * A manifest with the bytes that the next one vouches for. Only the newest needs its signature, so
 * those of finished spans, and those that came by repair, have none.
 */
public record ChainedManifest(Manifest manifest, Signed signed) {
  private static final Format SPAN = new Format("span of manifests", "THMS", 1);

  /** About what a decoded manifest takes, without its place counts. */
  private static final int HEAP_BYTES = 1000;

  public static ChainedManifest of(Signed signed) {
    return new ChainedManifest(Manifest.decode(signed.content()), signed);
  }

  public static ChainedManifest unsigned(byte[] content) {
    return of(new Signed(content, new byte[0]));
  }

  static ChainedManifest fromRecord(byte[] content) {
    return of(Signed.read(new Input(content)));
  }

  byte[] toRecord() {
    Output out = new Output();
    signed.write(out);
    return LogRecords.frame(out.toByteArray());
  }

  /** The file of a finished span: the number of its manifests, then each of them. */
  public static byte[] encodeSpan(Collection<ChainedManifest> chaineds) {
    Output out = new Output().unsigned(chaineds.size());
    chaineds.forEach(chained -> out.bytes(chained.signed.content()));
    return SPAN.wrap(out.toByteArray());
  }

  public static List<ChainedManifest> readSpan(Path file) throws IOException {
    return SPAN.read(
        Files.readAllBytes(file),
        in -> {
          List<ChainedManifest> chaineds = new ArrayList<>();
          for (int left = in.length(); left > 0; left--) {
            chaineds.add(unsigned(in.bytes()));
          }
          return chaineds;
        });
  }

  /** As {@link #readSpan}, but it decodes only the first manifest and the last. */
  static ManifestRun readEnds(Path file) throws IOException {
    return SPAN.read(
        Files.readAllBytes(file),
        in -> {
          int count = in.length();
          byte[] first = in.bytes();
          byte[] last = first;
          for (int i = 1; i < count; i++) {
            last = in.bytes();
          }
          return ManifestRun.of(List.of(unsigned(first), unsigned(last)));
        });
  }

  public long epoch() {
    return manifest.epoch();
  }

  int heapBytes() {
    return HEAP_BYTES + signed.content().length + PlaceCount.HEAP_BYTES * manifest.places().size();
  }

  ManifestId id() {
    return manifest.id();
  }

  public Digest digest() {
    return id().digest();
  }

  boolean isSigned() {
    return signed.signature().length > 0;
  }

  ManifestRun run() {
    return new ManifestRun(manifest.parent(), id());
  }

  /** Whether one chain can hold this and its nearest known neighbour. */
  boolean fitsAfter(@Nullable ChainedManifest before) {
    return before == null || run().canFollow(before.id());
  }

  boolean fitsBefore(@Nullable ChainedManifest after) {
    return after == null || after.run().canFollow(id());
  }
}
