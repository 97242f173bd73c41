package throng.proxy.wire;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import throng.cloak.flows.BlindSpell;
import throng.model.Role;
import throng.model.flows.FlowPeriod;
import throng.net.CallException;
import throng.net.rpc.RpcMethod;

/** The proxies' calls that close an hour or day of flows. They are made only while flows are on. */
@SuppressWarnings("ArrayRecordComponent")
public final class FlowProtocol {
  /**
   * What a period is counted under.
   *
   * @param catalog the version that has its zones
   * @param closesMillis a log must have got so far
   * @param logsBeforeMillis a log that began then or later is left out
   */
  public record Closing(
      FlowPeriod period, int k, long catalog, long closesMillis, long logsBeforeMillis) {}

  /** Asks a holder for one part of some shards' legs, from one byte of their tally on. */
  public record LegsRequest(Closing closing, List<Integer> shards, int part, int from) {
    public LegsRequest from(int other) {
      return new LegsRequest(closing, shards, part, other);
    }
  }

  /**
   * The exact legs of those shards that count.
   *
   * @param tally a page of it
   * @param bytes of all pages
   * @param checksum of all pages. It changes if the holder gains or loses a log between two.
   * @param lacking the shards of which it has no log that has got far enough
   * @param counted how many shards are in the tally
   * @param whole how many of those were followed since before the period
   * @param blind when those may have missed the starts of visits. Release 0.7.0 sends none.
   */
  public record Legs(
      byte[] tally,
      int bytes,
      long checksum,
      List<Integer> lacking,
      int counted,
      int whole,
      @JsonSetter(nulls = Nulls.AS_EMPTY) List<BlindSpell> blind) {
    public static Legs of(
        byte[] tally, List<Integer> lacking, int counted, int whole, List<BlindSpell> blind) {
      long checksum = Hashing.farmHashFingerprint64().hashBytes(tally).asLong();
      return new Legs(tally, tally.length, checksum, lacking, counted, whole, blind);
    }

    public Legs page(int from, int most) {
      int start = Math.min(from, bytes);
      return with(Arrays.copyOfRange(tally, start, start + Math.min(most, bytes - start)));
    }

    /** With the next page. */
    public Legs plus(Legs next) {
      if (next.checksum != checksum || !next.lacking.equals(lacking)) {
        throw new CallException(CallException.Code.UNAVAILABLE, "its logs have changed");
      }
      return with(Bytes.concat(tally, next.tally));
    }

    private Legs with(byte[] other) {
      return new Legs(other, bytes, checksum, lacking, counted, whole, blind);
    }
  }

  /** Each of 32 cloaks asks a holder for one page at a time. */
  public static final int PAGE_BYTES = 256 << 10;

  public static final RpcMethod<LegsRequest, Legs> LEGS =
      RpcMethod.of(131, "flow-legs", LegsRequest.class, Legs.class, Role.PROXY);

  /** One part to cloak, and the holders of each shard that has a table, best first. */
  public record CloakTask(Closing closing, int part, Map<Integer, List<String>> holders) {}

  /** The block's epoch is yet to be set. */
  public record Cloaked(byte[] block, int counted) {}

  public static final RpcMethod<CloakTask, Cloaked> CLOAK =
      RpcMethod.of(132, "flow-cloak", CloakTask.class, Cloaked.class, Role.PROXY);

  private FlowProtocol() {}
}
