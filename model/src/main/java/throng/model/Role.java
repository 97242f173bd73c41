package throng.model;

import java.util.Locale;

/** What a certificate's holder may do. */
public enum Role {
  FEED,
  PROXY,
  STORAGE,
  GATEWAY,
  OPERATOR,
  /** Reads metrics and readiness over HTTPS, and may make no call. */
  MONITOR;

  /** The name that users see. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
