/**
 * Untrusted: keeps, repairs and sums blocks. Releases come in through {@code writes}, lie in {@code
 * store}, are kept whole by {@code repair}, and go to gateways through {@code reads}. Start at
 * {@link StorageService}, which wires them up.
 */
@NullMarked
package throng.storage;

import org.jspecify.annotations.NullMarked;
