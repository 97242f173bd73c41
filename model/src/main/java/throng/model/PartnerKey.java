package throng.model;

import com.fasterxml.jackson.annotation.JsonGetter;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What gateways know of a partner's API key. Each gateway applies the limits by itself.
 *
 * @param hash the {@link #hashOf} the key
 * @param requestsPerSecond the rate limit
 * @param costPerSecond the limit on work, in the gateway's units of cost
 */
public record PartnerKey(
    String name,
    String hash,
    double requestsPerSecond,
    double costPerSecond,
    boolean revoked,
    KeyScope scope) {
  public PartnerKey {
    scope = Objects.requireNonNullElse(scope, KeyScope.UNLIMITED);
  }

  /** A key that may ask anything. */
  public PartnerKey(
      String name, String hash, double requestsPerSecond, double costPerSecond, boolean revoked) {
    this(name, hash, requestsPerSecond, costPerSecond, revoked, KeyScope.UNLIMITED);
  }

  public static String hashOf(String key) {
    return Hashing.sha256().hashString(key, StandardCharsets.UTF_8).toString();
  }

  public PartnerKey asRevoked() {
    return new PartnerKey(name, hash, requestsPerSecond, costPerSecond, true, scope);
  }

  /** A revoked key with only its origins, whose pages can then still read why they are refused. */
  public PartnerKey withoutUnusedScope() {
    return revoked
        ? new PartnerKey(
            name,
            hash,
            requestsPerSecond,
            costPerSecond,
            true,
            new KeyScope("", List.of(), 0, 0, 0, scope.origins()))
        : this;
  }

  /** JSON leaves out a scope with no limit, so that older catalogs keep their bytes. */
  @JsonGetter("scope")
  @JsonInclude(JsonInclude.Include.NON_NULL)
  @Nullable KeyScope statedScope() {
    return scope.equals(KeyScope.UNLIMITED) ? null : scope;
  }
}
