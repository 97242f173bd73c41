/**
 * All that a server keeps. It comes from {@code writes}, goes to files through {@code disk}, and is
 * read by {@code reads} and {@code repair}. Start at {@link LocalStore}.
 */
@NullMarked
package throng.storage.store;

import org.jspecify.annotations.NullMarked;
