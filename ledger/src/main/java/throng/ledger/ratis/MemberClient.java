package throng.ledger.ratis;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.util.concurrent.Futures;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.X509TrustManager;
import org.apache.ratis.grpc.GrpcTlsConfig;
import org.apache.ratis.grpc.GrpcUtil;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.thirdparty.io.grpc.CallOptions;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.thirdparty.io.grpc.MethodDescriptor;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyChannelBuilder;
import org.apache.ratis.thirdparty.io.grpc.stub.ClientCalls;
import org.apache.ratis.thirdparty.io.grpc.stub.StreamObserver;
import org.apache.ratis.thirdparty.io.netty.handler.ssl.SslContext;
import throng.ledger.gate.MemberStatus;
import throng.ledger.log.MemberConfiguration;
import throng.model.Json;
import throng.model.Output;
import throng.model.Role;
import throng.net.Settings;
import throng.net.tls.Credentials;
import throng.net.tls.Identity;

/** Knows where the other members are, and calls their {@link MemberService}. */
public final class MemberClient implements AutoCloseable {
  private static final Duration ASK_TIMEOUT = Duration.ofMillis(700);
  private static final Duration COPY_TIMEOUT = Duration.ofMinutes(2);

  /** How long a connection may answer nothing before it is replaced. */
  private static final Duration REDIAL_AFTER = Duration.ofSeconds(5);

  static {
    // A resumed TLS session skips the check of the certificate, which may since have been revoked.
    System.setProperty(
        "org.apache.ratis.thirdparty.io.netty.handler.ssl.openssl.sessionCacheClient", "false");
  }

  private final Settings settings;
  private final Credentials credentials;
  private final X509TrustManager trust;
  private final GrpcTlsConfig tls;
  private final SslContext clientTls;

  /** This member's name and address, for members whose settings are older than it is. */
  private final byte[] introduction;

  /** The first address learned for a name stays, so the settings outrank the log. */
  private final Map<String, String> addresses = new ConcurrentHashMap<>();

  private final Map<String, Link> links = new ConcurrentHashMap<>();

  private final Set<String> revoked = new HashSet<>();
  private Instant expiry;
  private Map<String, Long> superseded = Map.of();

  private static final class Link {
    final ManagedChannel channel;
    volatile long answeredNanos = System.nanoTime();

    Link(ManagedChannel channel) {
      this.channel = channel;
    }
  }

  public MemberClient(Settings settings, Credentials credentials) {
    this.settings = settings;
    this.credentials = credentials;
    this.expiry = credentials.expiry();
    this.trust = credentials.trustManager(Set.of(Role.PROXY));
    // Unless it is told a provider, Ratis insists on BoringSSL.
    this.tls =
        GrpcTlsConfig.newBuilder()
            .setKeyManager(credentials.keyManager())
            .setTrustManager(trust)
            .setMutualTls(true)
            .setSslProvider(SslContext.defaultServerProvider())
            .build();
    this.clientTls = GrpcUtil.buildSslContextForClient(tls);
    this.introduction =
        Json.write(
            MemberConfiguration.of(settings.catalog().node(settings.name()).stream().toList()));
    learn(MemberConfiguration.of(settings.catalog().nodes(Role.PROXY)));
  }

  /** Mutual TLS with proxies only, whichever side dials. */
  GrpcTlsConfig tls() {
    return tls;
  }

  CallerInterceptor callerInterceptor() {
    return new CallerInterceptor(trust, credentials::isRevoked);
  }

  Set<String> names() {
    return Set.copyOf(addresses.keySet());
  }

  boolean isRevoked(String name) {
    return credentials.isRevoked(new Identity(name, Role.PROXY));
  }

  /**
   * Drops every connection, and says so, if since the last call a member or its old certificates
   * have been revoked, or this one's certificate renewed. A connection keeps the certificates of
   * its handshake, and is refused once this member's has expired.
   */
  boolean dropIfOutdated() {
    Instant shown = expiry;
    expiry = credentials.expiry();
    Map<String, Long> before = superseded;
    superseded =
        Map.copyOf(Maps.filterKeys(credentials.revocations().superseded(), addresses::containsKey));
    if (!revoked.addAll(addresses.keySet().stream().filter(this::isRevoked).toList())
        && shown.equals(expiry)
        && before.equals(superseded)) {
      return false;
    }
    links.forEach(this::drop);
    return true;
  }

  /** Whether a call that failed so might succeed on a new connection, with a new handshake. */
  static boolean blamesConnection(Status.Code code) {
    return code == Status.Code.UNAVAILABLE || code == Status.Code.PERMISSION_DENIED;
  }

  /** Returns whether the configuration names anyone new. */
  public boolean learn(MemberConfiguration configuration) {
    int known = addresses.size();
    configuration.everyone().forEach(addresses::putIfAbsent);
    return addresses.size() > known;
  }

