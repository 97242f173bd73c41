package throng.cli.alerts;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import com.google.common.base.Throwables;
import com.google.common.collect.Iterables;
import com.google.common.escape.Escaper;
import com.google.common.escape.Escapers;
import com.google.common.primitives.Longs;
import io.netty.handler.codec.DateFormatter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.Base64;
import java.util.Collection;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import throng.model.Json;

/** Posts alerts to one address, until they are taken. Only its host is ever shown. */
public final class Webhook implements Receiver {
  private static final String ALERTMANAGER_PATH = "/api/v2/alerts";
  private static final Duration TIMEOUT = Duration.ofSeconds(15);
  private static final long FIRST_WAIT_MILLIS = 250;
  private static final long LONGEST_WAIT_MILLIS = 30_000;
  private static final int REQUEST_TIMEOUT = 408;
  private static final int TOO_MANY_REQUESTS = 429;

  /** Alertmanager sends an all-clear for an alert that lapses, as it would if this command died. */
  private static final Duration ALERT_LIFE = Duration.ofDays(1);

  /** Of an alert that has no all-clear. Alertmanager usually waits up to five minutes to page. */
  private static final Duration BRIEF_LIFE = Duration.ofMinutes(10);

  /** Slack reads these as markup, so a place's name could page a whole channel. */
  private static final Escaper SLACK =
      Escapers.builder()
          .addEscape('&', "&amp;")
          .addEscape('<', "&lt;")
          .addEscape('>', "&gt;")
          .build();

  private final URI url;
  private final String watch;
  private final @Nullable Signer signer;
  private final Consumer<String> log;
  private final InstantSource clock;
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(TIMEOUT).build();
  private Duration receiverAhead = Duration.ZERO;

  /** {@code watch} tells this watch's alerts from another's about the same place. */
  public Webhook(
      URI url, String watch, @Nullable Signer signer, Consumer<String> log, InstantSource clock) {
    if (url.getHost() == null && String.valueOf(url.getAuthority()).contains("_")) {
      throw new IllegalArgumentException(
          "--webhook's host can't have an underscore; give an alias without one, or its IP address");
    }
    if (url.getHost() == null || !String.valueOf(url.getScheme()).matches("https?")) {
      throw new IllegalArgumentException(
          "--webhook must be an address such as http://localhost:9093" + ALERTMANAGER_PATH);
    }
    this.url = url;
    this.watch = watch;
    this.signer = signer;
    this.log = log;
    this.clock = clock;
  }

  @Override
  public void send(Notice notice) throws InterruptedException {
    deliver(messageId(notice), List.of(notice));
  }

  /** With no retry, for a user who is waiting. */
  public void sendOnce(Notice notice) throws InterruptedException {
    Failure failure = post(messageId(notice), List.of(notice));
    if (failure != null) {
      throw new IllegalArgumentException(failure.why);
    }
  }

  @Override
  public void remind(Collection<Notice> standing) throws InterruptedException {
    if (isAlertmanager() && !standing.isEmpty()) {
      deliver(UUID.randomUUID().toString(), standing);
    }
  }

  private boolean isAlertmanager() {
    return url.getPath().replaceFirst("/$", "").endsWith(ALERTMANAGER_PATH);
  }

  private static String messageId(Notice notice) {
    return notice.id()
        + "-"
        + word(notice.status())
        + (notice.repeat() > 0 ? "-" + notice.repeat() : "");
  }

  private byte[] forAlertmanager(Collection<Notice> notices, Instant now) {
    ArrayNode alerts = Json.MAPPER.createArrayNode();
    for (Notice notice : notices) {
      ObjectNode alert = alerts.addObject();
      alert
          .putObject("labels")
          .put("alertname", "throng_" + word(notice.kind()))
          .put("place", notice.place())
          .put("watch", watch)
          .removeNulls();
      alert
          .putObject("annotations")
          .put("summary", notice.text())
          .put("id", notice.id())
          .put("epoch", notice.epoch());
      boolean brief = notice.kind() == Notice.Kind.TEST || notice.kind() == Notice.Kind.ENDED;
      Duration life = brief ? BRIEF_LIFE : ALERT_LIFE;
      boolean firing = notice.status() == Notice.Status.FIRING;
      alert.put("endsAt", (firing ? now.plus(life) : now).toString());
      alert.put("startsAt", now.toString());
    }
    return Json.write(alerts);
  }

