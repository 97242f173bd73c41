/** Starts a gateway: joins its routes to their readers, and reports its state. */
@NullMarked
package throng.gateway.service;

import org.jspecify.annotations.NullMarked;
