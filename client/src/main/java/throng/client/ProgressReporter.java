package throng.client;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import throng.client.wire.AccountPage;
import throng.client.wire.FeedProtocol;
import throng.client.wire.FeedProtocol.Due;
import throng.client.wire.FeedProtocol.Progress;
import throng.client.wire.Origin;
import throng.model.Node;
import throng.model.Quorum;
import throng.net.CallException;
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

  /** By proxy, the revision up to which it has the pages. */
  private final Map<String, Long> pagesThrough = new HashMap<>();

  /** The revision of the last change that could not wait. */
  private long changedIn;

  /** What the feed has to declare for the epochs before one. */
  interface Declarations {
    List<Due> due(long until);

    /** Whether an account is not as it was in the last {@link #next}. */
    boolean accountsChanged(long until);

    /** All that there is to declare now. */
    Progress next(Progress last, long epoch, boolean done);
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
        declarations.accountsChanged(passed)
            || epoch != progress.epoch()
            || done != progress.done()
            || !declarations
                .due(passed)
                .equals(progress.due().stream().filter(each -> each.epoch() < passed).toList());
    long renew = joined.isDone() ? RENEW_MILLIS : RENEW_MILLIS / 5;
    if (!changed && (request || loop.elapsedMillis() - toldAt < renew)) {
      return;
    }
    progress = declarations.next(progress, epoch, done);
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
    long had = pagesThrough.getOrDefault(proxy.name(), 0L);
    // A proxy forgets a run whose epochs are all decided, so the newest page always goes.
    List<AccountPage> lacking =
        told.pages().stream()
            .filter(page -> page.revision() > had || page.equals(Iterables.getLast(told.pages())))
            .toList();
    calls.add(proxy.name());
    owed.remove(proxy.name());
    loop.when(
        proxies.call(proxy, FeedProtocol.PROGRESS, told.with(told.accounts(), lacking)),
        empty -> {
          // If it has restarted meanwhile, it may lack the pages that this call left out.
          if (pagesThrough.getOrDefault(proxy.name(), 0L) >= had) {
            lacking.forEach(page -> pagesThrough.merge(proxy.name(), page.revision(), Math::max));
          }
          ended(proxy);
          heard(proxy, told);
        },
        failure -> {
          if (failure.code() == CallException.Code.UNREACHABLE) {
            restarted(proxy.name());
          }
          ended(proxy);
        });
  }

  void restarted(String proxy) {
    pagesThrough.remove(proxy);
  }

  private void ended(Node proxy) {
    calls.remove(proxy.name());
    if (owed.contains(proxy.name())) {
      call(proxy);
    }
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
