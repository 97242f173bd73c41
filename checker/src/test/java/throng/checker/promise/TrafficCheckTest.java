package throng.checker.promise;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import throng.checker.evidence.Message;
import throng.checker.evidence.TimeInterval;
import throng.cluster.folder.ClusterSpec;
import throng.model.ClockSource;
import throng.model.Digest;
import throng.model.EpochTotals;
import throng.model.Epochs;
import throng.model.Manifest;
import throng.model.ManifestId;
import throng.model.Parameters;
import throng.model.Partitions;
import throng.model.Role;
import throng.model.Signed;
import throng.net.rpc.RpcMethod;
import throng.protocol.AnchoredRead;
import throng.protocol.PublishProtocol;
import throng.protocol.PublishProtocol.Expiry;
import throng.protocol.ReadProtocol;
import throng.protocol.ReadProtocol.Range;
import throng.protocol.Slice;

/** What a proxy may tell storage beside its releases: its reads, and what has expired. */
class TrafficCheckTest {
  private static final Parameters PARAMETERS =
      Parameters.defaults(ClusterSpec.HALVERN, ClockSource.WALL);
  private static final Epochs EPOCHS = PARAMETERS.epochs();
  private static final List<Integer> PARTITIONS =
      Partitions.cells(PARAMETERS.grid(PARAMETERS.initialRules()));

  /** The sixth epoch of the second hour. */
  private static final long KNOWN = 365;

  private final List<Message> sent = new ArrayList<>();
  private final List<TimeInterval> ledgerLost = new ArrayList<>();
  private long nowMillis;
  private final Manifest newest = publish(KNOWN + 100, ManifestId.NONE);

  @Test
  void itMayReadNoSummary() {
    call(ReadProtocol.SUMMARIES, new AnchoredRead<>(newest.id(), new Range(KNOWN, KNOWN + 1)));

    assertThat(broken()).containsExactly(Promise.P5);
  }

  @Test
  void itMayReadNoCells() {
    ManifestId head = new ManifestId(KNOWN, Digest.of(new byte[1]));

    assertThat(brokenByPlaces(head, head, slice(PARTITIONS.get(0), 5, 6)))
        .containsExactly(Promise.P5);
  }

  @Test
  void anEmptyLedgerMayReadOnlyThePlacesOfTheManifestThatItGoesOnFrom() {
    ManifestId head = new ManifestId(KNOWN, Digest.of(new byte[1]));
    int places = Partitions.FIRST_OF_PLACES;

    assertThat(brokenByPlaces(head, head, slice(places, 5, 6))).isEmpty();
    assertThat(brokenByPlaces(head, head, slice(places, 4, 5))).containsExactly(Promise.P5);
    assertThat(brokenByPlaces(head, head, slice(places, 5, 7))).containsExactly(Promise.P5);
    assertThat(brokenByPlaces(head, head, slice(places + 1, 5, 6))).containsExactly(Promise.P5);
    assertThat(brokenByPlaces(head, new ManifestId(KNOWN, Digest.NONE), slice(places, 5, 6)))
        .containsExactly(Promise.P5);
    assertThat(brokenByPlaces(head, newest.id(), slice(places, 105, 106)))
        .containsExactly(Promise.P5);
  }

  private Set<Promise> brokenByPlaces(ManifestId head, ManifestId anchor, Slice slice) {
    sent.clear();
    call(ReadProtocol.BLOCKS, new AnchoredRead<>(anchor, List.of(slice)));
    publish(newest.epoch(), head);
    return broken();
  }

  @Test
  void aStuckProxyMayOfferTheMarkOfAManifestToCome() {
    offer(20_000, mark(newest.epoch() + 1), newest.id());
    offer(20_000, mark(newest.epoch() + 3), newest.id());
    publishMore(1, 3);

    assertThat(broken()).isEmpty();
  }

  @Test
  void anOfferNamesAManifestThatStorageHas() {
    offer(20_000, mark(newest.epoch() + 1), forged());
    publishMore(1);

    assertThat(broken()).containsExactly(Promise.P5);
  }

  @Test
  void anOffersMarkIsNoOlderThanItsManifests() {
    offer(20_000, mark(newest.epoch()), newest.id());
    publishMore(1);

    assertThat(broken()).containsExactly(Promise.P5);
  }

