package throng.storage.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static throng.storage.StorageCluster.FIRST;
import static throng.storage.StorageCluster.SPAN;

import java.util.List;
import org.junit.jupiter.api.Test;
import throng.model.Role;
import throng.model.Signed;
import throng.net.rpc.Empty;
import throng.net.rpc.Network;
import throng.net.rpc.RpcMethod;
import throng.protocol.BackupProtocol;
import throng.protocol.InventoryProtocol;
import throng.protocol.PublishProtocol;
import throng.storage.Releases.Release;
import throng.storage.StorageCluster;

class RestoreHandlerTest {
  private final StorageCluster cluster = new StorageCluster(1, 4);
  private final Network operator = cluster.world.client("operator", Role.OPERATOR).network();
  private final long first = cluster.placement().firstEpoch(cluster.placement().span(FIRST) + 1);

  @Test
  void aServerTakesOnlyWhatTheSignedManifestVouchesFor() {
    Release old = cluster.releases.decide(first, false);
    Release head = cluster.releases.decide(first + SPAN, false);
    Release other = cluster.releases.draft(first, false);
    byte[] content = head.manifest().encode();

    assertThatThrownBy(() -> call(BackupProtocol.MANIFESTS, List.of(content)))
        .hasMessageContaining("vouches");
    assertThatThrownBy(
            () ->
                call(
                    BackupProtocol.HEAD,
                    new BackupProtocol.Head(new Signed(content, new byte[64]), null)))
        .hasMessageContaining("not signed");
    call(BackupProtocol.HEAD, new BackupProtocol.Head(cluster.releases.sign(content), null));

    assertThatThrownBy(() -> call(BackupProtocol.BLOCKS, blocks(old)))
        .hasMessageContaining("lacks");
    assertThatThrownBy(() -> call(BackupProtocol.MANIFESTS, List.of(other.manifest().encode())))
        .hasMessageContaining("vouches");
    assertThat(call(BackupProtocol.MANIFESTS, List.of(old.manifest().encode())).lacking())
        .isNotEmpty();

    BackupProtocol.SegmentFile noise =
        new BackupProtocol.SegmentFile(cluster.placement().span(first), 0, new byte[100]);
    assertThatThrownBy(() -> call(BackupProtocol.SEGMENT, noise)).hasMessageContaining("segment");
    assertThatThrownBy(() -> call(BackupProtocol.BLOCKS, blocks(other)))
        .hasMessageContaining("block");
    call(BackupProtocol.BLOCKS, blocks(old));

    assertThat(call(BackupProtocol.HOLDING, old.manifest().id()))
        .isEqualTo(new BackupProtocol.Holding(false, true, List.of()));
    assertThat(call(BackupProtocol.HOLDING, other.manifest().id()).contradicts()).isTrue();
  }

  @Test
  void whatARestoreHasYetToBringIsInDoubtEvenAfterARestart() {
    cluster.releases.decide(first, false);
    byte[] head = cluster.releases.decide(first + SPAN, false).manifest().encode();
    call(BackupProtocol.HEAD, new BackupProtocol.Head(cluster.releases.sign(head), null));

    cluster.server(0).restart();
    cluster.world.runFor(20_000);
    assertThat(shortfall().holes()).isNotEmpty();
    assertThat(shortfall().doubts()).singleElement().asString().contains("restore");

    call(BackupProtocol.END, Empty.VALUE);
    cluster.server(0).restart();
    cluster.world.runFor(20_000);
    assertThat(shortfall().doubts()).isEmpty();
  }

  @Test
  void hoursThatHaveExpiredSinceARestoreBeganAreTakenAsDone() {
    Release oldest = cluster.releases.decide(first, false);
    cluster.releases.decide(first + SPAN, false);
    cluster.releases.expireBefore(first + 2 * SPAN);
    byte[] head = cluster.releases.decide(first + 2 * SPAN, false).manifest().encode();
    call(BackupProtocol.HEAD, new BackupProtocol.Head(cluster.releases.sign(head), null));

    assertThat(call(BackupProtocol.MANIFESTS, List.of(oldest.manifest().encode())))
        .isEqualTo(new BackupProtocol.Holding(false, true, List.of()));
    call(BackupProtocol.BLOCKS, blocks(oldest));
    long span = cluster.placement().span(first);
    call(BackupProtocol.SEGMENT, new BackupProtocol.SegmentFile(span, 0, new byte[100]));
    assertThat(StorageCluster.files(cluster.server(0), span + ".block-log")).isEmpty();
  }

  private InventoryProtocol.Shortfall shortfall() {
    return call(InventoryProtocol.SHORTFALL, new InventoryProtocol.Inquiry(false));
  }

  private PublishProtocol.Blocks blocks(Release release) {
    return new PublishProtocol.Blocks(List.copyOf(release.encoded().values()));
  }

  private <Q, R> R call(RpcMethod<Q, R> method, Q request) {
    return cluster.world.await(operator.call(cluster.server(0).node(), method, request, 1500));
  }
}
