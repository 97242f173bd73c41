package throng.net.tls;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509ExtendedKeyManager;
import javax.net.ssl.X509ExtendedTrustManager;
import org.jspecify.annotations.Nullable;
import throng.model.PublisherKeys;
import throng.model.Revocations;
import throng.model.Role;
import throng.model.Signed;

/**
 * The keys and certificates that {@link CertificateAuthority} put in one folder. Any thread may use
 * them.
 */
public final class Credentials {
  /** The authority's certificate. */
  public static final String AUTHORITY_FILE = "ca.pem";

  /** The holder's key and certificate. They share a file so that one rename renews both. */
  public static final String IDENTITY_FILE = "identity.pem";

  /** If present, the key and chain that HTTPS shows in place of the cluster's own. */
  public static final String PUBLIC_FILE = "public.pem";

  static final String PUBLISHER_FILE = "publisher.pem";
  static final String SIGNING_FILE = "signing.pem";
  static final String PHONE_FILE = "phone.pem";

  private final X509Certificate authority;
  private final PemKeyManager keys;
  private final PemKeyManager httpsKeys;
  private final Identity identity;
  private final PublisherKeys publisherKeys;
  private final @Nullable PrivateKey signingKey;
  private final byte @Nullable [] phoneKey;
  private final ExpiringClients clients = new ExpiringClients();
  private volatile Revocations revoked = new Revocations(Set.of(), Set.of());

  private Credentials(Path folder) throws IOException, CertificateException {
    authority = new Pem(folder.resolve(AUTHORITY_FILE)).certificates().get(0);
    keys = new PemKeyManager(folder.resolve(IDENTITY_FILE));
    Path publicFile = folder.resolve(PUBLIC_FILE);
    httpsKeys = Files.exists(publicFile) ? new PemKeyManager(publicFile) : keys;
    identity = Identity.of(keys.certificate());
    publisherKeys = PublisherFile.read(folder);
    signingKey =
        signs(identity.role())
            ? new Pem(folder.resolve(SIGNING_FILE)).privateKey(Signed.ALGORITHM)
            : null;
    phoneKey =
        seesPhones(identity.role())
            ? new Pem(folder.resolve(PHONE_FILE)).blocks(Pem.PHONE_KEY).get(0)
            : null;
  }

  public static Credentials load(Path folder) throws IOException {
    try {
      return new Credentials(folder);
    } catch (CertificateException e) {
      throw new IOException(folder.resolve(IDENTITY_FILE) + ": " + e.getMessage(), e);
    }
  }

  static boolean signs(Role role) {
    return role == Role.PROXY;
  }

  static boolean seesPhones(Role role) {
    return role == Role.PROXY || role == Role.FEED;
  }

  public String name() {
    return identity.name();
  }

  /** Eight hexadecimal digits that all of a cluster's folders share, until its keys are rotated. */
  public String authorityId() {
    return Hashing.sha256()
        .hashBytes(authority.getPublicKey().getEncoded())
        .toString()
        .substring(0, 8);
  }

  public Role role() {
    return identity.role();
  }

  /** When the newest certificate in the folder stops being valid. */
  public Instant expiry() {
    return keys.expiry();
  }

  /** Shows this folder's certificate; each handshake uses the newest one. */
  public X509ExtendedKeyManager keyManager() {
    return keys;
  }

  /**
   * Trusts this cluster's certificates that have one of the roles and are not revoked, on any host.
   * The caller checks the name.
   */
  public X509ExtendedTrustManager trustManager(Set<Role> roles) {
    return new RoleTrustManager(
        authority, peer -> roles.contains(peer.role()) && !isRevoked(peer), false);
  }

  /** Who is at the other end of a session, if they showed a good certificate of this cluster. */
  public Optional<Identity> identify(SSLSession session) {
    try {
      Certificate[] shown = session.getPeerCertificates();
      return identify(Arrays.copyOf(shown, shown.length, X509Certificate[].class));
    } catch (SSLPeerUnverifiedException stranger) {
      return Optional.empty();
    }
  }

  /** Who holds a certificate, if it is a good one of this cluster. */
  public Optional<Identity> identify(X509Certificate... chain) {
    try {
      trustManager(EnumSet.allOf(Role.class))
          .checkClientTrusted(chain, chain[0].getPublicKey().getAlgorithm());
      return Optional.of(Identity.of(chain[0]));
    } catch (CertificateException stranger) {
      return Optional.empty();
    }
  }

  /** For the JDK's HTTP client: shows this certificate, and trusts each node on its own host. */
  public SSLContext sslContext() {
    try {
      SSLContext context = SSLContext.getInstance(Tls.PROTOCOL);
      context.init(
          new KeyManager[] {keys},
          new TrustManager[] {new RoleTrustManager(authority, peer -> !isRevoked(peer), true)},
          null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this JDK has no " + Tls.PROTOCOL, e);
    }
  }

  /** Verifies manifests and catalogs. */
  public PublisherKeys publisherKeys() {
    return publisherKeys;
  }

  /** Signs manifests and catalogs. Only proxies have it. */
  public PrivateKey signingKey() {
    if (signingKey == null) {
      throw new IllegalStateException(identity + " has no signing key");
    }
    return signingKey;
  }

  /** The {@link PhoneKey}, for the hash of a phone's name. Only feeds and proxies have it. */
  public byte[] phoneKey() {
    if (phoneKey == null) {
      throw new IllegalStateException(identity + " has no phone key");
    }
    return phoneKey.clone();
  }

  /** Tells phone keys apart, if this role has one. It is no secret. */
  public Optional<String> phoneKeyFingerprint() {
    return Optional.ofNullable(phoneKey)
        .map(key -> Hashing.hmacSha256(key).hashString("fingerprint", UTF_8).toString());
  }

  X509Certificate authority() {
    return authority;
  }

  public PemKeyManager httpsKeyManager() {
    return httpsKeys;
  }

  /** Where this node's servers note who calls. */
  public ExpiringClients clients() {
    return clients;
  }

  /** The callers whose certificates must be renewed, from the earliest. */
  public List<Identity> clientsToRenew() {
    return clients.at(Instant.now()).stream().filter(client -> !isRevoked(client)).toList();
  }

  public void setRevoked(Revocations revocations) {
    revoked = revocations;
  }

  public Revocations revocations() {
    return revoked;
  }

  /** Whether the newest catalog that this node has seen revokes a certificate. */
  public boolean isRevoked(Identity peer) {
    return revoked.revokes(peer.name(), peer.expiry());
  }
}
