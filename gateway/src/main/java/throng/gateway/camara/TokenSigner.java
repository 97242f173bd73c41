package throng.gateway.camara;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.crypto.ECDSAVerifier;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.util.Base64;
import com.nimbusds.jose.util.X509CertChainUtils;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import java.security.cert.CertificateEncodingException;
import java.security.cert.X509Certificate;
import java.security.interfaces.ECPublicKey;
import java.text.ParseException;
import java.util.List;
import java.util.Optional;
import javax.net.ssl.X509KeyManager;
import throng.model.Role;
import throng.net.tls.Credentials;
import throng.net.tls.Identity;

/** Signs claims with this gateway's own key, and checks those of any gateway of the cluster. */
record TokenSigner(Credentials credentials) {
  /** The result carries the certificate, so that other gateways need nothing else. */
  SignedJWT sign(JWTClaimsSet claims) throws JOSEException, CertificateEncodingException {
    X509KeyManager keys = credentials.keyManager();
    String newest = keys.chooseServerAlias("EC", null, null);
    Base64 certificate = Base64.encode(keys.getCertificateChain(newest)[0].getEncoded());
    SignedJWT signed =
        new SignedJWT(
            new JWSHeader.Builder(JWSAlgorithm.ES256).x509CertChain(List.of(certificate)).build(),
            claims);
    signed.sign(new ECDSASigner(keys.getPrivateKey(newest), Curve.P_256));
    return signed;
  }

  /** The gateway that signed it, if one did that is not revoked. */
  Optional<Identity> signerOf(SignedJWT signed) throws JOSEException, ParseException {
    List<Base64> shown = signed.getHeader().getX509CertChain();
    if (shown == null || shown.size() != 1) {
      return Optional.empty();
    }
    X509Certificate certificate = X509CertChainUtils.parse(shown).get(0);
    Optional<Identity> gateway =
        credentials.identify(certificate).filter(holder -> holder.role() == Role.GATEWAY);
    return gateway.isPresent()
            && signed.verify(new ECDSAVerifier((ECPublicKey) certificate.getPublicKey()))
        ? gateway
        : Optional.empty();
  }
}
