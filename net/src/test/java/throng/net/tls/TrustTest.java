package throng.net.tls;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static throng.net.NetFixture.TIMEOUT_MILLIS;
import static throng.net.NetFixture.echo;
import static throng.net.NetFixture.failureOf;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import throng.model.Node;
import throng.model.Role;
import throng.model.Signed;
import throng.net.AbstractNetTest;
import throng.net.CallException;
import throng.net.CallException.Code;
import throng.net.NetFixture;
import throng.net.NetFixture.Running;
import throng.net.Settings;
import throng.net.node.ClientEndpoint;
import throng.net.node.NodeStatus;
import throng.net.rpc.Empty;
import throng.net.rpc.Frames;
import throng.net.rpc.Network;
import throng.net.rpc.RawLink;
import throng.net.rpc.RpcMethod;

class TrustTest extends AbstractNetTest {
  private static RpcMethod<Empty, Empty> jobOf(Role role) {
    return RpcMethod.of(100 + role.ordinal(), role + "-job", Empty.class, Empty.class, role);
  }

  @Test
  void eachRoleCanDoOnlyItsOwnJob() throws IOException {
    Node node = fixture.node("p1", Role.PROXY);
    fixture.start(
        node,
        (context, http) ->
            List.of(Role.values()).forEach(role -> context.router().answer(jobOf(role), e -> e)));
    for (Role caller : Role.values()) {
      Network network = fixture.endpoint("a-" + caller, caller).network();
      for (Role owner : Role.values()) {
        CompletableFuture<Empty> call =
            network.call(node, jobOf(owner), Empty.VALUE, TIMEOUT_MILLIS);
        if (caller == owner) {
          assertThat(call.join()).isEqualTo(Empty.VALUE);
        } else {
          assertThat(failureOf(call).code()).isEqualTo(Code.FORBIDDEN);
        }
      }
    }
  }

  @Test
  void eachFolderGetsOnlyTheSecretsOfItsRole() throws IOException {
    for (Role role : Role.values()) {
      Path folder = fixture.folder(role.toString());
      Credentials credentials = fixture.endpoint(role.toString(), role).credentials();
      assertThat(Files.exists(folder.resolve("signing.pem"))).isEqualTo(role == Role.PROXY);
      assertThat(Files.exists(folder.resolve("phone.pem")))
          .isEqualTo(role == Role.PROXY || role == Role.FEED);
      assertThat(folder.resolve("ca-key.pem")).doesNotExist();
      assertThat(credentials.role()).isEqualTo(role);
    }
    for (String secret :
        List.of(
            "proxy/identity.pem", "proxy/signing.pem", "feed/phone.pem", "authority/ca-key.pem")) {
      assertThat(
              PosixFilePermissions.toString(Files.getPosixFilePermissions(fixture.folder(secret))))
          .isEqualTo("rw-------");
    }
    Credentials proxy = Credentials.load(fixture.folder("proxy"));
    Credentials feed = Credentials.load(fixture.folder("feed"));
    assertThat(feed.phoneKey()).hasSize(17).isEqualTo(proxy.phoneKey());
    assertThat(Signed.sign(new byte[1], proxy.signingKey()).verify(feed.publisherKeys().current()))
        .isTrue();
  }

  @Test
  void anotherAuthorityIsRefusedByBothEnds() throws IOException {
    Running node = fixture.start("s1", Role.STORAGE);
    NetFixture foreign = fixture.keep(new NetFixture(fixture.folder("foreign")));
    Network stranger = foreign.endpoint("p1", Role.PROXY).network();
    assertThat(failureOf(echo(stranger, node.node(), 1)).code()).isEqualTo(Code.UNREACHABLE);

    // This one trusts the server, so it is the server that has to refuse.
    Files.copy(fixture.folder("s1/ca.pem"), foreign.folder("p1/ca.pem"), REPLACE_EXISTING);
    Network trusting = fixture.keep(ClientEndpoint.open(foreign.folder("p1"))).network();
    assertThat(failureOf(echo(trusting, node.node(), 1)).code()).isEqualTo(Code.UNREACHABLE);

    // And the server would accept this one, which trusts only the other authority.
    fixture.endpoint("p2", Role.PROXY);
    Files.copy(foreign.folder("authority/ca.pem"), fixture.folder("p2/ca.pem"), REPLACE_EXISTING);
    Network wary = fixture.keep(ClientEndpoint.open(fixture.folder("p2"))).network();
    assertThat(failureOf(echo(wary, node.node(), 1)).code()).isEqualTo(Code.UNREACHABLE);
  }

  @Test
  void nodeCannotPoseAsAnother() throws IOException {
    Node real = fixture.start("s1", Role.STORAGE).node();
    Network feed = fixture.endpoint("feed", Role.FEED).network();
    for (Node posed :
        List.of(
            new Node("s2", Role.STORAGE, real.host(), real.port(), "", false, false),
            new Node("s1", Role.PROXY, real.host(), real.port(), "", false, false))) {
      CallException failure = failureOf(echo(feed, posed, 1));
      assertThat(failure.code()).isEqualTo(Code.UNREACHABLE);
      assertThat(failure).hasMessageContaining("held by storage s1");
    }
  }

