package throng.net.rpc;

/** A request or response that says nothing more. */
public record Empty() {
  public static final Empty VALUE = new Empty();
}
