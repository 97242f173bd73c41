/** Version 1's count of a named place's visitors, by 5-minute slots and with no holdback. */
@NullMarked
package throng.rivals.slots;

import org.jspecify.annotations.NullMarked;