  @Test
  void revokedCallerIsCutOffAndOthersAreNot() throws IOException {
    Running proxy = fixture.start("p1", Role.PROXY);
    ClientEndpoint stolen = fixture.endpoint("stolen", Role.FEED);
    Network other = fixture.endpoint("other", Role.FEED).network();
    RawLink open = fixture.keep(new RawLink(stolen.credentials(), proxy.node()));

    proxy.context().onCatalog().accept(NetFixture.catalog(3, List.of(), "stolen"));
    proxy.context().onCatalog().accept(NetFixture.catalog(2, List.of()));

    assertThatIOException().isThrownBy(open::read);
    assertThat(failureOf(echo(stolen.network(), proxy.node(), 1)).code())
        .isEqualTo(Code.UNREACHABLE);
    assertThat(echo(other, proxy.node(), 1).join()).hasSize(1);
  }

  @Test
  void revokedNodeIsNoLongerCalled() throws IOException {
    Running caller = fixture.start("p1", Role.PROXY);
    Node callee = fixture.start("p2", Role.PROXY).node();
    echo(caller.context().network(), callee, 1).join();
    caller.context().onCatalog().accept(NetFixture.catalog(2, List.of(), "p2"));
    assertThat(failureOf(echo(caller.context().network(), callee, 1)))
        .hasMessageContaining("revoked");
  }

  @Test
  void trustManagerTakesOnlyItsRoles() throws Exception {
    Credentials proxy = fixture.endpoint("p1", Role.PROXY).credentials();
    Credentials storage = fixture.endpoint("s1", Role.STORAGE).credentials();
    var trust = proxy.trustManager(Set.of(Role.PROXY));
    trust.checkClientTrusted(proxy.keyManager().getCertificateChain("0"), "EC");
    assertThatThrownBy(
            () -> trust.checkClientTrusted(storage.keyManager().getCertificateChain("0"), "EC"))
        .isInstanceOf(CertificateException.class);
  }

  @Test
  void renewalNeedsNoRestartAndBreaksNoLink() throws IOException {
    Node node = fixture.start("s1", Role.STORAGE).node();
    ClientEndpoint feed = fixture.endpoint("feed", Role.FEED);
    RawLink before = fixture.keep(new RawLink(feed.credentials(), node));

    fixture.authority().renew(fixture.folder("s1"));

    X509Certificate renewed =
        fixture.keep(new RawLink(feed.credentials(), node)).serverCertificate();
    assertThat(renewed.getPublicKey()).isNotEqualTo(before.serverCertificate().getPublicKey());
    assertThat(renewed.getExtensionValue("2.5.29.17"))
        .isEqualTo(before.serverCertificate().getExtensionValue("2.5.29.17"));
    before.write(RawLink.frame(Frames.CALL, NetFixture.ECHO.id(), 5, new byte[] {9}));
    assertThat(before.answer().body()).containsExactly(9);
  }

  @Test
  void endpointShowsAReplacedCertificate() throws IOException {
    Node node = fixture.start("s1", Role.STORAGE).node();
    Network network = fixture.endpoint("someone", Role.FEED).network();
    fixture.authority().issue(fixture.folder("someone"), "someone", Role.OPERATOR, "");
    assertThat(network.call(node, NodeStatus.METHOD, Empty.VALUE, TIMEOUT_MILLIS).join().ready())
        .isTrue();
  }

  @Test
  void damagedReplacementLeavesTheOldCertificateInUse() throws IOException {
    Node node = fixture.start("s1", Role.STORAGE).node();
    Files.writeString(fixture.folder("s1/identity.pem"), "-----BEGIN CERTIFICATE-----\nMII");
    assertThat(echo(fixture.endpoint("feed", Role.FEED).network(), node, 1).join()).hasSize(1);
  }

  @Test
  void aReplacementThatCouldNotBeReadAtFirstIsTriedAgain() throws IOException {
    fixture.node("s1", Role.STORAGE);
    Path file = fixture.folder("s1/identity.pem");
    PemKeyManager keys = new PemKeyManager(file);
    X509Certificate old = keys.certificate();
    fixture.authority().renew(fixture.folder("s1"));
    byte[] renewed = Files.readAllBytes(file);
    // Like a wrong owner, which is mended without changing the file's time.
    FileTime copied = FileTime.fromMillis(0);
    Files.setLastModifiedTime(Files.write(file, new byte[0]), copied);
    assertThat(keys.certificate()).isEqualTo(old);

    Files.setLastModifiedTime(Files.write(file, renewed), copied);
    assertThat(keys.certificate()).isNotEqualTo(old);
  }

  @Test
  void authorityRenewsOnlyItsOwnCertificatesAndIsNeverOverwritten() throws IOException {
    NetFixture foreign = fixture.keep(new NetFixture(fixture.folder("foreign")));
    foreign.node("p1", Role.PROXY);
    assertThatIOException()
        .isThrownBy(() -> fixture.authority().renew(foreign.folder("p1")))
        .withMessageContaining("no certificate from this authority");
    assertThatIOException()
        .isThrownBy(() -> CertificateAuthority.create(fixture.folder("authority")));
  }

  @Test
  void nameCannotCarryARole() {
    assertThatIllegalArgumentException()
        .isThrownBy(
            () -> fixture.authority().issue(fixture.folder("x"), "x,OU=proxy", Role.FEED, ""));
  }

  @Test
  void nodeDoesNotStartUnderAnotherName() throws IOException {
    Node first = fixture.node("s1", Role.STORAGE);
    Node second = fixture.node("s2", Role.STORAGE);
    new Settings(
            "s2",
            NetFixture.PARAMETERS,
            NetFixture.catalog(1, List.of(first, second)),
            "",
            Map.of(),
            0)
        .write(fixture.folder("s1"));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> fixture.start(first, (context, http) -> {}))
        .withMessageContaining("certificate is for storage s1");
  }
}
