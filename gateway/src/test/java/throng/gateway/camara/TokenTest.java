package throng.gateway.camara;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.nimbusds.jose.EncryptionMethod;
import com.nimbusds.jose.JWEAlgorithm;
import com.nimbusds.jose.JWEHeader;
import com.nimbusds.jose.JWEObject;
import com.nimbusds.jose.Payload;
import com.nimbusds.jose.crypto.DirectDecrypter;
import com.nimbusds.jose.crypto.DirectEncrypter;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.PlainJWT;
import com.nimbusds.jwt.SignedJWT;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import throng.gateway.GatewayCluster;
import throng.gateway.GatewayCluster.Reply;
import throng.model.ClockSource;
import throng.model.PartnerKey;
import throng.model.Revocations;
import throng.model.Role;
import throng.net.http.Request;

class TokenTest {
  private static final String CLIENT = "harborline:" + GatewayCluster.KEY;
  private static final String GRANT = "grant_type=client_credentials";
  private static final String COUNT = "/region-device-count/v0.2/count";

  private final GatewayCluster cluster = new GatewayCluster(1, ClockSource.FEED);

  private Reply ask(String client, String form) {
    String basic = "Basic " + Base64.getEncoder().encodeToString(client.getBytes(UTF_8));
    return cluster.call(
        Request.of("POST", "/oauth2/token", Map.of("Authorization", basic), form.getBytes(UTF_8)));
  }

  private String denial(String client, String form) {
    Reply reply = ask(client, form);
    return reply.status() + " " + reply.json().path("error").asText();
  }

  private int statusWith(String token, String path) {
    return cluster.call(GatewayCluster.request(token, "POST", path, "{}")).status();
  }

  @Test
  void aTokenHasEveryScopeByDefaultAndIsNoApiKey() {
    Reply reply = ask(CLIENT, GRANT);

    assertThat(reply.response().headers())
        .containsEntry("Cache-Control", "no-store")
        .containsEntry("Pragma", "no-cache");
    assertThat(reply.json().get("token_type").asText()).isEqualTo("Bearer");
    assertThat(reply.json().get("expires_in").intValue()).isEqualTo(900);
    assertThat(reply.json().get("scope").asText())
        .isEqualTo("population-density-data:read region-device-count:count");
    String token = reply.json().get("access_token").asText();
    assertThat(statusWith(token, COUNT)).isEqualTo(400);
    assertThat(statusWith(token, "/v1/count")).isEqualTo(401);
    assertThat(denial("harborline:" + token, GRANT)).isEqualTo("401 invalid_client");
  }

  @Test
  void aNameIsFormEncoded() {
    PartnerKey key = new PartnerKey("bus: línea 4", PartnerKey.hashOf("s"), 100, 100, false);
    cluster.publisher.change(List.of(), List.of(key));

    String token = ask("bus%3A+l%C3%ADnea+4:s", GRANT).json().get("access_token").asText();

    assertThat(statusWith(token, COUNT)).isEqualTo(400);
  }

  @Test
  void onlyTheHolderOfAKeyIsToldItsName() {
    assertThat(ask("other:" + GatewayCluster.KEY, GRANT).text()).contains("harborline");
    assertThat(ask("other:guess", GRANT).text()).doesNotContain("harborline");
  }

  @Test
  void refusalsAreOAuthsOwn() {
    assertThat(List.of("harborline:guess", "other:" + GatewayCluster.KEY, "harborline", "%:%"))
        .map(client -> denial(client, GRANT))
        .containsOnly("401 invalid_client");
    assertThat(List.of("", "{}", "scope=%", GRANT + "&" + GRANT, GRANT + "&".repeat(5000)))
        .map(form -> denial(CLIENT, form))
        .containsOnly("400 invalid_request");
    assertThat(denial(CLIENT, "grant_type=password")).isEqualTo("400 unsupported_grant_type");
    assertThat(denial(CLIENT, GRANT + "&scope=sim-swap")).isEqualTo("400 invalid_scope");
  }

  private PartnerKey key() {
    return cluster.world.catalog().keys().get(0);
  }

