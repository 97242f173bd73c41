package throng.client;

import java.util.stream.IntStream;
import throng.model.IdKind;

/** The phones that have opted out, as one reading of a list gave them. Any thread may use it. */
public final class ListedPhones {
  /** The kind of id that the list was read as. */
  final IdKind kind;

  private final PhoneSet phones;

  /** By its place in the set, whether a phone has reported. A late write only delays a note. */
  private final boolean[] matched;

  ListedPhones(PhoneSet phones, IdKind kind) {
    this.phones = phones;
    this.kind = kind;
    matched = new boolean[phones.places()];
  }

  public PhoneSet phones() {
    return phones;
  }

  /** Whether a phone is listed. It notes a match. */
  boolean excludes(long phone) {
    int place = phones.placeOf(phone);
    if (place >= 0) {
      matched[place] = true;
    }
    return place >= 0;
  }

  long matches() {
    return matchedPlaces().count();
  }

  void keepMatchesOf(ListedPhones earlier) {
    earlier.matchedPlaces().mapToLong(earlier.phones::at).forEach(this::excludes);
  }

  private IntStream matchedPlaces() {
    return IntStream.range(0, matched.length).filter(place -> matched[place]);
  }
}
