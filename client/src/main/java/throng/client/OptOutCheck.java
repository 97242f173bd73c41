package throng.client;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongPredicate;
import java.util.function.Supplier;

/** Hashes a feed's names, in such a way that each hash can be checked against its opt-outs. */
final class OptOutCheck {
  private static final int HEAP_PARTS = 3;

  /** How far after a hash its other forms are kept. */
  private static final int NATIONAL = 1;

  private static final int SIGNALLED = NATIONAL + NationalForms.MOST;
  private static final int END = SIGNALLED + SignallingForms.MOST;

  /** A caller may keep hashes when it connects anew. They are keyed, so clusters can't clash. */
  private static final PhoneMap OF_PROCESS = new PhoneMap(HEAP_PARTS);

  final PhoneHash hash;
  private final List<Supplier<OptOutNames>> lists = new CopyOnWriteArrayList<>();

  /**
   * A caller may keep a hash, and the phone may opt out later. So this has the {@linkplain
   * PhoneHash#alias alias} of each hash that was handed out, and under the numbers after the hash,
   * its {@linkplain PhoneHash#national national} and {@linkplain PhoneHash#signalled signalled}
   * ones.
   */
  private final PhoneMap others;

  OptOutCheck(PhoneHash hash) {
    this(hash, new PhoneMap(HEAP_PARTS));
  }

  private OptOutCheck(PhoneHash hash, PhoneMap others) {
    this.hash = hash;
    this.others = others;
  }

  /** One that can also check the hashes that others of its kind have handed out. */
  static OptOutCheck shared(PhoneHash hash) {
    return new OptOutCheck(hash, OF_PROCESS);
  }

  /**
   * Adds a list, and gives the test of whether a {@link #phone} is on it.
   *
   * @param latest the last reading, at once
   * @param current a reading that is known to be the file's, which may take a wait
   */
  LongPredicate add(Supplier<OptOutNames> latest, Supplier<OptOutNames> current) {
    lists.add(latest);
    return phone -> excludes(current.get(), phone);
  }

  private boolean excludes(OptOutNames names, long phone) {
    long alias = others.getOrDefault(phone, phone);
    return names.excludes(alias)
        || (alias != phone && names.excludes(phone))
        // Two numbers that differ only in their codes are two phones, so aliases don't count.
        || anyKept(
            phone, NATIONAL, SIGNALLED, form -> names.phones.contains(form) && names.excludes(form))
        || anyKept(phone, SIGNALLED, END, names::excludes);
  }

  private boolean anyKept(long phone, int from, int until, LongPredicate test) {
    for (int i = from; i < until; i++) {
      long form = others.getOrDefault(phone + i, Feed.NO_PHONE);
      if (form == Feed.NO_PHONE) {
        return false;
      }
      if (test.test(form)) {
        return true;
      }
    }
    return false;
  }

  private void keep(long phone, int from, int until, long[] forms) {
    for (long form : forms) {
      // Another spelling with the same hash may have taken a place.
      int i = from;
      while (i < until && others.keepFirst(phone + i, form) != form) {
        i++;
      }
    }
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
    long alias = hash.alias(name, phone);
    if (alias != phone) {
      others.keepFirst(phone, alias);
    }
    keep(phone, NATIONAL, SIGNALLED, hash.national(name));
    keep(phone, SIGNALLED, END, hash.signalled(name));
    return canCheck(name) || lists.stream().anyMatch(list -> excludes(list.get(), phone))
        ? phone
        : Feed.NO_PHONE;
  }

  /** Whether a phone that has opted out would be listed under this very name. */
  private boolean canCheck(String name) {
    long kinds = NameKinds.of(name, hash.country);
    boolean hasNumber = false;
    boolean covered = false;
    boolean empty = true;
    for (Supplier<OptOutNames> list : lists) {
      ListedKinds its = list.get().kinds;
      hasNumber |= its.hasNumber();
      covered |= its.covers(name, kinds, hash.country);
      empty &= its.isEmpty();
    }
    if (!covered) {
      return empty;
    }
    // A text around a listed number may be a spelling that the rules don't know.
    return (kinds & NameKinds.TEXT) == 0
        || !hasNumber
        || OptOutLine.numbersIn(Spellings.bare(name)).stream()
            .noneMatch(number -> isListed(hash.listed(number)));
  }

  private boolean isListed(long phone) {
    return lists.stream().anyMatch(list -> list.get().contains(phone));
  }
}
