package throng.client;

import com.google.common.base.Preconditions;
import com.google.common.collect.EvictingQueue;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import throng.client.wire.Account;
import throng.client.wire.AccountPage;
import throng.client.wire.FeedProtocol.Progress;
import throng.client.wire.Origin;
import throng.model.Epochs;
import throng.model.Source;

/** The accounts of the parts that a feed holds, or held lately. Its caller holds a lock. */
final class HeldParts {
  private final Epochs epochs;
  private final Map<Integer, PartAccounts> held = new TreeMap<>();

  /** They are declared until their epochs are published. */
  private final Map<Integer, PartAccounts> released = new TreeMap<>();

  /** By epoch, the accounts as they were last packed. */
  private final NavigableMap<Long, AccountPage> pages = new TreeMap<>();

  /** The epochs whose accounts are no longer as in their page. */
  private final NavigableSet<Long> changed = new TreeSet<>();

  /** The last epochs that every held part has an account of. The loop asks many times a second. */
  private final Queue<Long> opened = EvictingQueue.create(2);

  private long revision;
  private Origin origin;
  private @Nullable PartAccounts current;
  private long maxDelayMillis = Source.DEFAULT_MAX_DELAY_MILLIS;

  HeldParts(Origin origin, int part, Epochs epochs) {
    this.origin = origin;
    this.epochs = epochs;
    if (part != FeedSource.NO_PART) {
      current = new PartAccounts(part, epochs, changed::add);
      current.describe(origin.parts() > 0 && !origin.request(), false);
      held.put(part, current);
    }
  }

  /** Of all the source's parts. */
  double shareHeld() {
    return (double) held.size() / Math.max(1, origin.parts());
  }

  /** See {@link FeedParts#hold}. */
  void assign(Set<Integer> parts, int count) {
    Preconditions.checkArgument(
        parts.stream().allMatch(part -> part >= 0 && part < count), "the source has no such part");
    origin = origin.withParts(count);
    released.putAll(held);
    Set<Integer> before = Set.copyOf(held.keySet());
    held.clear();
    for (int part : parts) {
      PartAccounts accounts = released.remove(part);
      if (accounts == null) {
        accounts = new PartAccounts(part, epochs, changed::add);
      }
      if (!before.contains(part)) {
        accounts.restart();
      }
      accounts.follow(maxDelayMillis);
      held.put(part, accounts);
    }
    released.keySet().removeIf(part -> part >= count);
    opened.clear();
    current = null;
  }

  void nameLog(int log) {
    origin = origin.withLog(log);
  }

  void turnTo(int part) {
    current = of(part);
  }

  /** The next rows go into accounts that are never declared. */
  void turnToPastOf(int part) {
    current = new PartAccounts(of(part).part, epochs, epoch -> {});
  }

  PartAccounts of(int part) {
    PartAccounts accounts = held.get(part);
    Preconditions.checkArgument(accounts != null, "the feed does not hold part %s", part);
    return accounts;
  }

  /** Those of the part that rows now belong to. */
  PartAccounts current() {
    if (current == null) {
      throw new IllegalStateException("the feed has turned to no part");
    }
    return current;
  }

  Origin origin() {
    return origin;
  }

  void follow(long maxDelay) {
    if (maxDelay != maxDelayMillis) {
      maxDelayMillis = maxDelay;
      held.values().forEach(accounts -> accounts.follow(maxDelay));
    }
  }

  void hold(long epoch) {
    if (!opened.contains(epoch)) {
      opened.add(epoch);
      held.values().forEach(accounts -> accounts.hold(epoch));
    }
  }

  /** Forgets the epochs before one, and the oldest of those that are too many. */
  void forgetBefore(long from) {
    NavigableSet<Long> all = new TreeSet<>(Sets.union(pages.keySet(), changed));
    long through = Epochs.NONE;
    while (!all.isEmpty() && (all.first() < from || all.size() > Progress.keptEpochs(epochs))) {
      through = all.first();
      all.remove(through);
    }
    if (through != Epochs.NONE) {
      long last = through;
      pages.headMap(last, true).clear();
      changed.headSet(last, true).clear();
      held.values().forEach(accounts -> accounts.forgetThrough(last));
      released.values().removeIf(accounts -> accounts.forgetThrough(last));
    }
  }

  /** Whether an account of an epoch before one has changed since the last {@link #pages}. */
  boolean changedBefore(long until) {
    return changed.lower(until) != null;
  }

  /** In order of their epochs. Only those that have changed are packed anew. */
  List<AccountPage> pages() {
    for (long epoch : changed) {
      pages.put(epoch, AccountPage.of(epoch, ++revision, accountsOf(epoch)));
    }
    changed.clear();
    return List.copyOf(pages.values());
  }

  /** For proxies that read no pages: those of the newest epochs, as many as one call can carry. */
  List<Account> unpacked() {
    List<Account> all = new ArrayList<>();
    pages().forEach(page -> all.addAll(accountsOf(page.epoch())));
    return all.subList(Math.max(0, all.size() - Progress.MAX_ACCOUNTS), all.size());
  }

  private List<Account> accountsOf(long epoch) {
    return Stream.concat(held.values().stream(), released.values().stream())
        .map(accounts -> accounts.take(epoch))
        .filter(Objects::nonNull)
        .sorted(Comparator.comparingInt(Account::part))
        .toList();
  }
}
