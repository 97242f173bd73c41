package throng.gateway.camara;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.hash.Hashing;
import com.nimbusds.jose.EncryptionMethod;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWEAlgorithm;
import com.nimbusds.jose.JWEHeader;
import com.nimbusds.jose.JWEObject;
import com.nimbusds.jose.Payload;
import com.nimbusds.jose.crypto.DirectDecrypter;
import com.nimbusds.jose.crypto.DirectEncrypter;
import com.nimbusds.jwt.JWTClaimNames;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import java.security.cert.CertificateEncodingException;
import java.text.ParseException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import throng.gateway.partner.Partners;
import throng.gateway.question.Problem;
import throng.model.PartnerKey;
import throng.net.loop.Loop;
import throng.net.tls.Credentials;
import throng.net.tls.Identity;

/**
 * Access tokens that any gateway can check, though gateways share no secret and keep no state.
 *
 * <p>A token holds a key's hash, some scopes and an expiry, and nothing of the key itself. It is
 * signed by the gateway that made it, so the catalog, which has the hashes and is on every node,
 * can't make one. That is then encrypted under the hash, so a stranger's text is refused before any
 * signature is checked.
 */
final class Tokens {
  static final long LIFETIME_SECONDS = 900;

  private static final int MAX_LENGTH = 4096;
  private static final String SCOPES = "scopes";
  private static final int MAX_REMEMBERED = 1024;

  /** A token whose signature was good. */
  private record Opened(JWTClaimsSet claims, Identity signer) {}

  private final Loop loop;
  private final Partners partners;
  private final TokenSigner signer;
  private final Cache<String, Opened> opened =
      CacheBuilder.newBuilder().maximumSize(MAX_REMEMBERED).build();

  Tokens(Loop loop, Partners partners, Credentials credentials) {
    this.loop = loop;
    this.partners = partners;
    signer = new TokenSigner(credentials);
  }

  /** The key that a secret belongs to. To OAuth, one that was revoked is just not valid. */
  PartnerKey keyOf(String secret) {
    return unrevoked(partners.withSecret(secret).orElseThrow(Tokens::notValid));
  }

  private static PartnerKey unrevoked(PartnerKey key) {
    if (key.revoked()) {
      throw unauthorized("the API key was revoked");
    }
    return key;
  }

  String issue(PartnerKey key, List<String> scopes) {
    JWTClaimsSet claims =
        new JWTClaimsSet.Builder()
            .subject(key.hash())
            .claim(JWTClaimNames.EXPIRATION_TIME, loop.wallMillis() / 1000 + LIFETIME_SECONDS)
            .claim(SCOPES, scopes)
            .build();
    try {
      JWEObject token =
          new JWEObject(
              new JWEHeader.Builder(JWEAlgorithm.DIR, EncryptionMethod.A256GCM)
                  .keyID(key.name())
                  .contentType("JWT")
                  .build(),
              new Payload(signer.sign(claims)));
      token.encrypt(new DirectEncrypter(cipherKey(key)));
      return token.serialize();
    } catch (JOSEException | CertificateEncodingException e) {
      throw new IllegalStateException("every JDK has AES-GCM and P-256", e);
    }
  }

  /**
   * The key behind an {@code Authorization} header; throws a {@link Problem} unless it may use the
   * scope. An API key is itself a token for every scope, since it could be traded for one.
   */
  PartnerKey authorize(@Nullable String authorization, String scope) {
    String bearer =
        Partners.bearer(authorization)
            .orElseThrow(() -> unauthorized("send an access token as 'Bearer TOKEN'"));
    if (partners.withSecret(bearer).isPresent()) {
      return keyOf(bearer);
    }
    try {
      return authorizeToken(bearer, scope);
    } catch (ParseException | JOSEException e) {
      throw notValid();
    }
  }

  private PartnerKey authorizeToken(String text, String scope)
      throws ParseException, JOSEException {
    JWEObject token = parse(text, JWEObject::parse);
    String name = token.getHeader().getKeyID();
    if (name == null || token.getHeader().getCompressionAlgorithm() != null) {
      throw notValid();
    }
    PartnerKey key = partners.named(name).orElseThrow(Tokens::notValid);
    token.decrypt(new DirectDecrypter(cipherKey(key)));
    JWTClaimsSet claims = signedClaims(unrevoked(key), token.getPayload().toString());
    List<String> scopes = claims.getStringListClaim(SCOPES);
    if (!key.hash().equals(claims.getSubject())
        || scopes == null
        || claims.getExpirationTime() == null) {
      throw notValid();
    }
    if (claims.getExpirationTime().toInstant().toEpochMilli() <= loop.wallMillis()) {
      throw unauthorized("the access token has expired");
    }
    if (!scopes.contains(scope)) {
      throw Problem.of(
          Problem.Kind.FORBIDDEN, "Authorization", "the access token lacks the scope " + scope);
    }
    return key;
  }

  /** Checking a signature is slow, so it is done once for a token, and only so often for a key. */
  private JWTClaimsSet signedClaims(PartnerKey key, String text)
      throws ParseException, JOSEException {
    Opened known = opened.getIfPresent(text);
    if (known == null) {
      partners.admitNewToken(key);
      SignedJWT signed = parse(text, SignedJWT::parse);
      Identity gateway = signer.signerOf(signed).orElseThrow(Tokens::notValid);
      known = new Opened(signed.getJWTClaimsSet(), gateway);
      opened.put(text, known);
    }
    if (signer.credentials().isRevoked(known.signer)) {
      throw notValid();
    }
    return known.claims;
  }

  private interface Parser<T> {
    T parse(String text) throws ParseException;
  }

  /** The library fails on some malformed headers with unchecked exceptions. */
  private static <T> T parse(String text, Parser<T> parser) throws ParseException {
    if (text.length() > MAX_LENGTH) {
      throw notValid();
    }
    try {
      return parser.parse(text);
    } catch (RuntimeException e) {
      throw notValid();
    }
  }

  static byte[] cipherKey(PartnerKey key) {
    return Hashing.hmacSha256(key.hash().getBytes(UTF_8))
        .hashString("throng access token", UTF_8)
        .asBytes();
  }

  private static Problem notValid() {
    return unauthorized("these credentials are not valid");
  }

  private static Problem unauthorized(String cause) {
    return Problem.of(Problem.Kind.UNAUTHORIZED, "Authorization", cause);
  }
}
