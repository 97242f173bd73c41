package throng.protocol;

import throng.model.ManifestId;

/**
 * A read of one history. A server answers only from data that the anchor vouches for: manifests
 * that chain to it without a hole, and the blocks and segments of those. So the answers of any
 * number of servers can be added up, whatever disks they have.
 *
 * @param anchor a manifest that the reader believes, at or after the last epoch that it asks about
 */
public record AnchoredRead<Q>(ManifestId anchor, Q request) {
  static <Q> VarintCodec<AnchoredRead<Q>> wire(VarintCodec<Q> requests) {
    return new VarintCodec<>(
        (call, out) -> {
          call.anchor.write(out);
          requests.put(call.request, out);
        },
        in -> new AnchoredRead<>(ManifestId.read(in), requests.get(in)));
  }
}
