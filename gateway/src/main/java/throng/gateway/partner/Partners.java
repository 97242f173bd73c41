package throng.gateway.partner;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Equivalence;
import java.time.Instant;
import java.util.Base64;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import throng.gateway.answer.Decimals;
import throng.gateway.memory.LruCache;
import throng.gateway.question.KeyClock;
import throng.gateway.question.Problem;
import throng.gateway.read.ManifestFollower;
import throng.gateway.read.WindowResolver;
import throng.model.Catalog;
import throng.model.PartnerKey;
import throng.net.loop.Loop;

/** Knows the catalog's keys, and holds each to its limits on this gateway. */
public final class Partners {
  public static final int MAX_IN_FLIGHT_PER_KEY = 512;
  static final int MAX_IN_FLIGHT = 2048;

  private static final String BEARER = "Bearer ";
  private static final String BASIC = "Basic ";

  private static final class Usage {
    final TokenBucket requests = new TokenBucket();
    final TokenBucket cost = new TokenBucket();
    final TokenBucket newTokens = new TokenBucket();
    final KeyGround ground;
    int inFlight;

    Usage(KeyGround ground) {
      this.ground = ground;
    }
  }

  private final Loop loop;
  private final ManifestFollower follower;
  private final WindowResolver resolver;
  private final QuestionScheduler scheduler;
  private final LruCache<KeyGround.Covered, Boolean> coveredShapes;
  private final FairQueue events = new FairQueue(128, 32);
  private final Map<String, Usage> usage = new HashMap<>();
  private final Map<String, PartnerKey> byHash = new HashMap<>();
  private final Set<String> origins = new HashSet<>();
  private @Nullable Catalog indexed;
  private int inFlight;
  private long admitted;

  public Partners(Loop loop, ManifestFollower follower, WindowResolver resolver) {
    this.resolver = resolver;
    this.loop = loop;
    this.follower = follower;
    coveredShapes = KeyGround.newCache(follower.heap());
    scheduler = new QuestionScheduler(loop, follower.heap());
  }

  /** The key in an {@code Authorization} header; throws a {@link Problem} unless it is valid. */
  public PartnerKey authenticate(@Nullable String authorization) {
    String secret =
        secretIn(authorization)
            .orElseThrow(
                () ->
                    unauthorized(
                        "send your API key as 'Bearer KEY', or as the password of HTTP Basic; never in the address, which logs keep"));
    PartnerKey key =
        withSecret(secret).orElseThrow(() -> unauthorized("this API key is not known"));
    if (key.revoked()) {
      throw Problem.of(Problem.Kind.FORBIDDEN, "Authorization", "this API key was revoked");
    }
    return key;
  }

  /** The bearer token in an {@code Authorization} header. */
  public static Optional<String> bearer(@Nullable String authorization) {
    return after(BEARER, authorization);
  }

  /** Many maps and spreadsheets can send only a password. The user's name may be any. */
  private static Optional<String> secretIn(@Nullable String authorization) {
    return bearer(authorization).or(() -> after(BASIC, authorization).flatMap(Partners::password));
  }

  private static Optional<String> password(String encoded) {
    try {
      String pair = new String(Base64.getDecoder().decode(encoded), UTF_8);
      return Optional.of(pair.substring(pair.indexOf(':') + 1).strip());
    } catch (IllegalArgumentException e) {
      return Optional.empty();
    }
  }

  private static Optional<String> after(String scheme, @Nullable String authorization) {
    return Optional.ofNullable(authorization)
        .filter(header -> header.regionMatches(true, 0, scheme, 0, scheme.length()))
        .map(header -> header.substring(scheme.length()).strip());
  }

  /** The key that a secret belongs to, revoked or not. */
  public Optional<PartnerKey> withSecret(String secret) {
    return Optional.ofNullable(currentKeys().get(PartnerKey.hashOf(secret)));
  }

