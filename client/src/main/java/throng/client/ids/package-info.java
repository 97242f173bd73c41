/**
 * Which texts are a phone's id, and which are the same phone's. Start at {@link PhoneHash}, which
 * gives reports and opt-out lists the same {@link IdParser}.
 */
@NullMarked
package throng.client.ids;

import org.jspecify.annotations.NullMarked;
