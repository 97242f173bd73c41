package throng.ledger.ratis;

import com.google.common.collect.MapMaker;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import javax.net.ssl.X509TrustManager;
import org.apache.ratis.proto.grpc.RaftServerProtocolServiceGrpc;
import org.apache.ratis.thirdparty.io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import org.apache.ratis.thirdparty.io.grpc.Grpc;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerInterceptor;
import org.apache.ratis.thirdparty.io.grpc.Status;
import throng.net.tls.Identity;

/**
 * Checks the caller's certificate again with a connection's first call, since a resumed session
 * skips that. Its revocation and expiry are checked with each message, since a connection and a
 * stream can outlast either check. Also shuts Ratis's client and admin services, which would bypass
 * the ledger's rules.
 */
final class CallerInterceptor implements ServerInterceptor {
  private final X509TrustManager trust;
  private final Predicate<Identity> revoked;

  /** By the identity of each session, for as long as it is in use. */
  private final Map<SSLSession, Identity> checked = new MapMaker().weakKeys().makeMap();

  CallerInterceptor(X509TrustManager trust, Predicate<Identity> revoked) {
    this.trust = trust;
    this.revoked = revoked;
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    String service = call.getMethodDescriptor().getServiceName();
    if (!MemberService.NAME.equals(service)
        && !RaftServerProtocolServiceGrpc.SERVICE_NAME.equals(service)) {
      return refuse(call, "the ledger does not offer " + service);
    }
    SSLSession session =
        Objects.requireNonNull(call.getAttributes().get(Grpc.TRANSPORT_ATTR_SSL_SESSION));
    Identity caller;
    try {
      caller = callerOn(session);
    } catch (SSLPeerUnverifiedException | CertificateException e) {
      return refuse(call, FaultLatch.describe("the caller is not trusted", e));
    }
    return new SimpleForwardingServerCallListener<>(next.startCall(call, headers)) {
      @Override
      public void onMessage(Q message) {
        if (hasLapsed(caller)) {
          // gRPC ends the call when a listener throws, and then cancels the handler.
          throw Status.PERMISSION_DENIED
              .withDescription(caller + " is revoked or has expired")
              .asRuntimeException();
        }
        super.onMessage(message);
      }
    };
  }

  private Identity callerOn(SSLSession session)
      throws SSLPeerUnverifiedException, CertificateException {
    Identity known = checked.get(session);
    if (known != null && !hasLapsed(known)) {
      return known;
    }
    Certificate[] chain = session.getPeerCertificates();
    trust.checkClientTrusted(
        Arrays.copyOf(chain, chain.length, X509Certificate[].class),
        chain[0].getPublicKey().getAlgorithm());
    Identity caller = Identity.ofPeer(session).orElseThrow();
    checked.put(session, caller);
    return caller;
  }

  private boolean hasLapsed(Identity caller) {
    return revoked.test(caller) || caller.hasExpiredAt(Instant.now());
  }

  private static <Q> ServerCall.Listener<Q> refuse(ServerCall<Q, ?> call, String reason) {
    call.close(Status.PERMISSION_DENIED.withDescription(reason), new Metadata());
    return new ServerCall.Listener<>() {};
  }
}
