package throng.net.node;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import throng.model.Catalog;
import throng.model.Node;
import throng.model.PublisherKeys;
import throng.net.Settings;
import throng.net.loop.Loop;
import throng.net.rpc.Network;
import throng.net.rpc.Router;

/**
 * All that a node's logic may touch: real in a process, simulated in a test.
 *
 * @param data the folder that holds all of the node's state; use only its own file system
 * @param publisherKeys verifies manifests and catalogs
 * @param onCatalog to be told of each newer catalog, so that revoked callers are cut off
 */
public record NodeContext(
    Settings settings,
    Node self,
    Loop loop,
    Network network,
    Router router,
    Path data,
    PublisherKeys publisherKeys,
    RandomGenerator random,
    PrometheusRegistry metrics,
    Consumer<Catalog> onCatalog) {}
