/**
 * Observers who see all that storage sees, and know the algorithm and every report but one phone's.
 * Start at {@link throng.rivals.privacy.PrivacyStudy}.
 *
 * <p>Only {@link throng.rivals.privacy.Proxies} has the secret. The observers' model of the cloak
 * is written from the manual, and shares only constants with the code that it is tried against.
 */
@NullMarked
package throng.rivals.privacy;

import org.jspecify.annotations.NullMarked;
