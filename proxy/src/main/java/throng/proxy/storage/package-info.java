/**
 * Calls to the storage servers: {@code publishing} sends through them, and {@code clock} learns
 * what they have. Start at {@link StorageClient}.
 */
@NullMarked
package throng.proxy.storage;

import org.jspecify.annotations.NullMarked;
