package throng.storage;

import com.google.common.collect.Range;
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
import throng.model.Output;
import throng.model.PlaceCount;
import throng.model.Signed;

/**
 * A manifest with the bytes that the next one vouches for. Only the newest needs its signature, so
 * those of finished spans, and those that came by repair, have none.
 */
record Link(Manifest manifest, Signed signed) {
  private static final Format SPAN = new Format("span of manifests", "THMS", 1);

  /** About what a decoded manifest takes, without its place counts. */
  private static final int HEAP_BYTES = 1000;

  static Link of(Signed signed) {
    return new Link(Manifest.decode(signed.content()), signed);
  }

  static Link unsigned(byte[] content) {
    return of(new Signed(content, new byte[0]));
  }

  static Link fromRecord(byte[] content) {
    return of(Signed.read(new Input(content)));
  }

  byte[] toRecord() {
    Output out = new Output();
    signed.write(out);
    return Records.frame(out.toByteArray());
  }

  /** The file of a finished span: the number of its manifests, then each of them. */
  static byte[] encodeSpan(Collection<Link> links) {
    Output out = new Output().unsigned(links.size());
    links.forEach(link -> out.bytes(link.signed.content()));
    return SPAN.wrap(out.toByteArray());
  }

  static List<Link> readSpan(Path file) throws IOException {
    return SPAN.read(
        Files.readAllBytes(file),
        in -> {
          List<Link> links = new ArrayList<>();
          for (int left = in.length(); left > 0; left--) {
            links.add(unsigned(in.bytes()));
          }
          return links;
        });
  }

  long epoch() {
    return manifest.epoch();
  }

  int heapBytes() {
    return HEAP_BYTES + signed.content().length + PlaceCount.HEAP_BYTES * manifest.places().size();
  }

  Digest digest() {
    return Digest.of(signed.content());
  }

  boolean isSigned() {
    return signed.signature().length > 0;
  }

  /** The epochs that this manifest decides: its own, and the gap before it. */
  Range<Long> decides() {
    return Range.closedOpen(manifest.previous() + 1, epoch() + 1);
  }

  /**
   * Whether one chain can hold this and its nearest known neighbours.
   *
   * @param after the nearest at or after this one's epoch
   */
  boolean fitsBetween(@Nullable Link before, @Nullable Link after) {
    if (after != null && after.epoch() == epoch()) {
      return after.digest().equals(digest());
    }
    return (before == null || canFollow(before)) && (after == null || after.canFollow(this));
  }

  private boolean canFollow(Link earlier) {
    return earlier.epoch() < manifest.previous()
        || (earlier.epoch() == manifest.previous()
            && earlier.digest().equals(manifest.previousDigest()));
  }
}
