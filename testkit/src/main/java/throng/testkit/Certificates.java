package throng.testkit;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.time.Instant;
import java.util.Date;
import org.bouncycastle.asn1.ASN1ObjectIdentifier;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import throng.net.tls.Credentials;

/** Makes the certificates that a cluster has only after two years. */
public final class Certificates {
  private Certificates() {}

  /** Has the authority in one folder sign another's certificate again, with a new end. */
  public static void expireAt(Path authority, Path folder, Instant expiry)
      throws IOException, OperatorCreationException {
    Credentials holder = Credentials.load(folder);
    String alias = holder.keyManager().getClientAliases("EC", null)[0];
    X509CertificateHolder old;
    try {
      old =
          new X509CertificateHolder(holder.keyManager().getCertificateChain(alias)[0].getEncoded());
    } catch (GeneralSecurityException e) {
      throw new IOException(e);
    }
    X509v3CertificateBuilder draft =
        new X509v3CertificateBuilder(
            old.getIssuer(),
            old.getSerialNumber(),
            old.getNotBefore(),
            Date.from(expiry),
            old.getSubject(),
            old.getSubjectPublicKeyInfo());
    for (ASN1ObjectIdentifier id : old.getExtensions().getExtensionOIDs()) {
      draft.addExtension(old.getExtension(id));
    }
    try (PEMParser in = new PEMParser(Files.newBufferedReader(authority.resolve("ca-key.pem")));
        JcaPEMWriter out =
            new JcaPEMWriter(Files.newBufferedWriter(folder.resolve(Credentials.IDENTITY_FILE)))) {
      PrivateKey signer = new JcaPEMKeyConverter().getPrivateKey((PrivateKeyInfo) in.readObject());
      out.writeObject(new JcaPKCS8Generator(holder.keyManager().getPrivateKey(alias), null));
      out.writeObject(draft.build(new JcaContentSignerBuilder("SHA256withECDSA").build(signer)));
    }
  }
}
