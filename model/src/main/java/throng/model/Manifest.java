package throng.model;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What was decided for one epoch. Manifests form a chain, so the newest signature vouches for every
 * earlier manifest and block, and no epoch can go missing unnoticed.
 *
 * @param previous the epoch of the manifest before, or {@link Epochs#NONE}; those between are gaps
 * @param previousDigest the digest of that manifest's encoding
 * @param blocks the digest of each partition's block; none if this epoch is a gap
 * @param wholeShards of {@code shards}, how many shards' worth of its reports were tallied
 * @param expiredBefore epochs before this one have expired; it never falls
 * @param places in a slot's last epoch, that slot's counts
 */
public record Manifest(
    long epoch,
    long previous,
    Digest previousDigest,
    List<Digest> blocks,
    @Nullable Rest rest,
    int wholeShards,
    int shards,
    long expiredBefore,
    List<PlaceCount> places) {
  private static final Format FORMAT = new Format("manifest", "THMA", 1);

  public Manifest {
    blocks = List.copyOf(blocks);
    places = List.copyOf(places);
  }

  /** Whether no report at all reached this epoch. That is missing data, not an empty city. */
  public boolean gap() {
    return blocks.isEmpty();
  }

  public double coverage() {
    return (double) wholeShards / shards;
  }

  public byte[] encode() {
    Output out = new Output().signed(epoch).signed(previous);
    previousDigest.write(out);
    out.unsigned(blocks.size());
    blocks.forEach(block -> block.write(out));
    out.unsigned(rest == null ? 0 : rest.weight());
    if (rest != null) {
      rest.box().write(out);
    }
    out.unsigned(wholeShards).unsigned(shards).signed(expiredBefore);
    PlaceCount.writeAll(places, out);
    return FORMAT.wrap(out.toByteArray());
  }

  public static Manifest decode(byte[] bytes) {
    return FORMAT.read(bytes, Manifest::read);
  }

  private static Manifest read(Input in) {
    long epoch = in.signed();
    long previous = in.signed();
    Digest previousDigest = Digest.read(in);
    List<Digest> blocks = new ArrayList<>();
    for (int left = in.length(); left > 0; left--) {
      blocks.add(Digest.read(in));
    }
    int weight = number(in);
    Rest rest = weight == 0 ? null : new Rest(Box.read(in), weight);
    int wholeShards = number(in);
    int shards = number(in);
    long expiredBefore = in.signed();
    List<PlaceCount> places = PlaceCount.readAll(in);
    return new Manifest(
        epoch, previous, previousDigest, blocks, rest, wholeShards, shards, expiredBefore, places);
  }

  private static int number(Input in) {
    return in.upTo(Integer.MAX_VALUE);
  }
}
