package throng.net.tls;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.regex.Pattern;

/** The text of a PEM file (RFC 7468). The JDK parses its blocks, so servers need no more. */
final class Pem {
  static final String CERTIFICATE = "CERTIFICATE";
  static final String PRIVATE_KEY = "PRIVATE KEY";
  static final String PUBLIC_KEY = "PUBLIC KEY";
  static final String PHONE_KEY = "THRONG PHONE KEY";

  private final Path file;
  private final String text;

  Pem(Path file) throws IOException {
    this.file = file;
    this.text = Files.readString(file, ISO_8859_1);
  }

  static byte[] encode(String label, byte[] content) {
    String lines = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(content);
    return ("-----BEGIN " + label + "-----\n" + lines + "\n-----END " + label + "-----\n")
        .getBytes(ISO_8859_1);
  }

  /** The blocks with a label, of which there must be at least one. */
  List<byte[]> blocks(String label) throws IOException {
    List<byte[]> blocks = anyBlocks(label);
    if (blocks.isEmpty()) {
      throw new IOException(file + " has no \"BEGIN " + label + "\" block");
    }
    return blocks;
  }

  List<byte[]> anyBlocks(String label) {
    return Pattern.compile("-----BEGIN " + label + "-----([^-]+)-----END ")
        .matcher(text)
        .results()
        .map(block -> Base64.getMimeDecoder().decode(block.group(1)))
        .toList();
  }

  List<X509Certificate> certificates() throws IOException {
    try {
      CertificateFactory factory = CertificateFactory.getInstance("X.509");
      List<X509Certificate> chain = new ArrayList<>();
      for (byte[] block : blocks(CERTIFICATE)) {
        chain.add((X509Certificate) factory.generateCertificate(new ByteArrayInputStream(block)));
      }
      return chain;
    } catch (GeneralSecurityException e) {
      throw new IOException(file + " has a damaged certificate", e);
    }
  }

  PrivateKey privateKey(String algorithm) throws IOException {
    try {
      return KeyFactory.getInstance(algorithm)
          .generatePrivate(new PKCS8EncodedKeySpec(blocks(PRIVATE_KEY).get(0)));
    } catch (GeneralSecurityException e) {
      throw new IOException(file + " has no " + algorithm + " private key", e);
    }
  }
}
