/**
 * Questions that are answered in each epoch, as server-sent events. An event is a function of the
 * question and the stored epochs, so any gateway can go on from any other's.
 */
@NullMarked
package throng.gateway.watch;

import org.jspecify.annotations.NullMarked;
