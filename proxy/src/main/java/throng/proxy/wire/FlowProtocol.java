package throng.proxy.wire;

import java.util.List;
import java.util.Map;
import throng.model.Role;
import throng.model.flows.FlowPeriod;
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

  /** Asks a holder for one part of some shards' legs. */
  public record LegsRequest(Closing closing, List<Integer> shards, int part) {}

  /**
   * The exact legs of those shards that count.
   *
   * @param lacking the shards of which it has no log that has got far enough
   * @param counted how many shards are in the tally
   * @param whole how many of those were followed since before the period
   */
  public record Legs(byte[] tally, List<Integer> lacking, int counted, int whole) {}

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
