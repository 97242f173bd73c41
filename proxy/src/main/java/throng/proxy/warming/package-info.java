/**
 * Readies a new process for a large load. {@code WarmUp} says when, and a {@code Drill} takes
 * {@code MadeUpPhones} through {@code phones} and the cloak. A {@code JudgeDrill} judges a {@code
 * MadeUpSource}. Nothing that they make is kept or sent.
 */
@NullMarked
package throng.proxy.warming;

import org.jspecify.annotations.NullMarked;
