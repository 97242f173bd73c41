package throng.client.ids;

import org.jspecify.annotations.Nullable;
import throng.model.IdKind;

/**
 * Reads the ids of one kind. Each method takes a {@linkplain IdText#clean clean} text, and throws
 * an {@link InvalidIdException} if that is anything but one whole id.
 */
interface IdParser {
  /** The id as it is usually written. */
  String plain(String text);

  /** The text that is hashed. */
  default String name(String text) {
    return plain(text);
  }

  /**
   * Where the {@link #name} begins in a text that need not be clean, if it is all the rest;
   * negative if that can't be told at a glance.
   */
  default int startOfName(String text) {
    return -1;
  }

  /** The plain spelling of another id that has the same digits, but for a plus; mostly null. */
  default @Nullable String otherReading(String text) {
    return null;
  }

  static IdParser of(IdKind kind) {
    return switch (kind.type()) {
      case UNSTATED -> text -> text;
      case NUMBER -> new NumberParser(kind.country());
      case IMSI -> FixedIds::imsi;
      case IMEI -> FixedIds::imei;
      case UUID -> FixedIds::uuid;
      case TEXT -> new TextParser(kind.detail());
    };
  }
}
