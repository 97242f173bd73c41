/**
 * From phones to people. Start with {@link throng.gateway.scale.Scales}, the catalog's scales in
 * time. Next: {@code answer.ScaledAnswer}, which applies a question's factors.
 */
@NullMarked
package throng.gateway.scale;

import org.jspecify.annotations.NullMarked;
