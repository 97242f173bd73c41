package throng.ledger.ratis;

import java.util.Objects;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;

/** Hands Ratis our {@link GatedTransport}. It is public only because Ratis loads it by name. */
public final class GatedTransportType implements RpcType {
  static Parameters offering(GatedTransport transport) {
    Parameters parameters = new Parameters();
    parameters.put(GatedTransport.class.getName(), transport, GatedTransport.class);
    return parameters;
  }

  @Override
  public String name() {
    return GatedTransportType.class.getName();
  }

  @Override
  public RpcFactory newFactory(Parameters parameters) {
    return Objects.requireNonNull(
        parameters.get(GatedTransport.class.getName(), GatedTransport.class));
  }
}
