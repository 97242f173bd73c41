package throng.gateway.camara;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.nimbusds.jose.crypto.DirectDecrypter;
import com.nimbusds.jose.crypto.DirectEncrypter;
import com.nimbusds.jwt.EncryptedJWT;
import com.nimbusds.jwt.JWTClaimsSet;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import throng.gateway.GatewayCluster;
import throng.gateway.GatewayCluster.Reply;
import throng.model.ClockSource;
import throng.model.PartnerKey;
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

  @Test
  void theCatalogAloneCannotMakeAToken() throws Exception {
    PartnerKey key = cluster.world.catalog().keys().get(0);
    EncryptedJWT real = EncryptedJWT.parse(ask(CLIENT, GRANT).json().get("access_token").asText());
    real.decrypt(new DirectDecrypter(Tokens.cipherKey(key)));

    for (String secret : List.of(key.hash(), GatewayCluster.KEY)) {
      JWTClaimsSet claims =
          new JWTClaimsSet.Builder(real.getJWTClaimsSet()).claim("api_key", secret).build();
      EncryptedJWT made = new EncryptedJWT(real.getHeader(), claims);
      made.encrypt(new DirectEncrypter(Tokens.cipherKey(key)));

      assertThat(statusWith(made.serialize(), COUNT))
          .isEqualTo(secret.equals(GatewayCluster.KEY) ? 400 : 401);
    }
  }
}
