package throng.net.tls;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.util.EnumSet;
import javax.net.ssl.SSLException;
import throng.model.Role;

/**
 * TLS for each kind of link. Netty takes BoringSSL where it has a build, and the JDK's elsewhere.
 */
public final class Tls {
  static final String PROTOCOL = "TLSv1.3";

  private Tls() {}

  /** The caller checks the server's name and role, which say more than its host name. */
  public static SslContext forCalling(Credentials credentials) throws SSLException {
    return build(
        SslContextBuilder.forClient()
            .keyManager(credentials.keyManager())
            .endpointIdentificationAlgorithm(null),
        credentials);
  }

  public static SslContext forAnswering(Credentials credentials) throws SSLException {
    return build(
        SslContextBuilder.forServer(credentials.keyManager()).clientAuth(ClientAuth.REQUIRE),
        credentials);
  }

  /** A client's certificate is asked for, but judged only after the handshake. */
  public static SslContext forHttp(Credentials credentials) throws SSLException {
    return SslContextBuilder.forServer(credentials.httpsKeyManager())
        .clientAuth(ClientAuth.OPTIONAL)
        .protocols(PROTOCOL)
        .trustManager(new AnyClientTrustManager(credentials.authority()))
        .build();
  }

  private static SslContext build(SslContextBuilder builder, Credentials credentials)
      throws SSLException {
    return builder
        .protocols(PROTOCOL)
        .trustManager(credentials.trustManager(EnumSet.allOf(Role.class)))
        .build();
  }
}
