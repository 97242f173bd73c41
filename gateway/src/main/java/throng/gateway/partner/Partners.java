package throng.gateway.partner;

import com.google.common.base.Equivalence;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import throng.gateway.answer.Decimals;
import throng.gateway.question.Problem;
import throng.gateway.read.ManifestFollower;
import throng.model.Catalog;
import throng.model.PartnerKey;
import throng.net.loop.Loop;

/** Knows the catalog's keys, and holds each to its limits on this gateway. */
public final class Partners {
  public static final int MAX_IN_FLIGHT_PER_KEY = 512;
  static final int MAX_IN_FLIGHT = 2048;

  private static final String BEARER = "Bearer ";

  private static final class Usage {
    final TokenBucket requests = new TokenBucket();
    final TokenBucket cost = new TokenBucket();
    final TokenBucket newTokens = new TokenBucket();
    int inFlight;
  }

  private final Loop loop;
  private final ManifestFollower follower;
  private final QuestionScheduler scheduler;
  private final Map<String, Usage> usage = new HashMap<>();
  private final Map<String, PartnerKey> byHash = new HashMap<>();
  private @Nullable Catalog indexed;
  private int inFlight;
  private long admitted;

  public Partners(Loop loop, ManifestFollower follower) {
    this.loop = loop;
    this.follower = follower;
    scheduler = new QuestionScheduler(loop);
  }

  /** The key in an {@code Authorization} header; throws a {@link Problem} unless it is valid. */
  public PartnerKey authenticate(@Nullable String authorization) {
    String secret =
        bearer(authorization).orElseThrow(() -> unauthorized("send your API key as 'Bearer KEY'"));
    PartnerKey key =
        withSecret(secret).orElseThrow(() -> unauthorized("this API key is not known"));
    if (key.revoked()) {
      throw Problem.of(Problem.Kind.FORBIDDEN, "Authorization", "this API key was revoked");
    }
    return key;
  }

  /** The bearer token in an {@code Authorization} header. */
  public static Optional<String> bearer(@Nullable String authorization) {
    return Optional.ofNullable(authorization)
        .filter(header -> header.regionMatches(true, 0, BEARER, 0, BEARER.length()))
        .map(header -> header.substring(BEARER.length()).strip());
  }

  /** The key that a secret belongs to, revoked or not. */
  public Optional<PartnerKey> withSecret(String secret) {
    return Optional.ofNullable(keys().get(PartnerKey.hashOf(secret)));
  }

  /** The key with a name, revoked or not. */
  public Optional<PartnerKey> named(String name) {
    return keys().values().stream().filter(key -> key.name().equals(name)).findAny();
  }

  /** Counts a request against its key's limits until {@code work} ends, or throws a problem. */
  public <T> CompletableFuture<T> admit(
      PartnerKey key, Function<Caller, CompletableFuture<T>> work) {
    Usage used = usageOf(key);
    requireBalance(used.requests, key.requestsPerSecond(), "requests");
    requireBalance(used.cost, key.costPerSecond(), "units of cost");
    if (used.inFlight >= MAX_IN_FLIGHT_PER_KEY) {
      throw Problem.overLimit(
          "this key already has " + MAX_IN_FLIGHT_PER_KEY + " requests under way", 1);
    }
    if (inFlight >= MAX_IN_FLIGHT) {
      throw Problem.unavailable("this gateway has too many requests under way");
    }
    used.requests.charge(1);
    used.inFlight++;
    inFlight++;
    admitted++;
    return CompletableFuture.completedFuture(new Caller(this, key))
        .thenCompose(work)
        .whenComplete(
            (value, failure) -> {
              used.inFlight--;
              inFlight--;
            });
  }

  /**
   * Counts an access token that has yet to be checked, or throws a problem. It may be forged, so it
   * takes nothing from the key's other limits.
   */
  public void admitNewToken(PartnerKey key) {
    TokenBucket bucket = usageOf(key).newTokens;
    requireBalance(bucket, key.requestsPerSecond(), "new tokens");
    bucket.charge(1);
  }

  /** The requests that have been let in since this gateway started. */
  public long admitted() {
    return admitted;
  }

  public int inFlight() {
    return inFlight;
  }

  /** The heavy questions that wait for their turn. */
  public int waiting() {
    return scheduler.waiting();
  }

  QuestionScheduler scheduler() {
    return scheduler;
  }

  void charge(PartnerKey key, double cost) {
    usageOf(key).cost.charge(cost);
  }

  private static Problem unauthorized(String cause) {
    return Problem.of(Problem.Kind.UNAUTHORIZED, "Authorization", cause);
  }

  private void requireBalance(TokenBucket bucket, double perSecond, String unit) {
    long seconds = bucket.secondsToWait(perSecond, loop.elapsedMillis());
    if (seconds > 0) {
      throw Problem.overLimit(
          "this key is over its limit of %s %s a second".formatted(Decimals.of(perSecond), unit),
          seconds);
    }
  }

  private Usage usageOf(PartnerKey key) {
    return usage.computeIfAbsent(key.hash(), hash -> new Usage());
  }

  /** The catalog that a gateway starts with may have keys that have since been revoked. */
  private Map<String, PartnerKey> keys() {
    if (!follower.majority().everHeard()) {
      throw Problem.unavailable("this gateway has yet to read the list of keys from storage");
    }
    if (!Equivalence.identity().equivalent(indexed, follower.catalog())) {
      indexed = follower.catalog();
      List<PartnerKey> keys = follower.catalog().keys();
      byHash.clear();
      keys.forEach(key -> byHash.put(key.hash(), key));
    }
    return byHash;
  }
}
