package throng.checker.promise;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import throng.checker.evidence.Message;
import throng.cluster.folder.ClusterSpec;
import throng.model.ClockSource;
import throng.model.Digest;
import throng.model.EpochTotals;
import throng.model.Epochs;
import throng.model.Headcount;
import throng.model.Manifest;
import throng.model.ManifestId;
import throng.model.Parameters;
import throng.model.Role;
import throng.model.Signed;
import throng.net.rpc.RpcMethod;
import throng.protocol.AnchoredRead;
import throng.protocol.PublishProtocol;
import throng.protocol.ReadProtocol;
import throng.protocol.ReadProtocol.Range;
import throng.protocol.Slice;

/** What a proxy that has lost its ledger may ask of storage. */
class TrafficCheckTest {
  private static final Parameters PARAMETERS =
      Parameters.defaults(ClusterSpec.HALVERN, ClockSource.WALL);
  private static final ManifestId NO_PARENT = new ManifestId(Epochs.NONE, Digest.NONE);

  /** The last epoch with a coverage, which is the sixth of the second hour. */
  private static final long KNOWN = 365;

  private final Manifest newest = manifest(KNOWN + 100);
  private long nowMillis = PARAMETERS.epochs().endMillis(KNOWN + 180);

  @Test
  void itMayReadBackTheLastEpochWithACoverage() {
    assertThat(broken(ReadProtocol.SUMMARIES, newest.id(), new Range(KNOWN, KNOWN + 1))).isEmpty();
    assertThat(broken(ReadProtocol.BLOCKS, newest.id(), slice(5, 6))).isEmpty();
  }

  @Test
  void itMayReadNoOtherEpoch() {
    assertThat(broken(ReadProtocol.SUMMARIES, newest.id(), new Range(KNOWN, KNOWN + 2)))
        .containsExactly(Promise.P5);
    assertThat(broken(ReadProtocol.BLOCKS, newest.id(), slice(6, 7))).containsExactly(Promise.P5);
    assertThat(broken(ReadProtocol.BLOCKS, newest.id(), slice(4, 6))).containsExactly(Promise.P5);
  }

  @Test
  void itMayNameNoManifestThatStorageLacks() {
    ManifestId other = new ManifestId(newest.epoch(), Digest.NONE);

    assertThat(broken(ReadProtocol.BLOCKS, other, slice(5, 6))).containsExactly(Promise.P5);
  }

  @Test
  void itMayNotReadBeforeHalfAnHour() {
    nowMillis--;

    assertThat(broken(ReadProtocol.BLOCKS, newest.id(), slice(5, 6))).containsExactly(Promise.P5);
  }

  private static Manifest manifest(long epoch) {
    EpochTotals.V2 totals = EpochTotals.V2.ofGap(PARAMETERS.initialRules());
    return Manifest.of(epoch, NO_PARENT, Map.of(), totals, Epochs.NONE, new Headcount(KNOWN, 900));
  }

  private static List<Slice> slice(int from, int to) {
    BitSet epochs = new BitSet();
    epochs.set(from, to);
    return List.of(new Slice(0, 1, epochs));
  }

  private <Q> Set<Promise> broken(RpcMethod<AnchoredRead<Q>, ?> method, ManifestId anchor, Q what) {
    Findings findings = new Findings();
    TrafficCheck check = new TrafficCheck(PARAMETERS, 3, findings);
    check.accept(call(PublishProtocol.MANIFEST, new Signed(newest.encode(), new byte[64])));
    check.accept(call(method, new AnchoredRead<>(anchor, what)));
    check.finish(new TreeMap<>(), Map.of(), List.of());
    return findings.broken().keySet();
  }

  private <Q> Message call(RpcMethod<Q, ?> method, Q request) {
    ByteBuf frame = Unpooled.buffer().writeInt(0).writeByte(0).writeByte(method.id()).writeInt(1);
    method.request().write(request, frame);
    return new Message(
        nowMillis, 0, "proxy1", Role.PROXY, "storage1", true, ByteBufUtil.getBytes(frame));
  }
}
