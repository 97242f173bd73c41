package throng.cli;

import java.io.IOException;
import java.nio.file.Path;
import throng.model.Bounds;
import throng.model.Parameters;
import throng.net.Settings;
import throng.net.node.NodeServer;
import throng.net.rpc.ParameterCheck;

/** The operator's word on a cluster's first bounds, which releases up to 0.3.0 did not record. */
final class StatedBounds {
  private StatedBounds() {}

  /** Lets a node start on such data, or throws if its settings have other bounds. */
  static void confirm(Path node, Bounds stated) throws IOException {
    Parameters parameters = Settings.read(node).parameters();
    if (!parameters.bounds().equals(stated)) {
      throw new IllegalArgumentException(
          "--bbox %s: %s has %s"
              .formatted(
                  Values.text(stated),
                  node.resolve(Settings.FILE),
                  Values.text(parameters.bounds())));
    }
    ParameterCheck.confirm(parameters, node.resolve(NodeServer.DATA));
  }
}
