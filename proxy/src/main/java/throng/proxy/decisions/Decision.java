package throng.proxy.decisions;

import com.google.common.primitives.ImmutableLongArray;
import java.util.BitSet;
import throng.client.wire.Shards;
import throng.model.Input;
import throng.model.Manifest;
import throng.model.Output;

/**
 * The ledger's word on one epoch: what storage is told, and what a holder needs to turn its reports
 * into verdicts. Nothing in it is about a single phone.
 *
 * @param attempt a random name for the attempt to seal that won
 * @param digests for each shard, of the parcels that were tallied
 * @param tiles the tiles whose users are counted
 */
public record Decision(Manifest manifest, long attempt, ImmutableLongArray digests, BitSet tiles) {
  public long epoch() {
    return manifest.epoch();
  }

  void write(Output out) {
    out.bytes(manifest.encode()).signed(attempt).bytes(tiles.toByteArray());
    digests.forEach(out::signed);
  }

  static Decision read(Input in) {
    Manifest manifest = Manifest.decode(in.bytes());
    long attempt = in.signed();
    BitSet tiles = BitSet.valueOf(in.bytes());
    ImmutableLongArray.Builder digests = ImmutableLongArray.builder(Shards.COUNT);
    for (int shard = 0; shard < Shards.COUNT; shard++) {
      digests.add(in.signed());
    }
    return new Decision(manifest, attempt, digests.build(), tiles);
  }
}
