/**
 * Simulated cities and their phones. Start at {@link Simulation}.
 *
 * <p>Inside the package, positions are in <em>plan</em> coordinates, metres right of and above the
 * city's middle on a plan where streets are straight, and times are <em>story</em> seconds since
 * the midnight before the scenario opens.
 */
@NullMarked
package throng.city;

import org.jspecify.annotations.NullMarked;