  RaftPeer routed(RaftPeer peer) {
    String name = peer.getId().toString();
    addresses.putIfAbsent(name, peer.getAddress());
    return RaftPeer.newBuilder().setId(name).setAddress(target(name)).build();
  }

  /** Has each member promise a term, which may be 0, and blocks for those that answer in time. */
  public List<MemberStatus> askAll(long fence) {
    List<CompletableFuture<Optional<MemberStatus>>> asked =
        addresses.keySet().stream()
            .filter(name -> !name.equals(settings.name()) && !isRevoked(name))
            .map(name -> ask(name, fence))
            .toList();
    return asked.stream().map(CompletableFuture::join).flatMap(Optional::stream).toList();
  }

  /** Tells every member where this one is, and waits for none. */
  void introduce() {
    addresses.keySet().stream()
        .filter(name -> !name.equals(settings.name()))
        .forEach(name -> ask(name, 0));
  }

  /** Blocks for a member's {@link LogCopy}. */
  byte[] copyLog(String name) throws IOException {
    return Futures.getChecked(
        call(name, MemberService.COPY, new byte[0], COPY_TIMEOUT), IOException.class);
  }

  /** Completes as soon as most voters, with this member, have a log that ends in a term. */
  CompletableFuture<Void> confirm(long term, MemberConfiguration members) {
    learn(members);
    Set<String> agreeing = Sets.newConcurrentHashSet(Set.of(settings.name()));
    CompletableFuture<Void> confirmed = new CompletableFuture<>();
    CompletableFuture<?>[] calls =
        members.everyone().keySet().stream()
            .filter(name -> members.votes(name) && !name.equals(settings.name()))
            .map(name -> ask(name, 0))
            .map(
                call ->
                    call.thenAccept(
                        answer -> {
                          answer
                              .filter(other -> other.last().term() == term)
                              .ifPresent(other -> agreeing.add(other.name()));
                          if (members.hasMajorityIn(agreeing)) {
                            confirmed.complete(null);
                          }
                        }))
            .toArray(CompletableFuture[]::new);
    CompletableFuture.allOf(calls)
        .thenRun(
            () ->
                confirmed.completeExceptionally(
                    new IOException("most voters do not confirm its ledger")));
    return confirmed;
  }

  CompletableFuture<?> forward(String leader, byte[] entry, Duration timeout) {
    return call(leader, MemberService.APPEND, entry, timeout);
  }

  private CompletableFuture<Optional<MemberStatus>> ask(String name, long fence) {
    byte[] request = new Output().unsigned(fence).bytes(introduction).toByteArray();
    return call(name, MemberService.ASK, request, ASK_TIMEOUT)
        .thenApply(reply -> Optional.of(Json.read(reply, MemberStatus.class)))
        .thenApply(status -> status.filter(answer -> answer.name().equals(name)))
        .exceptionally(unreachable -> Optional.empty());
  }

  private CompletableFuture<byte[]> call(
      String name, MethodDescriptor<byte[], byte[]> method, byte[] request, Duration timeout) {
    if (isRevoked(name)) {
      return CompletableFuture.failedFuture(new IOException(name + " is revoked"));
    }
    CompletableFuture<byte[]> reply = new CompletableFuture<>();
    Link link = links.computeIfAbsent(name, this::dial);
    CallOptions options =
        CallOptions.DEFAULT.withDeadlineAfter(timeout.toMillis(), TimeUnit.MILLISECONDS);
    ClientCalls.asyncUnaryCall(
        link.channel.newCall(method, options),
        request,
        new StreamObserver<>() {
          @Override
          public void onNext(byte[] value) {
            link.answeredNanos = System.nanoTime();
            reply.complete(value);
          }

          @Override
          public void onError(Throwable failure) {
            dropIfDead(name, link, Status.fromThrowable(failure).getCode());
            reply.completeExceptionally(failure);
          }

          @Override
          public void onCompleted() {}
        });
    return reply;
  }

  /** A new channel connects at once, where the old one would back off. */
  private void dropIfDead(String name, Link link, Status.Code code) {
    boolean silent = System.nanoTime() - link.answeredNanos > REDIAL_AFTER.toNanos();
    if (blamesConnection(code) || (code == Status.Code.DEADLINE_EXCEEDED && silent)) {
      drop(name, link);
    }
  }

  private void drop(String name, Link link) {
    if (links.remove(name, link)) {
      link.channel.shutdownNow();
    }
  }

  private Link dial(String name) {
    return new Link(
        NettyChannelBuilder.forTarget(target(name))
            .proxyDetector(address -> null)
            .sslContext(clientTls)
            .maxInboundMessageSize(LogCopy.MAX_BYTES)
            .disableRetry()
            .build());
  }

  private String target(String name) {
    String address = Objects.requireNonNull(addresses.get(name), () -> "no address for " + name);
    return settings.routes().getOrDefault(address, address);
  }

  @Override
  public void close() {
    links.values().forEach(link -> link.channel.shutdownNow());
  }
}
