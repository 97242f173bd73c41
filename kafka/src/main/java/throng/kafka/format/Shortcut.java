package throng.kafka.format;

import org.jspecify.annotations.Nullable;
import throng.client.input.FlatJson;
import throng.kafka.format.Values.Slot;

/**
 * What a {@link JsonDecoder} has made of a flat record's names. It does the same for the next that
 * has them, since no rule looks at the values of its other members.
 */
final class Shortcut {
  private final Mapping mapping;
  private final @Nullable Slot[] slots;

  /** Takes the slot of each member, or null for one that is passed over. */
  Shortcut(Mapping mapping, @Nullable Slot[] slots) {
    this.mapping = mapping;
    this.slots = slots;
  }

  /** Says whether it could take the values of the last object that was read. */
  boolean take(FlatJson json, Values values) {
    for (int member = 0; member < slots.length; member++) {
      Slot slot = slots[member];
      FlatJson.Kind kind = json.kind(member);
      if (slot == null || kind == FlatJson.Kind.NULL) {
        continue;
      }
      if (kind == FlatJson.Kind.BOOLEAN) {
        return false;
      }
      if (slot.textual || kind == FlatJson.Kind.TEXT) {
        slot.set(json.text(member));
      } else {
        slot.set(json.number(member));
      }
    }
    values.finish(mapping);
    return true;
  }
}