  /** The key with a name, revoked or not. */
  public Optional<PartnerKey> named(String name) {
    return currentKeys().values().stream().filter(key -> key.name().equals(name)).findAny();
  }

  /** For the audit log: the key in an {@code Authorization} header, even one that is refused. */
  public Optional<PartnerKey> shownIn(@Nullable String authorization) {
    return secretIn(authorization).map(secret -> keysByHash().get(PartnerKey.hashOf(secret)));
  }

  /**
   * Throws a {@link Problem} if a request comes from a web page that its key's scope leaves out.
   */
  public static void requireOrigin(PartnerKey key, @Nullable String origin) {
    List<String> allowed = key.scope().origins();
    if (origin != null && !allowed.isEmpty() && !allowed.contains(origin)) {
      throw Problem.of(
          Problem.Kind.FORBIDDEN, "Origin", "this API key may not be used from this web page");
    }
  }

  public boolean isOriginOfAnyKey(String origin) {
    return follower.majority().everHeard() && !keys().isEmpty() && origins.contains(origin);
  }

  /** Counts a request against its key's limits until {@code work} ends, or throws a problem. */
  public <T> CompletableFuture<T> admit(
      PartnerKey key, Function<Caller, CompletableFuture<T>> work) {
    requireUnexpired(key);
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
    return CompletableFuture.completedFuture(new Caller(this, key, used.ground))
        .thenCompose(work)
        .whenComplete(
            (value, failure) -> {
              used.inFlight--;
              inFlight--;
            });
  }

  /**
   * Works out an event of a stream that was admitted, or throws a problem. All streams wake at
   * once, so they take turns, and only the limit on cost holds for them.
   */
  public <T> CompletableFuture<T> admitEvent(
      PartnerKey key, Function<Caller, CompletableFuture<T>> work) {
    return events.run(
        key.hash(),
        () -> {
          requireBalance(usageOf(key).cost, key.costPerSecond(), "units of cost");
          return CompletableFuture.completedFuture(new Caller(this, key, usageOf(key).ground))
              .thenComposeAsync(work, loop);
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

  /** Throws a {@link Problem} if a key's time is up. */
  public void requireUnexpired(PartnerKey key) {
    // Either clock may be behind, and neither may lengthen a key's life.
    if (key.scope().expiredAt(Math.max(loop.wallMillis(), resolver.clusterMillis()))) {
      throw Problem.of(
          Problem.Kind.FORBIDDEN,
          "Authorization",
          "this API key expired at " + Instant.ofEpochMilli(key.scope().expiresMillis()));
    }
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

  ScopeCheck scopeOf(Caller caller) {
    KeyClock clock = new KeyClock(follower.frames().epochs(), caller.key().scope());
    return new ScopeCheck(caller, clock, resolver.newest());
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
    return usage.computeIfAbsent(
        key.hash(), hash -> new Usage(new KeyGround(key.scope(), coveredShapes)));
  }

  private Map<String, PartnerKey> currentKeys() {
    Map<String, PartnerKey> keys = keys();
    if (!follower.majority().knowsRevocations()) {
      throw Problem.unavailable(
          "this gateway hears too few storage servers to tell which keys are revoked");
    }
    return keys;
  }

  /** The catalog that a gateway starts with may have keys that have since been revoked. */
  private Map<String, PartnerKey> keys() {
    if (!follower.majority().everHeard()) {
      throw Problem.unavailable("this gateway has yet to read the list of keys from storage");
    }
    return keysByHash();
  }

  private Map<String, PartnerKey> keysByHash() {
    if (!Equivalence.identity().equivalent(indexed, follower.catalog())) {
      indexed = follower.catalog();
      List<PartnerKey> keys = follower.catalog().keys();
      origins.clear();
      keys.forEach(key -> origins.addAll(key.scope().origins()));
      byHash.clear();
      keys.forEach(key -> byHash.put(key.hash(), key));
    }
    return byHash;
  }
}
