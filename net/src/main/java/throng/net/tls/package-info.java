/**
 * Who is who: certificates go from the {@link CertificateAuthority} into each folder, and from
 * there into every link. Start at {@link Credentials}.
 */
@NullMarked
package throng.net.tls;

import org.jspecify.annotations.NullMarked;
