package throng.protocol;

import throng.model.ManifestId;

/**
 * A read of one history. A server answers only from data that the anchor vouches for: manifests
 * that chain to it without a hole, and the blocks and segments of those. So the answers of any
 * number of servers can be added up, whatever disks they have.
 *
 * @param anchor a manifest that the reader believes, at or after the last epoch that it asks about
 */
public record Anchored<Q>(ManifestId anchor, Q request) {
  static <Q> Wire<Anchored<Q>> wire(Wire<Q> requests) {
    return new Wire<>(
        (call, out) -> {
          call.anchor.write(out);
          requests.put(call.request, out);
        },
        in -> new Anchored<>(ManifestId.read(in), requests.get(in)));
  }
}
