package throng.client;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import throng.client.VerdictTracker.Account;
import throng.client.wire.FeedProtocol;
import throng.client.wire.FeedProtocol.Ask;
import throng.client.wire.FeedProtocol.Ruling;
import throng.client.wire.Shards;
import throng.model.Node;
import throng.net.loop.Loop;

/** Asks for the verdicts of each published epoch, until it has them all or nobody can tell. */
final class VerdictFetcher {
  /** How long a closed epoch may wait while none is published. Proxies give up on one sooner. */
  private static final long PUBLISHING_TIMEOUT_MILLIS = 90_000;

  /** How long to wait for a proxy that can prove what became of a published epoch's parcels. */
  private static final long PROOF_TIMEOUT_MILLIS = 20_000;

  /** What comes just as either time is up is still asked for. */
  private static final long LAST_CALL_MILLIS = 2000;

  /** A request whose proxy has reached no other for so long is cut off with it. */
  private static final long ALONE_MILLIS = 3000;

  private static final List<Verdict> VERDICTS = List.of(Verdict.values());

  private final long feed;
  private final boolean request;
  private final Loop loop;
  private final ProxyMetadata proxies;
  private final VerdictTracker tracker;
  private final Runnable onVerdicts;
  private final List<Question> questions = new ArrayList<>();
  private long reachedTwoAt;

  private record Question(Node proxy, Account account, List<Integer> shards) {}

  VerdictFetcher(
      FeedSession.Run run,
      Loop loop,
      ProxyMetadata proxies,
      VerdictTracker tracker,
      Runnable onVerdicts) {
    feed = run.id();
    request = run.origin().request();
    reachedTwoAt = loop.runningMillis();
    this.loop = loop;
    this.proxies = proxies;
    this.tracker = tracker;
    this.onVerdicts = onVerdicts;
  }

  void collect(long closedThrough) {
    for (Question question : List.copyOf(questions)) {
      if (!proxies.answers(question.proxy)) {
        withdraw(question);
      }
    }
    long now = loop.runningMillis();
    if (proxies.all().stream().filter(proxies::answers).count() > 1) {
      reachedTwoAt = now;
    }
    // Its client may reach another proxy, so it must not be kept waiting until the cut is mended.
    boolean cutOff = request && now - reachedTwoAt > ALONE_MILLIS;
    for (Account account : tracker.all()) {
      if (account.epoch > closedThrough) {
        account.dueSince = Math.max(account.dueSince, now - proxies.silentMillis());
      }
      if (account.epoch >= proxies.published()) {
        account.dueSince = Math.max(account.dueSince, proxies.publishedAt());
      }
      if (account.epoch > proxies.published()) {
        account.publishedSince = now;
      } else if (account.unanswered > 0) {
        ask(account);
      }
      if ((cutOff && account.epoch <= closedThrough)
          || now - account.dueSince > PUBLISHING_TIMEOUT_MILLIS + LAST_CALL_MILLIS
          || now - account.publishedSince > PROOF_TIMEOUT_MILLIS + LAST_CALL_MILLIS) {
        account.waiting().forEach(tracker::giveUp);
      }
    }
    tracker.forgetThrough(closedThrough);
  }

  private void ask(Account account) {
    if (proxies.all().stream().filter(proxies::answers).allMatch(account.stumped::contains)) {
      account.stumped.clear();
    }
    Map<Node, List<Integer>> byProxy = new LinkedHashMap<>();
    for (int shard = 0; shard < Shards.COUNT; shard++) {
      Integer wanted = shard;
      if (!account.asking.contains(wanted)
          && account.shards.get(shard).stream().anyMatch(parcel -> !parcel.answered)) {
        proxies
            .pick(shard, account.stumped)
            .ifPresent(to -> byProxy.computeIfAbsent(to, unused -> new ArrayList<>()).add(wanted));
      }
    }
    byProxy.forEach((proxy, shards) -> ask(new Question(proxy, account, shards)));
  }

  private void ask(Question question) {
    Account account = question.account;
    questions.add(question);
    account.asking.addAll(question.shards);
    loop.when(
        proxies.call(
            question.proxy, FeedProtocol.ASK, new Ask(feed, account.epoch, question.shards, true)),
        answer -> {
          answer.rulings().forEach(ruling -> apply(account.shards.get(ruling.shard()), ruling));
          if (!answer.rulings().isEmpty()) {
            // Many verdicts come in pages, and each page is progress.
            account.publishedSince = loop.runningMillis();
            account.dueSince = account.publishedSince;
          }
          if (answer.rulings().size() < question.shards.size()) {
            // It may be behind the ledger for long, as on a full disk, so another is asked next.
            account.stumped.add(question.proxy);
          }
          withdraw(question);
          onVerdicts.run();
        },
        failure -> withdraw(question));
  }

  private void withdraw(Question question) {
    if (questions.remove(question)) {
      question.shards.forEach(question.account.asking::remove);
    }
  }

  private void apply(List<PendingParcel> parcels, Ruling ruling) {
    int[] exceptions = ruling.exceptions();
    int next = 0;
    for (int place = 0; place < ruling.included().length; place++) {
      int sequence = ruling.included()[place];
      PendingParcel parcel = parcels.get(sequence);
      if (ruling.overloaded().isEmpty()
          && (next == exceptions.length || exceptions[next] != sequence)) {
        tracker.answer(parcel, row -> Verdict.COUNTED);
        continue;
      }
      Verdict[] verdicts = new Verdict[parcel.size()];
      Arrays.fill(verdicts, Verdict.COUNTED);
      for (; next < exceptions.length && exceptions[next] == sequence; next += 3) {
        verdicts[exceptions[next + 1]] = VERDICTS.get(exceptions[next + 2]);
      }
      ruling
          .overloadedRows(place)
          .forEach(row -> verdicts[row] = tracker.ownReason(parcel, row, Verdict.OVERLOADED));
      tracker.answer(parcel, each -> verdicts[each]);
    }
    parcels.forEach(tracker::refuse);
  }
}
