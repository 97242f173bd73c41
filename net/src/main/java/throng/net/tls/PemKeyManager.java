package throng.net.tls;

import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.security.GeneralSecurityException;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.security.interfaces.ECKey;
import java.security.interfaces.RSAKey;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedKeyManager;
import org.slf4j.LoggerFactory;

/**
 * Shows the key and certificates of one PEM file, and reads the file again once it is replaced. An
 * alias is the number of a version, so a handshake never mixes one's key with another's chain.
 */
public final class PemKeyManager extends X509ExtendedKeyManager {
  private record Version(PrivateKey key, List<X509Certificate> chain) {}

  private final Path file;
  private final List<Version> versions = new CopyOnWriteArrayList<>();
  private FileTime modified;
  private String complaint = "";

  PemKeyManager(Path file) throws IOException {
    this.file = file;
    modified = Files.getLastModifiedTime(file);
    versions.add(read(file));
  }

  /** The certificate that the next handshake will show. */
  X509Certificate certificate() {
    return getCertificateChain(newest())[0];
  }

  public Instant expiry() {
    return certificate().getNotAfter().toInstant();
  }

  private static Version read(Path file) throws IOException {
    Pem pem = new Pem(file);
    List<X509Certificate> chain = pem.certificates();
    PublicKey certified = chain.get(0).getPublicKey();
    PrivateKey key = pem.privateKey(certified.getAlgorithm());
    if (!isPair(key, certified)) {
      throw new IOException(file + " has a private key that does not match its first certificate");
    }
    return new Version(key, chain);
  }

  private static boolean isPair(PrivateKey key, PublicKey certified) {
    if (key instanceof RSAKey own && certified instanceof RSAKey other) {
      return own.getModulus().equals(other.getModulus());
    }
    try {
      Signature signature =
          Signature.getInstance(key instanceof ECKey ? "SHA256withECDSA" : key.getAlgorithm());
      signature.initSign(key);
      signature.update(certified.getEncoded());
      byte[] signed = signature.sign();
      signature.initVerify(certified);
      signature.update(certified.getEncoded());
      return signature.verify(signed);
    } catch (GeneralSecurityException ofAnotherCurve) {
      return false;
    }
  }

  private synchronized String newest() {
    try {
      FileTime now = Files.getLastModifiedTime(file);
      if (!now.equals(modified)) {
        versions.add(read(file));
        modified = now;
        complaint = "";
      }
    } catch (IOException | IllegalArgumentException e) {
      if (!complaint.equals(e.toString())) {
        complaint = e.toString();
        LoggerFactory.getLogger(PemKeyManager.class)
            .warn("keeping the old certificate, since {} can't be read: {}", file, complaint);
      }
    }
    return Integer.toString(versions.size() - 1);
  }

  @Override
  public X509Certificate[] getCertificateChain(String alias) {
    return versions.get(Integer.parseInt(alias)).chain().toArray(X509Certificate[]::new);
  }

  @Override
  public PrivateKey getPrivateKey(String alias) {
    return versions.get(Integer.parseInt(alias)).key();
  }

  @Override
  public String[] getClientAliases(String keyType, Principal[] issuers) {
    return new String[] {newest()};
  }

  @Override
  public String[] getServerAliases(String keyType, Principal[] issuers) {
    return new String[] {newest()};
  }

  @Override
  public String chooseClientAlias(String[] keyTypes, Principal[] issuers, Socket socket) {
    return newest();
  }

  @Override
  public String chooseServerAlias(String keyType, Principal[] issuers, Socket socket) {
    return newest();
  }

  @Override
  public String chooseEngineClientAlias(String[] keyTypes, Principal[] issuers, SSLEngine engine) {
    return newest();
  }

  @Override
  public String chooseEngineServerAlias(String keyType, Principal[] issuers, SSLEngine engine) {
    return newest();
  }
}