  /** What anyone who has the catalog finds in a token. */
  private SignedJWT inner(String token) throws Exception {
    JWEObject outer = JWEObject.parse(token);
    outer.decrypt(new DirectDecrypter(Tokens.cipherKey(key())));
    return outer.getPayload().toSignedJWT();
  }

  /** The token that anyone who has the catalog can make of some text. */
  private static String wrapped(PartnerKey key, String inner) throws Exception {
    JWEObject outer =
        new JWEObject(
            new JWEHeader.Builder(JWEAlgorithm.DIR, EncryptionMethod.A256GCM)
                .keyID(key.name())
                .build(),
            new Payload(inner));
    outer.encrypt(new DirectEncrypter(Tokens.cipherKey(key)));
    return outer.serialize();
  }

  private String newToken() {
    return ask(CLIENT, GRANT).json().get("access_token").asText();
  }

  @Test
  void onlyAGatewayCanMakeAToken() throws Exception {
    JWTClaimsSet claims = inner(newToken()).getJWTClaimsSet();

    for (Role role : Role.values()) {
      SignedJWT made = new TokenSigner(GatewayCluster.certify("any", role)).sign(claims);

      assertThat(statusWith(wrapped(key(), made.serialize()), COUNT))
          .as("signed by a %s", role)
          .isEqualTo(role == Role.GATEWAY ? 400 : 401);
    }
  }

  @Test
  void theCatalogCannotProlongATokenOrPassItToAnotherKey() throws Exception {
    SignedJWT real = inner(newToken());
    JWTClaimsSet longer =
        new JWTClaimsSet.Builder(real.getJWTClaimsSet()).claim("exp", 9_999_999_999L).build();
    String changed =
        real.serialize()
            .replace(
                real.getPayload().toBase64URL().toString(),
                longer.toPayload().toBase64URL().toString());
    PartnerKey other = new PartnerKey("other", PartnerKey.hashOf("s"), 100, 100, false);
    cluster.publisher.change(List.of(), List.of(key(), other));

    assertThat(statusWith(wrapped(key(), real.serialize()), COUNT)).isEqualTo(400);
    assertThat(statusWith(wrapped(other, real.serialize()), COUNT)).isEqualTo(401);
    for (String text : List.of(changed, new PlainJWT(longer).serialize(), longer.toString(), "")) {
      assertThat(statusWith(wrapped(key(), text), COUNT)).isEqualTo(401);
    }
  }

  @Test
  void aRevokedGatewaysTokensEnd() throws Exception {
    TokenSigner gateway = new TokenSigner(GatewayCluster.certify("gone", Role.GATEWAY));
    String token = wrapped(key(), gateway.sign(inner(newToken()).getJWTClaimsSet()).serialize());
    assertThat(statusWith(token, COUNT)).isEqualTo(400);

    cluster
        .credentials
        .values()
        .forEach(held -> held.setRevoked(new Revocations(Set.of("gone"), Set.of())));

    assertThat(statusWith(token, COUNT)).isEqualTo(401);
  }

  @Test
  void forgedTokensAreCheckedOnlySoOftenAndSpareTheKeysOwn() throws Exception {
    PartnerKey slow = new PartnerKey("slow", PartnerKey.hashOf("s"), 5, 100, false);
    cluster.publisher.change(List.of(), List.of(slow));
    String own = ask("slow:s", GRANT).json().get("access_token").asText();
    assertThat(statusWith(own, COUNT)).isEqualTo(400);
    String forged = wrapped(slow, "forged");

    assertThat(IntStream.range(0, 20).mapToObj(i -> statusWith(forged, COUNT)).toList())
        .startsWith(401)
        .endsWith(429);
    assertThat(statusWith(own, COUNT)).isEqualTo(400);
  }

  @Test
  void aTokenAndTheCatalogDoNotGiveTheKey() throws Exception {
    JWEObject token = JWEObject.parse(ask(CLIENT, GRANT).json().get("access_token").asText());
    token.decrypt(new DirectDecrypter(Tokens.cipherKey(cluster.world.catalog().keys().get(0))));

    assertThat(token.getPayload().toString()).doesNotContain(GatewayCluster.KEY);
    SignedJWT inner = token.getPayload().toSignedJWT();
    assertThat(inner.getHeader() + " " + inner.getPayload()).doesNotContain(GatewayCluster.KEY);
  }
}
