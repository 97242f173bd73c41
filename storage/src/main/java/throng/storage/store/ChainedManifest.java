package throng.storage.store;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.lang.ref.SoftReference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import throng.model.BlockId;
import throng.model.Digest;
import throng.model.Format;
import throng.model.Input;
import throng.model.Manifest;
import throng.model.ManifestId;
import throng.model.Output;
import throng.model.Partitions;
import throng.model.PlaceCount;
import throng.model.Signed;
import throng.storage.disk.LogRecords;

/**
 * A manifest with the bytes that the next one vouches for. Only the newest needs its signature, so
 * those of finished spans, and those that came by repair, have none.
 *
 * <p>Decoded, it takes up to ten times those bytes. So that form is kept only while the heap has
 * room for it, and callers keep this, not {@link #manifest}. Thread-safe.
 */
public final class ChainedManifest {
  private static final Format SPAN = new Format("span of manifests", "THMS", 1, 2);

  /** About what a decoded manifest takes, without its blocks, districts and place counts. */
  private static final int HEAP_BYTES = 400;

  /** For each byte of its encoding. */
  private static final int HEAP_BYTES_PER_BYTE = 5;

  /** A finished span's file. Its checksum covers every byte, so only its two ends are decoded. */
  record SpanFile(ManifestRun run, SpanLayout layout, List<byte[]> manifests) {
    List<ChainedManifest> decoded() {
      return new ArrayList<>(Lists.transform(manifests, ChainedManifest::unsigned));
    }
  }

  private final Signed signed;
  private final ManifestId id;
  private final int heapBytes;
  private volatile SoftReference<Manifest> decoded;

  private ChainedManifest(Signed signed) {
    Manifest manifest = Manifest.decode(signed.content());
    this.signed = signed;
    id = manifest.id();
    decoded = new SoftReference<>(manifest);
    heapBytes =
        HEAP_BYTES
            + HEAP_BYTES_PER_BYTE * signed.content().length
            + PlaceCount.HEAP_BYTES * manifest.places().size();
  }

  public static ChainedManifest of(Signed signed) {
    return new ChainedManifest(signed);
  }

  /** A view that decodes each as it is reached. */
  public static List<Manifest> manifests(Collection<ChainedManifest> chaineds) {
    return Lists.transform(List.copyOf(chaineds), ChainedManifest::manifest);
  }

  public static ChainedManifest unsigned(byte[] content) {
    return of(new Signed(content, new byte[0]));
  }

  static ChainedManifest fromRecord(byte[] content) {
    return of(Signed.read(new Input(content)));
  }

  public byte[] toRecord() {
    Output out = new Output();
    signed.write(out);
    return LogRecords.frame(out.toByteArray());
  }

  /**
   * The file of a finished span: from version 2, the partitions that its manifests name; then the
   * number of those manifests, and each of them.
   */
  public static byte[] encodeSpan(Collection<ChainedManifest> chaineds) {
    Set<Integer> partitions = SpanLayout.of(chaineds).partitions();
    Output out = new Output().unsigned(partitions.size());
    partitions.forEach(out::unsigned);
    out.unsigned(chaineds.size());
    chaineds.forEach(chained -> out.bytes(chained.signed.content()));
    return SPAN.wrap(out.toByteArray());
  }

  public static List<ChainedManifest> readSpan(Path file) throws IOException {
    return readFile(file).decoded();
  }

  static SpanFile readFile(Path file) throws IOException {
    return SPAN.readVersioned(
        Files.readAllBytes(file),
        (in, version) -> {
          Set<Integer> partitions = partitions(in, version);
          List<byte[]> manifests = new ArrayList<>();
          int count = in.length();
          // No span is sealed without a manifest.
          do {
            manifests.add(in.bytes());
          } while (manifests.size() < count);
          ChainedManifest last = unsigned(Iterables.getLast(manifests));
          return new SpanFile(
              ManifestRun.of(List.of(unsigned(manifests.get(0)), last)),
              SpanLayout.of(partitions, last.manifest()),
              manifests);
        });
  }

  /** The partitions that the manifests in a span's file name, in order. */
  public static Set<Integer> readPartitions(Path file) throws IOException {
    return readFile(file).layout.partitions();
  }

  private static Set<Integer> partitions(Input in, int version) {
    if (version == 1) {
      return ContiguousSet.closedOpen(0, Partitions.COUNT);
    }
    Set<Integer> partitions = new HashSet<>();
    for (int left = in.length(); left > 0; left--) {
      partitions.add(in.upTo(BlockId.PARTITION_LIMIT - 1));
    }
    return partitions;
  }

  public Signed signed() {
    return signed;
  }

  public Manifest manifest() {
    Manifest manifest = decoded.get();
    if (manifest == null) {
      manifest = Manifest.decode(signed.content());
      decoded = new SoftReference<>(manifest);
    }
    return manifest;
  }

  public long epoch() {
    return id.epoch();
  }

  int heapBytes() {
    return heapBytes;
  }

  ManifestId id() {
    return id;
  }

  public Digest digest() {
    return id().digest();
  }

  boolean isSigned() {
    return signed.signature().length > 0;
  }

  ManifestRun run() {
    return new ManifestRun(manifest().parent(), id());
  }

  /** Whether one chain can hold this and its nearest known neighbour. */
  boolean fitsAfter(@Nullable ChainedManifest before) {
    return before == null || run().canFollow(before.id());
  }

  boolean fitsBefore(@Nullable ChainedManifest after) {
    return after == null || after.run().canFollow(id());
  }
}
