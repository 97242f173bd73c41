package throng.client;

import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongPredicate;
import java.util.function.Supplier;

/** Hashes a feed's names, in such a way that each hash can be checked against its opt-outs. */
final class OptOutCheck {
  final PhoneHash hash;
  private final PhoneAliases aliases = new PhoneAliases();
  private final List<Supplier<OptOutNames>> lists = new CopyOnWriteArrayList<>();

  OptOutCheck(PhoneHash hash) {
    this.hash = hash;
  }

  /**
   * Adds a list, and gives the test of whether a {@link #phone} is on it.
   *
   * @param latest the last reading, at once
   * @param current a reading that is known to be the file's, which may take a wait
   */
  LongPredicate add(Supplier<OptOutNames> latest, Supplier<OptOutNames> current) {
    lists.add(latest);
    return phone -> {
      OptOutNames names = current.get();
      long alias = aliases.of(phone);
      return names.excludes(alias) || (alias != phone && names.excludes(phone));
    };
  }

  /** See {@link Feed#phone}. */
  long phone(String name) {
    if (PhoneNames.problem(name).isPresent()) {
      return Feed.NO_PHONE;
    }
    long phone = hash.of(name);
    if (lists.isEmpty()) {
      return phone;
    }
    long alias = alias(name, phone);
    if (alias != phone) {
      aliases.put(phone, alias);
    }
    return canCheck(name) || isListed(phone) || isListed(alias) ? phone : Feed.NO_PHONE;
  }

  private long alias(String name, long phone) {
    OptionalLong national = hash.national(name);
    // Two numbers that differ only in their countries' codes are two phones, so aliases don't
    // count.
    return national.isPresent()
            && lists.stream().anyMatch(list -> list.get().phones.placeOf(national.getAsLong()) >= 0)
        ? national.getAsLong()
        : hash.alias(name, phone);
  }

  /** Whether a phone that has opted out would be listed under this very name. */
  private boolean canCheck(String name) {
    long listed = 0;
    for (Supplier<OptOutNames> list : lists) {
      listed |= list.get().kinds;
    }
    if (listed == 0) {
      return true;
    }
    long kinds = NameKinds.of(name, hash.country);
    if ((kinds & listed) == 0) {
      return false;
    }
    // A text around a listed number may be a spelling that the rules don't know.
    return (kinds & NameKinds.TEXT) == 0
        || (listed & NameKinds.ANY_NUMBER) == 0
        || OptOutLine.numbersIn(Spellings.bare(name)).stream()
            .noneMatch(number -> isListed(hash.listed(number)));
  }

  private boolean isListed(long phone) {
    return lists.stream().anyMatch(list -> list.get().contains(phone));
  }
}
