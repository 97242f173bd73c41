package throng.client;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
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

  private final Loop loop;
  private final ProxyMetadata proxies;
  private final Set<String> informed = new HashSet<>();
  private final CompletableFuture<Void> joined = new CompletableFuture<>();
  private final boolean renews;
  private Progress progress;
  private long toldAt = Long.MIN_VALUE / 2;
  private int calls;

  /** One that {@code renews} also tells what has not changed, which a restarted proxy lacks. */
  ProgressReporter(long feed, Origin origin, boolean renews, Loop loop, ProxyMetadata proxies) {
    this.loop = loop;
    this.proxies = proxies;
    this.renews = renews;
    progress = Progress.start(feed, origin);
  }

  /** Completes once so many proxies wait for this feed that time can't pass it. */
  CompletableFuture<Void> joined() {
    return joined;
  }

  /** Whether the end has been told to every proxy that answers. */
  boolean finished() {
    return progress.done()
        && (calls == 0 || proxies.all().stream().allMatch(this::informedOrSilent));
  }

  void tell(long epoch, boolean done, List<Due> due, List<Account> accounts) {
    boolean changed =
        epoch != progress.epoch()
            || done != progress.done()
            || !due.equals(progress.due())
            || !accounts.equals(progress.accounts());
    long renew = joined.isDone() ? RENEW_MILLIS : RENEW_MILLIS / 5;
    if (changed) {
      informed.clear();
      progress =
          new Progress(
              progress.feed(),
              progress.revision() + 1,
              epoch,
              done,
              progress.origin(),
              due,
              accounts);
    } else if (!renews || loop.elapsedMillis() - toldAt < renew) {
      return;
    }
    Progress next = progress;
    toldAt = loop.elapsedMillis();
    for (Node proxy : proxies.all()) {
      calls++;
      loop.when(
          proxies.call(proxy, FeedProtocol.PROGRESS, next),
          empty -> heard(proxy, next),
          failure -> calls--);
    }
  }

  private boolean informedOrSilent(Node proxy) {
    return informed.contains(proxy.name()) || !proxies.answers(proxy);
  }

  private void heard(Node proxy, Progress told) {
    calls--;
    if (told.revision() == progress.revision()) {
      informed.add(proxy.name());
    }
    List<Node> voters = proxies.all().stream().filter(Node::voter).toList();
    if (Quorum.reached(
        voters.stream().filter(each -> informed.contains(each.name())).count(), voters.size())) {
      joined.complete(null);
    }
  }
}
