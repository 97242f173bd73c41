package throng.net.http;

import java.time.Duration;
import java.time.Instant;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;
import throng.net.tls.Credentials;
import throng.net.tls.Identity;

/** The certificate that a connection's client showed, which may end before the connection does. */
final class HttpCaller {
  private static final Duration BETWEEN_HANDSHAKES = Duration.ofMinutes(1);

  private final Credentials credentials;
  private final Instant connected = Instant.now();
  private @Nullable Identity shown;

  HttpCaller(Credentials credentials) {
    this.credentials = credentials;
  }

  void onHandshake(SSLSession session) {
    shown = credentials.identify(session).orElse(null);
    if (shown != null) {
      credentials.clients().connected(shown);
    }
  }

  /** Notes a request, and gives its sender unless the certificate is revoked or has expired. */
  @Nullable Identity onRequest() {
    if (shown == null || credentials.isRevoked(shown)) {
      return null;
    }
    Instant now = Instant.now();
    credentials.clients().called(shown, now);
    return shown.hasExpiredAt(now) ? null : shown;
  }

  /** Only a new connection can show that a certificate has been renewed. */
  boolean needsHandshake() {
    Instant now = Instant.now();
    return shown != null
        && (shown.hasExpiredAt(now)
            || (shown.isDueAt(now) && now.isAfter(connected.plus(BETWEEN_HANDSHAKES))));
  }
}