  @Test
  void anOffersMarkIsThatOfAManifestUnlessTheLedgerIsLostFirst() {
    offer(20_000, mark(newest.epoch() + 2), newest.id());
    long offered = nowMillis;
    publishMore(1, 3);
    ledgerLost.add(new TimeInterval(nowMillis + 1, nowMillis + 2));
    assertThat(broken()).containsExactly(Promise.P5);

    ledgerLost.add(new TimeInterval(offered + 1, offered + 2));
    assertThat(broken()).isEmpty();
  }

  @Test
  void anOfferExpiresNothingEarly() {
    offer(20_000, mark(newest.epoch() + 3), newest.id());

    assertThat(broken()).containsExactly(Promise.P1);
  }

  @Test
  void offersAreTwentySecondsApart() {
    offer(20_000, mark(newest.epoch() + 1), newest.id());
    offer(19_999, mark(newest.epoch() + 1), newest.id());
    publishMore(1);

    assertThat(broken()).containsExactly(Promise.P5);
  }

  @Test
  void aCutMayPassOffersOnTogether() {
    offer(40_000, mark(newest.epoch() + 1), newest.id());
    offer(0, mark(newest.epoch() + 1), newest.id());
    publishMore(1);

    assertThat(broken()).isEmpty();
  }

  @Test
  void aManifestsMarkGainsAMinuteAtMostAndIsNeverLower() {
    assertThat(brokenByMark(1, 1)).isEmpty();
    assertThat(brokenByMark(1, 0)).containsExactly(Promise.P5);
    assertThat(brokenByMark(1, 2)).containsExactly(Promise.P1);
    assertThat(brokenByMark(100, 7)).isEmpty();
    assertThat(brokenByMark(100, 6)).containsExactly(Promise.P5);
  }

  private Set<Promise> brokenByMark(int epochsLater, int gain) {
    sent.subList(1, sent.size()).clear();
    publish(newest.epoch() + epochsLater, newest.id(), newest.expiredBefore() + gain);
    return broken();
  }

  private static Slice slice(int partition, int from, int to) {
    BitSet epochs = new BitSet();
    epochs.set(from, to);
    return new Slice(partition, 1, epochs);
  }

  private ManifestId forged() {
    return new ManifestId(newest.epoch(), Digest.NONE);
  }

  private void offer(long afterMillis, long mark, ManifestId published) {
    nowMillis += afterMillis;
    call(PublishProtocol.EXPIRY, new Expiry(mark, published));
  }

  private static long mark(long epoch) {
    return epoch + 1 - PARAMETERS.retentionMillis() / EPOCHS.lengthMillis();
  }

  private void publishMore(int... epochsLater) {
    ManifestId parent = newest.id();
    for (int later : epochsLater) {
      parent = publish(newest.epoch() + later, parent).id();
    }
  }

  private Manifest publish(long epoch, ManifestId parent) {
    return publish(epoch, parent, mark(epoch));
  }

  private Manifest publish(long epoch, ManifestId parent, long mark) {
    EpochTotals.V2 totals = EpochTotals.V2.ofGap(PARAMETERS.initialRules());
    Manifest manifest = Manifest.of(epoch, parent, Map.of(), totals, mark);
    nowMillis = Math.max(nowMillis, EPOCHS.endMillis(epoch));
    call(PublishProtocol.MANIFEST, new Signed(manifest.encode(), new byte[64]));
    return manifest;
  }

  private <Q> void call(RpcMethod<Q, ?> method, Q request) {
    ByteBuf frame = Unpooled.buffer().writeInt(0).writeByte(0).writeByte(method.id()).writeInt(1);
    method.request().write(request, frame);
    sent.add(
        new Message(
            nowMillis, 0, "proxy1", Role.PROXY, "storage1", true, ByteBufUtil.getBytes(frame)));
  }

  private Set<Promise> broken() {
    Findings findings = new Findings();
    TrafficCheck check = new TrafficCheck(PARAMETERS, 3, findings);
    sent.forEach(check);
    check.finish(new TreeMap<>(), Map.of(), ledgerLost);
    return findings.broken().keySet();
  }
}
