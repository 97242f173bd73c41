/**
 * Readies a new process for a large load. {@code WarmUp} says when, and a {@code Drill} takes
 * {@code MadeUpPhones} through {@code phones} and the cloak. Nothing that it makes is kept or sent.
 */
@NullMarked
package throng.proxy.warming;

import org.jspecify.annotations.NullMarked;
