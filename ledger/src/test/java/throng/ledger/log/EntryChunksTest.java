package throng.ledger.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import throng.ledger.RecordingReplica;

class EntryChunksTest {
  private final RecordingReplica replica = new RecordingReplica();
  private final EntryApplier applier = new EntryApplier(replica);
  private long index;

  @ParameterizedTest
  @ValueSource(
      ints = {
        0,
        1,
        EntryChunks.CHUNK_BYTES,
        EntryChunks.CHUNK_BYTES + 1,
        3 * EntryChunks.CHUNK_BYTES
      })
  void theLastChunkGivesTheEntryBack(int length) {
    byte[] entry = new byte[length];
    new Random(length).nextBytes(entry);
    List<ByteString> cut = EntryChunks.cut(7, entry);
    EntryChunks chunks = new EntryChunks();
    cut.subList(0, cut.size() - 1).forEach(chunk -> assertThat(chunks.add(chunk)).isNull());
    assertThat(chunks.add(cut.get(cut.size() - 1))).isEqualTo(entry);
  }

  @Test
  void anEntryWithAMissingOrForeignChunkIsDropped() {
    List<ByteString> a = threeChunks(1, "a");
    List<ByteString> b = threeChunks(2, "b");
    apply(1, List.of(a.get(0), a.get(2), a.get(1)));
    apply(1, List.of(a.get(0), b.get(1), b.get(2)));
    apply(1, List.of(a.get(0), a.get(1)));
    apply(1, b);
    assertThat(replica.lines()).containsExactly("b");
  }

  @Test
  void noSnapshotFallsInsideAnEntryAndANewLeaderAbandonsIt() {
    List<ByteString> a = threeChunks(1, "a");
    apply(1, a.subList(0, 2));
    assertThat(applier.snapshot(new LogPosition(1, index))).isEmpty();
    applier.apply(new LogPosition(2, ++index), null);
    assertThat(applier.snapshot(new LogPosition(2, index))).isPresent();
    apply(2, a.subList(2, 3));
    assertThat(replica.lines()).isEmpty();
  }

  @Test
  void aReplayDoesNotTakeTheReplicaBack() {
    byte[] empty = replica.snapshot();
    apply(1, threeChunks(1, "a"));
    applier.restore(new LogPosition(1, 0), empty);
    index = 0;
    apply(1, threeChunks(1, "replayed"));
    apply(1, threeChunks(2, "b"));
    assertThat(replica.lines()).containsExactly("a", "b");
  }

  private void apply(long term, List<ByteString> chunks) {
    chunks.forEach(chunk -> applier.apply(new LogPosition(term, ++index), chunk));
  }

  private static List<ByteString> threeChunks(long id, String label) {
    return EntryChunks.cut(id, RecordingReplica.entry(label, 2 * EntryChunks.CHUNK_BYTES));
  }
}