  private static String word(Enum<?> value) {
    return Ascii.toLowerCase(value.name());
  }

  private record Failure(String why, boolean passing, long waitMillis) {}

  private void deliver(String messageId, Collection<Notice> notices) throws InterruptedException {
    long wait = FIRST_WAIT_MILLIS;
    for (Failure failure; (failure = post(messageId, notices)) != null; ) {
      if (!failure.passing) {
        throw new UncheckedIOException(new IOException(failure.why));
      }
      log.accept(failure.why + "; trying again");
      Thread.sleep(Math.min(LONGEST_WAIT_MILLIS, Math.max(wait, failure.waitMillis)));
      wait = Math.min(LONGEST_WAIT_MILLIS, 2 * wait);
    }
  }

  /**
   * Alertmanager judges an alert's times by its own clock, and takes an end in its future for
   * firing. So they are given in its time, and given again if its answer shows that they were not.
   */
  private @Nullable Failure post(String messageId, Collection<Notice> notices)
      throws InterruptedException {
    if (!isAlertmanager()) {
      Notice notice = Iterables.getOnlyElement(notices);
      return post(messageId, Json.write(notice.withText(SLACK.escape(notice.text()))));
    }
    Instant stated = receiversTime();
    Failure failure = post(messageId, forAlertmanager(notices, stated));
    Instant now = receiversTime();
    return failure == null && (stated.isAfter(now) || stated.plus(TIMEOUT).isBefore(now))
        ? post(messageId, forAlertmanager(notices, now))
        : failure;
  }

  /** Never later than its clock, once it has answered. */
  private Instant receiversTime() {
    return clock.instant().plus(receiverAhead).truncatedTo(ChronoUnit.SECONDS);
  }

  private @Nullable Failure post(String messageId, byte[] body) throws InterruptedException {
    String who = "the webhook at " + url.getHost();
    try {
      HttpResponse<Void> response =
          http.sendAsync(request(messageId, body), HttpResponse.BodyHandlers.discarding())
              .orTimeout(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
              .get();
      response
          .headers()
          .firstValue("Date")
          .map(DateFormatter::parseHttpDate)
          .ifPresent(date -> receiverAhead = Duration.between(clock.instant(), date.toInstant()));
      int status = response.statusCode();
      Long seconds = Longs.tryParse(response.headers().firstValue("Retry-After").orElse(""));
      return status / 100 == 2
          ? null
          : new Failure(
              who + " answered HTTP " + status,
              status / 100 == 5 || status == REQUEST_TIMEOUT || status == TOO_MANY_REQUESTS,
              seconds == null ? 0 : TimeUnit.SECONDS.toMillis(seconds));
    } catch (ExecutionException e) {
      return new Failure(who + " did not answer (" + Throwables.getRootCause(e) + ")", true, 0);
    }
  }

  private HttpRequest request(String messageId, byte[] body) {
    long now = clock.instant().getEpochSecond();
    HttpRequest.Builder request =
        HttpRequest.newBuilder(url)
            .timeout(TIMEOUT)
            .header("Content-Type", "application/json")
            .header("webhook-id", messageId)
            .header("webhook-timestamp", Long.toString(now))
            .POST(HttpRequest.BodyPublishers.ofByteArray(body));
    if (signer != null) {
      request.header("webhook-signature", signer.sign(messageId, now, body));
    }
    if (url.getUserInfo() != null) {
      String login = Base64.getEncoder().encodeToString(url.getUserInfo().getBytes(UTF_8));
      request.header("Authorization", "Basic " + login);
    }
    return request.build();
  }
}
