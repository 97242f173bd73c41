package throng.net.tls;

import com.google.common.collect.Comparators;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.net.InetAddresses;
import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.HexFormat;
import java.util.List;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.jspecify.annotations.Nullable;
import throng.model.Build;
import throng.model.IdKind;
import throng.model.PublisherKeys;
import throng.model.PublisherKeys.Retired;
import throng.model.Role;
import throng.model.Signed;
import throng.net.DurableFiles;

/**
 * A cluster's certificate authority and its shared keys. It gives each folder the {@link
 * Credentials} of its role and no others. No running node needs it, so it can be kept offline.
 */
public final class CertificateAuthority {
  private static final String KEY_FILE = "ca-key.pem";
  private static final String NEXT_FOLDER = "next";
  private static final Duration AUTHORITY_LIFE = Duration.ofDays(20 * 365);
  private static final Duration CERTIFICATE_LIFE = Duration.ofDays(2 * 365);

  /** A node whose clock is this far behind still accepts a new certificate. */
  private static final Duration BACKDATING = Duration.ofDays(90);

  private static final SecureRandom RANDOM = new SecureRandom();

  private final Path home;
  private final X509Certificate certificate;
  private final PrivateKey key;

  private CertificateAuthority(Path home) throws IOException {
    this.home = home;
    certificate = new Pem(home.resolve(Credentials.AUTHORITY_FILE)).certificates().get(0);
    key = new Pem(home.resolve(KEY_FILE)).privateKey("EC");
  }

  /** Makes a new authority in a folder that has none. */
  public static CertificateAuthority create(Path home) throws IOException {
    return create(home, IdKind.UNSTATED);
  }

  /** As the form above, with a phone key that is made for a kind of id. */
  public static CertificateAuthority create(Path home, IdKind ids) throws IOException {
    return create(home, Build.newestVersion(), ids);
  }

  private static CertificateAuthority create(Path home, int clusterVersion, IdKind ids)
      throws IOException {
    Path certificateFile = home.resolve(Credentials.AUTHORITY_FILE);
    if (Files.exists(certificateFile)) {
      throw new FileAlreadyExistsException(certificateFile.toString());
    }
    try {
      KeyPair publishing = KeyPairGenerator.getInstance(Signed.ALGORITHM).generateKeyPair();
      PublisherFile.write(home, new PublisherKeys(publishing.getPublic(), List.of()));
      DurableFiles.writeSecret(home.resolve(Credentials.SIGNING_FILE), privateHalf(publishing));
      DurableFiles.writeSecret(
          home.resolve(Credentials.PHONE_FILE),
          Pem.encode(
              Pem.PHONE_KEY, PhoneKey.of(randomBytes(PhoneKey.SECRET_BYTES), clusterVersion, ids)));
      KeyPair keys = newKeys();
      X500Principal name =
          new X500Principal("CN=Throng authority " + HexFormat.of().formatHex(randomBytes(4)));
      X509v3CertificateBuilder draft =
          draft(name, name, keys, Instant.now().plus(AUTHORITY_LIFE))
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
      DurableFiles.writeSecret(home.resolve(KEY_FILE), privateHalf(keys));
      DurableFiles.write(certificateFile, sign(draft, keys.getPrivate()));
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IOException("can't create an authority in " + home, e);
    }
    return open(home);
  }

  public static CertificateAuthority open(Path home) throws IOException {
    return new CertificateAuthority(home);
  }

  /**
   * Writes new credentials into a folder.
   *
   * @param host the name or address at which a node serves; empty for a feed or an operator
   */
  public void issue(Path folder, String name, Role role, String host) throws IOException {
    int kind = InetAddresses.isInetAddress(host) ? GeneralName.iPAddress : GeneralName.dNSName;
    GeneralNames hosts = host.isEmpty() ? null : new GeneralNames(new GeneralName(kind, host));
    try {
      certify(folder, new Identity(name, role, Instant.now().plus(CERTIFICATE_LIFE)), hosts);
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IOException("can't issue a certificate for " + name, e);
    }
    share(folder, role);
  }

  private void share(Path folder, Role role) throws IOException {
    DurableFiles.write(
        folder.resolve(Credentials.AUTHORITY_FILE), read(Credentials.AUTHORITY_FILE));
    DurableFiles.write(
        folder.resolve(Credentials.PUBLISHER_FILE), read(Credentials.PUBLISHER_FILE));
    if (Credentials.signs(role)) {
      DurableFiles.writeSecret(
          folder.resolve(Credentials.SIGNING_FILE), read(Credentials.SIGNING_FILE));
    }
    if (Credentials.seesPhones(role)) {
      DurableFiles.writeSecret(
          folder.resolve(Credentials.PHONE_FILE), read(Credentials.PHONE_FILE));
    }
  }

  /**
   * Replaces the key and certificate that this authority issued to a folder, keeping the name, role
   * and host. A process that runs from the folder shows them from its next handshake on.
   */
  public void renew(Path folder) throws IOException {
    renew(folder, this);
  }

