package throng.storage.reads;

import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import throng.index.history.History;
import throng.model.ManifestId;
import throng.model.Output;
import throng.net.loop.Loop;
import throng.protocol.Slice;
import throng.protocol.SliceResult;
import throng.protocol.TileProtocol;
import throng.storage.common.BoundedExecutor;
import throng.storage.common.StorageErrors;

/** Gives the weights of tiles, which gateways learn their forecasts from and sum heat maps by. */
public final class TileHandler {
  /** An answer stops growing once it holds so many bytes. */
  private static final int ENOUGH_BYTES = 1 << 20;

  private final int epochsPerSpan;
  private final ReadHandler reads;

  /** A new gateway asks for weeks of them, and counts must not queue behind that. */
  private final BoundedExecutor workers;

  public TileHandler(Loop loop, int epochsPerSpan, ReadHandler reads) {
    this.epochsPerSpan = epochsPerSpan;
    this.reads = reads;
    workers = new BoundedExecutor(loop, 2);
  }

  public CompletableFuture<List<SliceResult<byte[]>>> weights(
      ManifestId anchor, TileProtocol.Question question) {
    int most = TileProtocol.maxEpochs(question.tiles().size());
    if (question.slices().stream().anyMatch(slice -> slice.epochs().cardinality() > most)) {
      throw StorageErrors.invalid("a slice has too many epochs");
    }
    return read(anchor, question, /* totals= */ false);
  }

  public CompletableFuture<List<SliceResult<byte[]>>> totals(
      ManifestId anchor, TileProtocol.Question question) {
    return read(anchor, question, /* totals= */ true);
  }

  private CompletableFuture<List<SliceResult<byte[]>>> read(
      ManifestId anchor, TileProtocol.Question question, boolean totals) {
    List<ReadHandler.Part> parts = reads.parts(anchor, question.slices());
    ReadHandler.frameOf(parts);
    return workers.run(
        () -> reads.readEach(parts, slice -> new byte[0], new Collector(question.tiles(), totals)));
  }

  /** Gathers weights for one call, until there are enough. */
  private final class Collector implements ReadHandler.Reader<byte[]> {
    private final List<Integer> tiles;
    private final boolean totals;
    private int bytes;

    Collector(List<Integer> tiles, boolean totals) {
      this.totals = totals;
      this.tiles = tiles;
    }

    @Override
    public SliceResult<byte[]> read(ReadHandler.Part part) throws IOException {
      Slice slice = part.slice();
      if (bytes >= ENOUGH_BYTES || part.copy().frame().isEmpty()) {
        return new SliceResult<>(slice.within(new BitSet()), new byte[0]);
      }
      History history = part.copy().history(slice.epochs());
      long[] epochs =
          slice.epochs().stream().mapToLong(at -> slice.span() * epochsPerSpan + at).toArray();
      Output out = new Output();
      if (totals) {
        history.writeTotals(tiles, epochs, out);
      } else {
        tiles.forEach(tile -> history.writeWeights(tile, epochs, out));
      }
      byte[] written = out.toByteArray();
      bytes += written.length;
      return new SliceResult<>(slice, written);
    }
  }
}
