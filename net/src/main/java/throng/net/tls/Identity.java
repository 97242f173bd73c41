package throng.net.tls;

import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import javax.security.auth.x500.X500Principal;
import throng.model.Role;

/**
 * Who holds a certificate. Its subject is {@code CN=name,OU=role}.
 *
 * @param expiry tells a name's certificates apart: each renewal has a later one
 */
public record Identity(String name, Role role, Instant expiry) {
  /** How long before its expiry a certificate is warned of. */
  public static final Duration EXPIRY_NOTICE = Duration.ofDays(30);

  private static final String NAME = "[A-Za-z0-9][A-Za-z0-9._-]{0,63}";
  private static final Pattern SUBJECT = Pattern.compile("CN=(" + NAME + "),OU=([a-z]+)");

  /** A holder, with whichever of its certificates is the newest. */
  public Identity(String name, Role role) {
    this(name, role, Instant.MAX);
  }

  public boolean hasExpiredAt(Instant time) {
    return time.isAfter(expiry);
  }

  /** Whether it is time to renew the certificate. */
  public boolean isDueAt(Instant time) {
    return hasExpiredAt(time.plus(EXPIRY_NOTICE));
  }

  public boolean isSameHolder(Identity other) {
    return name.equals(other.name) && role == other.role;
  }

  /** Who is at the other end of a session, if they showed a certificate. */
  public static Optional<Identity> ofPeer(SSLSession session) {
    try {
      return Optional.of(of((X509Certificate) session.getPeerCertificates()[0]));
    } catch (SSLPeerUnverifiedException | CertificateException anonymous) {
      return Optional.empty();
    }
  }

  static Identity of(X509Certificate certificate) throws CertificateException {
    Matcher subject = SUBJECT.matcher(certificate.getSubjectX500Principal().getName());
    if (subject.matches()) {
      for (Role role : Role.values()) {
        if (role.toString().equals(subject.group(2))) {
          return new Identity(subject.group(1), role, certificate.getNotAfter().toInstant());
        }
      }
    }
    throw new CertificateException("the certificate has no name and role");
  }

  X500Principal subject() {
    if (!name.matches(NAME)) {
      throw new IllegalArgumentException(
          "a name must be 1 to 64 letters, digits, '.', '_' or '-', and start with a letter or"
              + " digit, not \""
              + name
              + "\"");
    }
    return new X500Principal("CN=" + name + ",OU=" + role);
  }

  @Override
  public String toString() {
    return role + " " + name;
  }
}
