package throng.client;

import com.google.common.base.Preconditions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import throng.client.wire.Account;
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

  private Origin origin;
  private @Nullable PartAccounts current;
  private long maxDelayMillis = Source.DEFAULT_MAX_DELAY_MILLIS;

  HeldParts(Origin origin, int part, Epochs epochs) {
    this.origin = origin;
    this.epochs = epochs;
    if (part != FeedSource.NO_PART) {
      current = new PartAccounts(part, epochs);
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
        accounts = new PartAccounts(part, epochs);
      }
      if (!before.contains(part)) {
        accounts.restart();
      }
      accounts.follow(maxDelayMillis);
      held.put(part, accounts);
    }
    released.keySet().removeIf(part -> part >= count);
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
    current = new PartAccounts(of(part).part, epochs);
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
    maxDelayMillis = maxDelay;
    held.values().forEach(accounts -> accounts.follow(maxDelay));
  }

  void hold(long epoch) {
    held.values().forEach(accounts -> accounts.hold(epoch));
  }

  /** As {@link PartAccounts#between}. Each part keeps as many epochs as one call can carry. */
  List<Account> between(long from, long until) {
    int most =
        Math.min(
            Progress.keptEpochs(epochs),
            Progress.MAX_ACCOUNTS / Math.max(1, held.size() + released.size()));
    released.values().removeIf(accounts -> accounts.between(from, Long.MAX_VALUE, most).isEmpty());
    List<Account> all = new ArrayList<>();
    held.values().forEach(accounts -> all.addAll(accounts.between(from, until, most)));
    released.values().forEach(accounts -> all.addAll(accounts.between(from, until, most)));
    return all;
  }
}
