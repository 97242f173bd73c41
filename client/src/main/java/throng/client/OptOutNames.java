package throng.client;

import java.util.stream.IntStream;

/** The phones that have opted out, as one reading of a list gave them. Any thread may use it. */
public final class OptOutNames {
  /** Why a report is invalid whose name is of a kind that no list has. */
  public static final String UNCHECKABLE =
      "can't be checked against the opt-out list, which has no name of this kind; list phones as reports name them";

  final PhoneSet phones;

  /** The {@link NameKinds} of all its names. */
  final long kinds;

  /** By its place in the set, whether a phone has reported. A late write only delays a note. */
  private final boolean[] matched;

  OptOutNames(PhoneSet phones, long kinds) {
    this.phones = phones;
    this.kinds = kinds;
    matched = new boolean[phones.places()];
  }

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

  void keepMatchesOf(OptOutNames earlier) {
    earlier.matchedPlaces().mapToLong(earlier.phones::at).forEach(this::excludes);
  }

  private IntStream matchedPlaces() {
    return IntStream.range(0, matched.length).filter(place -> matched[place]);
  }
}
