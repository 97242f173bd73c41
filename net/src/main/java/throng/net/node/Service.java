package throng.net.node;

/** The logic of one running node. */
public interface Service extends AutoCloseable {
  /** Called on the node's loop, for {@code /readyz} and {@link NodeStatus#METHOD}. */
  NodeStatus status();

  @Override
  void close();
}
