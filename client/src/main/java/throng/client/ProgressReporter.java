package throng.client;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import throng.client.wire.Account;
import throng.client.wire.FeedProtocol;
import throng.client.wire.FeedProtocol.Due;
import throng.client.wire.FeedProtocol.Progress;
import throng.client.wire.Origin;
import throng.model.Node;
import throng.model.Quorum;
import throng.net.loop.Loop;

/** Tells every proxy how far this feed has got, what it has received, and how much it has sent. */
final class ProgressReporter {
  private static final long RENEW_MILLIS = 1000;

  /** A proxy that has not answered so many calls hears of a change once it does. */
  private static final int MAX_CALLS = 3;

  private final Loop loop;
  private final ProxyMetadata proxies;
  private final Set<String> informed = new HashSet<>();
  private final CompletableFuture<Void> joined = new CompletableFuture<>();
  private final Declarations declarations;
  private Progress progress;
  private long toldAt = Long.MIN_VALUE / 2;

  /** By proxy, the calls that it has not answered. */
  private final Multiset<String> calls = HashMultiset.create();

  /** The proxies that were too busy for the last change. */
  private final Set<String> owed = new HashSet<>();

  /** The revision of the last change that could not wait. */
  private long changedIn;

  /** What the feed has to declare for the epochs before one. */
  interface Declarations {
    List<Due> due(long until);

    List<Account> accounts(long until);

    Origin origin();
  }

  ProgressReporter(
      long feed, Origin origin, Declarations declarations, Loop loop, ProxyMetadata proxies) {
    this.loop = loop;
    this.proxies = proxies;
    this.declarations = declarations;
    progress = Progress.start(feed, origin);
  }

  /** Completes once so many proxies wait for this feed that time can't pass it. */
  CompletableFuture<Void> joined() {
    return joined;
  }

  /** Whether the end has been told to every proxy that answers. */
  boolean finished() {
    return progress.done()
        && (calls.isEmpty() || proxies.all().stream().allMatch(this::informedOrSilent));
  }

  /**
   * Tells at once what is new of the epochs that the feed has passed. The open one changes with
   * every row, so it waits for the next renewal, which also informs a proxy that has restarted.
   */
  void tell(long epoch, boolean done) {
    // A request has all its rows at once, and its client resends them if its proxy dies.
    boolean request = progress.origin().request();
    long passed = done || request ? Long.MAX_VALUE : epoch;
    boolean changed =
        epoch != progress.epoch()
            || done != progress.done()
            || !declarations.due(passed).equals(before(passed, progress.due(), Due::epoch))
            || !declarations
                .accounts(passed)
                .equals(before(passed, progress.accounts(), Account::epoch));
    long renew = joined.isDone() ? RENEW_MILLIS : RENEW_MILLIS / 5;
    if (!changed && (request || loop.elapsedMillis() - toldAt < renew)) {
      return;
    }
    // The reading thread may change the number of parts between these two calls.
    Origin origin = declarations.origin();
    List<Account> accounts =
        declarations.accounts(Long.MAX_VALUE).stream()
            .filter(each -> each.part() < Math.max(1, origin.parts()))
            .toList();
    progress =
        new Progress(
            progress.feed(),
            progress.revision() + 1,
            epoch,
            done,
            origin,
            declarations.due(Long.MAX_VALUE),
            accounts);
    if (changed) {
      informed.clear();
      changedIn = progress.revision();
    }
    toldAt = loop.elapsedMillis();
    for (Node proxy : proxies.all()) {
      if (calls.count(proxy.name()) < (changed ? MAX_CALLS : 1)) {
        call(proxy);
      } else if (changed) {
        owed.add(proxy.name());
      }
    }
  }

  private void call(Node proxy) {
    Progress told = progress;
    calls.add(proxy.name());
    owed.remove(proxy.name());
    loop.when(
        proxies.call(proxy, FeedProtocol.PROGRESS, told),
        empty -> {
          ended(proxy);
          heard(proxy, told);
        },
        failure -> ended(proxy));
  }

  private void ended(Node proxy) {
    calls.remove(proxy.name());
    if (owed.contains(proxy.name())) {
      call(proxy);
    }
  }

  private static <T> List<T> before(long epoch, List<T> told, ToLongFunction<T> epochOf) {
    return told.stream().filter(each -> epochOf.applyAsLong(each) < epoch).toList();
  }

  private boolean informedOrSilent(Node proxy) {
    return informed.contains(proxy.name()) || !proxies.answers(proxy);
  }

  private void heard(Node proxy, Progress told) {
    if (told.revision() >= changedIn) {
      informed.add(proxy.name());
    }
    List<Node> voters = proxies.all().stream().filter(Node::voter).toList();
    if (Quorum.reached(
        voters.stream().filter(each -> informed.contains(each.name())).count(), voters.size())) {
      joined.complete(null);
    }
  }
}
