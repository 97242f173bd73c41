package throng.client;

import java.util.stream.IntStream;

/** The phones that have opted out, as one reading of a list gave them. Any thread may use it. */
public final class OptOutNames {
  /** Why a report is invalid whose name is of a kind that no list has. */
  public static final String UNCHECKABLE =
      "can't be checked against the opt-out list, which has no name of this kind; list phones as reports name them. Beside other kinds, list a made-up name like this one, or for text the line '# any text'";

  final PhoneSet phones;

  /** Other hashes of the same phones. */
  final PhoneSet aliases;

  final ListedKinds kinds;

  /** By its place in the sets, whether a phone has reported. A late write only delays a note. */
  private final boolean[] matched;

  OptOutNames(PhoneSet phones, PhoneSet aliases, ListedKinds kinds) {
    this.phones = phones;
    this.aliases = aliases;
    this.kinds = kinds;
    matched = new boolean[phones.places() + aliases.places()];
  }

  boolean contains(long phone) {
    return placeOf(phone) >= 0;
  }

  /** As {@link #contains}, and notes a match. */
  boolean excludes(long phone) {
    int place = placeOf(phone);
    if (place >= 0) {
      matched[place] = true;
    }
    return place >= 0;
  }

  long matches() {
    // One phone may have matched in several forms.
    return Math.min(matchedPlaces().count(), phones.size());
  }

  void keepMatchesOf(OptOutNames earlier) {
    earlier.matchedPlaces().mapToLong(earlier::at).forEach(this::excludes);
  }

  private int placeOf(long phone) {
    int place = phones.placeOf(phone);
    if (place >= 0) {
      return place;
    }
    int alias = aliases.placeOf(phone);
    return alias < 0 ? alias : phones.places() + alias;
  }

  private long at(int place) {
    return place < phones.places() ? phones.at(place) : aliases.at(place - phones.places());
  }

  private IntStream matchedPlaces() {
    return IntStream.range(0, matched.length).filter(place -> matched[place]);
  }
}
