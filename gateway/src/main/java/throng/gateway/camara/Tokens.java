package throng.gateway.camara;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.nimbusds.jose.EncryptionMethod;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWEAlgorithm;
import com.nimbusds.jose.JWEHeader;
import com.nimbusds.jose.crypto.DirectDecrypter;
import com.nimbusds.jose.crypto.DirectEncrypter;
import com.nimbusds.jwt.EncryptedJWT;
import com.nimbusds.jwt.JWTClaimNames;
import com.nimbusds.jwt.JWTClaimsSet;
import java.text.ParseException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import throng.gateway.partner.Partners;
import throng.gateway.question.Problem;
import throng.model.PartnerKey;
import throng.net.loop.Loop;

/**
 * Access tokens that any gateway can check, though gateways share no secret and keep no state.
 *
 * <p>A token is a JWT that holds an API key, some scopes and an expiry, encrypted under the key's
 * hash. A token alone does not give away the key. The catalog alone, which has the hashes and is on
 * every node, can't make a token, as it could if tokens were only signed with the hash.
 */
final class Tokens {
  static final long LIFETIME_SECONDS = 900;

  private static final int MAX_LENGTH = 4096;
  private static final String SCOPES = "scopes";
  private static final String API_KEY = "api_key";

  private final Loop loop;
  private final Partners partners;

  Tokens(Loop loop, Partners partners) {
    this.loop = loop;
    this.partners = partners;
  }

  /** The key that a secret belongs to. To OAuth, one that was revoked is just not valid. */
  PartnerKey keyOf(String secret) {
    PartnerKey key = partners.withSecret(secret).orElseThrow(Tokens::notValid);
    if (key.revoked()) {
      throw unauthorized("the API key was revoked");
    }
    return key;
  }

  String issue(PartnerKey key, String secret, List<String> scopes) {
    EncryptedJWT token =
        new EncryptedJWT(
            new JWEHeader.Builder(JWEAlgorithm.DIR, EncryptionMethod.A256GCM)
                .keyID(key.name())
                .build(),
            new JWTClaimsSet.Builder()
                .claim(JWTClaimNames.EXPIRATION_TIME, loop.wallMillis() / 1000 + LIFETIME_SECONDS)
                .claim(SCOPES, scopes)
                .claim(API_KEY, secret)
                .build());
    try {
      token.encrypt(new DirectEncrypter(cipherKey(key)));
    } catch (JOSEException e) {
      throw new IllegalStateException("every JDK has AES-GCM", e);
    }
    return token.serialize();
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
      return authorize(open(bearer), scope);
    } catch (ParseException | JOSEException e) {
      throw notValid();
    }
  }

  private PartnerKey authorize(JWTClaimsSet claims, String scope) throws ParseException {
    String secret = claims.getStringClaim(API_KEY);
    List<String> scopes = claims.getStringListClaim(SCOPES);
    if (secret == null || scopes == null || claims.getExpirationTime() == null) {
      throw notValid();
    }
    PartnerKey key = keyOf(secret);
    if (claims.getExpirationTime().toInstant().toEpochMilli() <= loop.wallMillis()) {
      throw unauthorized("the access token has expired");
    }
    if (!scopes.contains(scope)) {
      throw Problem.of(
          Problem.Kind.FORBIDDEN, "Authorization", "the access token lacks the scope " + scope);
    }
    return key;
  }

  private JWTClaimsSet open(String text) throws ParseException, JOSEException {
    if (text.length() > MAX_LENGTH) {
      throw notValid();
    }
    EncryptedJWT token = parse(text);
    String name = token.getHeader().getKeyID();
    if (name == null || token.getHeader().getCompressionAlgorithm() != null) {
      throw notValid();
    }
    PartnerKey key = partners.named(name).orElseThrow(Tokens::notValid);
    token.decrypt(new DirectDecrypter(cipherKey(key)));
    return token.getJWTClaimsSet();
  }

  /** The library fails on some malformed headers with unchecked exceptions. */
  private static EncryptedJWT parse(String text) throws ParseException {
    try {
      return EncryptedJWT.parse(text);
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
