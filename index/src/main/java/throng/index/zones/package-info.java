/**
 * The rules of time zones that answers go by, which are the cluster's and never those of the Java
 * runtime. Start with {@link throng.index.zones.TimeZones}.
 */
@NullMarked
package throng.index.zones;

import org.jspecify.annotations.NullMarked;
