package throng.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * A source of reports that the catalog knows, with the limits by which it is complete.
 *
 * @param certificate the one that it last used; revoking that ends it
 * @param maxDelayMillis how late its rows may arrive, and how long it may be silent
 * @param minPhones the fewest phones that it is complete with; 0 for any number
 * @param area where it serves, as well-known text like a place's shape; null to go by its phones
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Source(
    String name,
    @Nullable String certificate,
    long maxDelayMillis,
    long minPhones,
    @Nullable String area) {
  public static final int MAX_SOURCES = 256;
  public static final long DEFAULT_MAX_DELAY_MILLIS = 25_000;

  /** With the default limits. */
  public static Source named(String name, @Nullable String certificate) {
    return new Source(name, certificate, DEFAULT_MAX_DELAY_MILLIS, 0, null);
  }

  /** Whether its certificate is revoked. Its limits are kept for a successor of its name. */
  public boolean endedIn(Catalog catalog) {
    return certificate != null && catalog.revoked().contains(certificate);
  }

  public Source withoutCertificate() {
    return new Source(name, null, maxDelayMillis, minPhones, area);
  }

  public Source withMaxDelay(long millis) {
    return new Source(name, certificate, millis, minPhones, area);
  }

  public Source withMinPhones(long phones) {
    return new Source(name, certificate, maxDelayMillis, phones, area);
  }

  public Source withArea(@Nullable String other) {
    return new Source(name, certificate, maxDelayMillis, minPhones, other);
  }
}
