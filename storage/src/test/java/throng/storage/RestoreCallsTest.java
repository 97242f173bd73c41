package throng.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static throng.storage.Rig.FIRST;
import static throng.storage.Rig.SPAN;

import com.google.common.collect.Lists;
import java.util.List;
import org.junit.jupiter.api.Test;
import throng.model.Role;
import throng.model.Signed;
import throng.net.Method;
import throng.net.Network;
import throng.protocol.Backups;
import throng.protocol.Publishing;
import throng.storage.Releases.Release;

class RestoreCallsTest {
  private final Rig rig = new Rig(1, 4);
  private final Network operator = rig.world.client("operator", Role.OPERATOR).network();
  private final long first = rig.placement().firstEpoch(rig.placement().span(FIRST) + 1);

  @Test
  void aServerTakesOnlyWhatTheSignedManifestVouchesFor() {
    Release old = rig.releases.decide(first, false);
    Release head = rig.releases.decide(first + SPAN, false);
    Release other = rig.releases.draft(first, false);
    byte[] content = head.manifest().encode();

    assertThatThrownBy(() -> call(Backups.MANIFESTS, List.of(content)))
        .hasMessageContaining("vouches");
    assertThatThrownBy(
            () -> call(Backups.HEAD, new Backups.Head(new Signed(content, new byte[64]), null)))
        .hasMessageContaining("not signed");
    call(Backups.HEAD, new Backups.Head(rig.releases.sign(content), null));

    assertThatThrownBy(() -> call(Backups.BLOCKS, blocks(old))).hasMessageContaining("lacks");
    assertThatThrownBy(() -> call(Backups.MANIFESTS, List.of(other.manifest().encode())))
        .hasMessageContaining("vouches");
    assertThat(call(Backups.MANIFESTS, List.of(old.manifest().encode())).lacking()).isNotZero();

    Backups.SegmentFile noise =
        new Backups.SegmentFile(rig.placement().span(first), 0, new byte[100]);
    assertThatThrownBy(() -> call(Backups.SEGMENT, noise)).hasMessageContaining("segment");
    assertThatThrownBy(() -> call(Backups.BLOCKS, blocks(other))).hasMessageContaining("block");
    call(Backups.BLOCKS, blocks(old));

    assertThat(call(Backups.HOLDING, old.manifest().id()))
        .isEqualTo(new Backups.Holding(false, true, 0));
    assertThat(call(Backups.HOLDING, other.manifest().id()).contradicts()).isTrue();
  }

  private Publishing.Blocks blocks(Release release) {
    return new Publishing.Blocks(Lists.transform(release.blocks(), rig.releases::encode));
  }

  private <Q, R> R call(Method<Q, R> method, Q request) {
    return rig.world.await(operator.call(rig.server(0).node(), method, request, 1500));
  }
}
