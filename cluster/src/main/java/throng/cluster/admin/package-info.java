/**
 * An operator's calls to a running cluster: status, and changes to the catalog, which go to the
 * proxies. Start at {@link AdminClient}.
 */
@NullMarked
package throng.cluster.admin;

import org.jspecify.annotations.NullMarked;
