/**
 * Keeps and moves the {@linkplain throng.model.PlaceSheet sheets of places} that a catalog names.
 * An operator gives them to the proxies before proposing it, and every proxy gives them to storage
 * once it is decided. Whoever lacks one asks the others. Start with {@link
 * throng.protocol.sheets.SheetLibrary}.
 */
@NullMarked
package throng.protocol.sheets;

import org.jspecify.annotations.NullMarked;
