package throng.ledger.ratis;

import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Arrays;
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
 * Checks the caller's certificate again as each call starts, and its revocation and expiry with
 * each message, since a connection and a stream can outlast either check. Also shuts Ratis's client
 * and admin services, which would bypass the ledger's rules.
 */
final class CallerInterceptor implements ServerInterceptor {
  private final X509TrustManager trust;
  private final Predicate<Identity> revoked;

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
    try {
      Certificate[] chain = session.getPeerCertificates();
      trust.checkClientTrusted(
          Arrays.copyOf(chain, chain.length, X509Certificate[].class),
          chain[0].getPublicKey().getAlgorithm());
    } catch (SSLPeerUnverifiedException | CertificateException e) {
      return refuse(call, FaultLatch.describe("the caller is not trusted", e));
    }
    Identity caller = Identity.ofPeer(session).orElseThrow();
    return new SimpleForwardingServerCallListener<>(next.startCall(call, headers)) {
      @Override
      public void onMessage(Q message) {
        if (revoked.test(caller) || Instant.now().isAfter(caller.expiry())) {
          // gRPC ends the call when a listener throws, and then cancels the handler.
          throw Status.PERMISSION_DENIED
              .withDescription(caller + " is revoked or has expired")
              .asRuntimeException();
        }
        super.onMessage(message);
      }
    };
  }

  private static <Q> ServerCall.Listener<Q> refuse(ServerCall<Q, ?> call, String reason) {
    call.close(Status.PERMISSION_DENIED.withDescription(reason), new Metadata());
    return new ServerCall.Listener<>() {};
  }
}