  private Role renew(Path folder, CertificateAuthority issuer) throws IOException {
    X509Certificate old = certificateIn(folder);
    try {
      // Unchecked, a storage server could write itself a proxy's certificate and have it renewed.
      old.verify(issuer.certificate.getPublicKey());
      Identity holder = Identity.of(old);
      // A certificate's times are whole seconds, and this machine's clock may have gone back.
      Instant expiry =
          Comparators.max(Instant.now().plus(CERTIFICATE_LIFE), holder.expiry().plusSeconds(1));
      certify(
          folder,
          new Identity(holder.name(), holder.role(), expiry),
          GeneralNames.fromExtensions(
              new JcaX509CertificateHolder(old).getExtensions(), Extension.subjectAlternativeName));
      return holder.role();
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IOException(folder + " holds no certificate from this authority", e);
    }
  }

  /**
   * Replaces this authority and the shared keys, and renews these folders under the new ones. Every
   * other folder stops working. The old signing key is retired as of an epoch and a version of the
   * catalog. If it is cut short, calling it again finishes it.
   */
  public void rotate(
      List<Path> folders, long lastEpoch, long lastCatalog, int clusterVersion, IdKind ids)
      throws IOException {
    Path nextHome = DurableFiles.createFolders(home.resolve(NEXT_FOLDER));
    Path begun = nextHome.resolve(Credentials.AUTHORITY_FILE);
    CertificateAuthority next =
        Files.exists(begun) ? open(nextHome) : create(nextHome, clusterVersion, ids);
    PublisherKeys old = PublisherFile.read(home);
    PublicKey fresh = PublisherFile.read(nextHome).current();
    if (!fresh.equals(old.current())) {
      List<Retired> retired = new ArrayList<>(old.retired());
      retired.add(new Retired(old.current(), lastEpoch, lastCatalog));
      PublisherFile.write(nextHome, new PublisherKeys(fresh, retired));
    }
    for (Path folder : folders) {
      boolean done =
          certificateIn(folder)
              .getIssuerX500Principal()
              .equals(next.certificate.getSubjectX500Principal());
      next.share(folder, next.renew(folder, done ? next : this));
    }
    for (String secret : List.of(KEY_FILE, Credentials.PHONE_FILE, Credentials.SIGNING_FILE)) {
      DurableFiles.writeSecret(home.resolve(secret), next.read(secret));
    }
    PublisherFile.write(home, PublisherFile.read(nextHome));
    DurableFiles.write(home.resolve(Credentials.AUTHORITY_FILE), Files.readAllBytes(begun));
    Files.delete(begun);
    MoreFiles.deleteRecursively(nextHome, RecursiveDeleteOption.ALLOW_INSECURE);
  }

  /** Signs a manifest or a catalog, as the proxies would. */
  public Signed endorse(byte[] content) throws IOException {
    return Signed.sign(
        content, new Pem(home.resolve(Credentials.SIGNING_FILE)).privateKey(Signed.ALGORITHM));
  }

  private static X509Certificate certificateIn(Path folder) throws IOException {
    return new Pem(folder.resolve(Credentials.IDENTITY_FILE)).certificates().get(0);
  }

  private void certify(Path folder, Identity holder, @Nullable GeneralNames hosts)
      throws IOException, GeneralSecurityException, OperatorCreationException {
    KeyPair keys = newKeys();
    KeyPurposeId[] purposes =
        hosts == null
            ? new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth}
            : new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth, KeyPurposeId.id_kp_serverAuth};
    X509v3CertificateBuilder draft =
        draft(certificate.getSubjectX500Principal(), holder.subject(), keys, holder.expiry())
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
            .addExtension(
                Extension.authorityKeyIdentifier,
                false,
                new JcaX509ExtensionUtils()
                    .createAuthorityKeyIdentifier(certificate.getPublicKey()));
    if (hosts != null) {
      draft.addExtension(Extension.subjectAlternativeName, false, hosts);
    }
    DurableFiles.writeSecret(
        folder.resolve(Credentials.IDENTITY_FILE),
        Bytes.concat(privateHalf(keys), sign(draft, key)));
  }

  private byte[] read(String file) throws IOException {
    return Files.readAllBytes(home.resolve(file));
  }

  private static X509v3CertificateBuilder draft(
      X500Principal issuer, X500Principal subject, KeyPair keys, Instant expiry)
      throws IOException, GeneralSecurityException {
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(1, randomBytes(16)),
            Date.from(now.minus(BACKDATING)),
            Date.from(expiry),
            subject,
            keys.getPublic())
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keys.getPublic()));
  }

  private static byte[] sign(X509v3CertificateBuilder draft, PrivateKey key)
      throws IOException, OperatorCreationException {
    return Pem.encode(
        Pem.CERTIFICATE,
        draft.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key)).getEncoded());
  }

  private static KeyPair newKeys() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  private static byte[] privateHalf(KeyPair keys) {
    return Pem.encode(Pem.PRIVATE_KEY, keys.getPrivate().getEncoded());
  }

  private static byte[] randomBytes(int length) {
    byte[] bytes = new byte[length];
    RANDOM.nextBytes(bytes);
    return bytes;
  }
}
