/**
 * Frozen readers of what releases up to 0.4.0 stored. Nothing writes these layouts, and what they
 * mean never changes.
 */
@NullMarked
package throng.model.legacy;

import org.jspecify.annotations.NullMarked;
