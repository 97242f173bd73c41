package throng.proxy;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import throng.ledger.Ledger;
import throng.model.Epochs;
import throng.model.Node;
import throng.model.SourceRule;
import throng.proxy.decisions.LedgerEntry;
import throng.proxy.decisions.LedgerEntry.Release;
import throng.proxy.sources.SourceMemory;
import throng.proxy.sources.SourceState;
import throng.testkit.SimMachine;
import throng.testkit.World;

/**
 * A ledger with no more than Raft's promises: one log, but elections take time, a deposed leader
 * believes for a while that it leads, and an append may fail yet commit, late or twice.
 */
public final class ModelLedger {
  private static final long TICK_MILLIS = 20;
  private static final long TIMEOUT_MILLIS = 2000;

  private final World world;
  private final Map<String, Member> members = new LinkedHashMap<>();
  private final List<byte[]> appended = new ArrayList<>();
  private final List<byte[]> log = new ArrayList<>();
  private final Map<String, Snapshot> snapshots = new LinkedHashMap<>();
  private final Set<String> cutOff = new HashSet<>();
  private final Set<String> voters = new HashSet<>();
  private final Set<String> outlastingPauses = new HashSet<>();
  private Member leader;
  private Member candidate;
  private boolean timesOut = true;
  private long electAt;
  private long noElectionUntil;
  private long commitGapMillis;
  private long nextCommitAt;
  private int syncMillis;
  private Consumer<byte[]> beforeCommit = entry -> {};

  private record Snapshot(int applied, byte[] bytes) {}

  ModelLedger(World world) {
    this.world = world;
    world.schedule(TICK_MILLIS, this::tick);
  }

  Ledger join(String name, Ledger.Replica replica) {
    Member member = new Member(name, replica);
    Snapshot snapshot = snapshots.get(name);
    if (snapshot != null) {
      replica.restore(snapshot.bytes);
      member.applied = snapshot.applied;
    }
    members.put(name, member);
    return member;
  }

  public String leader() {
    return leader == null ? members.keySet().iterator().next() : leader.name;
  }

  /** The proxies that can't reach the other members. */
  public Set<String> cutOff() {
    return cutOff;
  }

  /** Those whose votes it says that it needs. It has no changes of members, so a test sets them. */
  public Set<String> voters() {
    return voters;
  }

  public boolean isEmpty() {
    return log.isEmpty();
  }

  /** Every rule that some source has failed in a decided epoch before this one. */
  public Set<SourceRule> failedRules(long before) {
    Set<SourceRule> rules = EnumSet.noneOf(SourceRule.class);
    long decided = Epochs.NONE;
    for (byte[] entry : log) {
      if (LedgerEntry.decode(entry) instanceof Release release
          && release.decision().manifest().previous() == decided
          && release.decision().epoch() < before) {
        decided = release.decision().epoch();
        for (SourceState source : release.decision().memory().states()) {
          source.failures().forEach(failure -> rules.add(failure.rule()));
        }
      }
    }
    return rules;
  }

  /** Loses the whole log. Every proxy must be down. */
  public void wipe() {
    log.clear();
    snapshots.clear();
  }

  /** Makes the newest decision as one of release 0.4.0 is read. Every proxy must be down. */
  public void dropNewestMemory() {
    replaceNewestMemory(null);
  }

  /** Every proxy must be down. */
  public void replaceNewestMemory(@Nullable SourceMemory memory) {
    snapshots.clear();
    long newest = Epochs.NONE;
    for (int i = log.size() - 1; i >= 0; i--) {
      if (LedgerEntry.decode(log.get(i)) instanceof Release release
          && release.decision().epoch() >= newest) {
        newest = release.decision().epoch();
        log.set(i, new Release(release.decision().withMemory(memory), release.blocks()).encode());
      }
    }
  }

  /** Loses what the members that are cut off lack, as when the others come back with old disks. */
  public void forgetAllThatTheCutOffLack() {
    keepFirst(cutOff.stream().mapToInt(name -> members.get(name).applied).max().orElseThrow());
  }

  /** Goes back to when it had so many entries. */
  public void keepFirst(int kept) {
    log.subList(kept, log.size()).clear();
    snapshots.values().removeIf(snapshot -> snapshot.applied > kept);
  }

  /** After each commit, every append fails for this long. */
  public void throttle(long gapMillis) {
    commitGapMillis = gapMillis;
  }

  /** Every commit takes so much longer. */
  public void slowDisks(int millis) {
    syncMillis = millis;
  }

  /** Keeps a proxy's member going while its loop stands still. */
  public void outlastPausesOf(String proxy) {
    outlastingPauses.add(proxy);
  }

  /** Elects nobody for so long, as when every core is busy. */
  public void holdElections(long millis) {
    noElectionUntil = world.nowMillis() + millis;
  }

  /** Leaves a dead leader in place until a proxy stands against it. */
  public void neverTimeOut() {
    timesOut = false;
  }

  public int longestEntry() {
    return log.stream().mapToInt(entry -> entry.length).max().orElse(0);
  }

  public int size() {
    return log.size();
  }

  /** How often a release has been handed to the log, whatever became of it. */
  public long releasesAppended() {
    return appended.stream().filter(each -> LedgerEntry.decode(each) instanceof Release).count();
  }

  public void elect(String member) {
    leader = members.get(member);
  }

  public void forgetSnapshot(String member) {
    snapshots.remove(member);
  }

  /** Goes on as after the override for a lost majority, which an empty entry stands for. */
  public void recover() {
    log.add(new byte[0]);
    cutOff.clear();
  }

  /** Has an entry committed just ahead of each release of an epoch. */
  public void overtake(long epoch, LedgerEntry first) {
    beforeCommit =
        bytes -> {
          if (LedgerEntry.decode(bytes) instanceof LedgerEntry.Release release
              && release.decision().epoch() == epoch) {
            log.add(first.encode());
          }
        };
  }

  private void depose(int leastMillis, int mostMillis) {
    leader.believesFor = world.random().nextInt(50);
    leader = null;
    electAt = world.nowMillis() + world.random().nextInt(leastMillis, mostMillis);
  }

  private void tick() {
    List<Member> healthy = members.values().stream().filter(Member::healthy).toList();
    if (timesOut && leader != null && (!leader.healthy() || 2 * healthy.size() <= members.size())) {
      depose(500, 1400);
    }
    if (leader == null
        && world.nowMillis() >= Math.max(electAt, noElectionUntil)
        && 2 * healthy.size() > members.size()) {
      leader =
          candidate != null && candidate.healthy()
              ? candidate
              : healthy.get(world.random().nextInt(healthy.size()));
      candidate = null;
    }
    for (Member member : members.values()) {
      if (!world.machine(member.name).isPaused()) {
        member.believesFor--;
      }
      if (leader != null && member.healthy()) {
        member.catchUp();
      }
    }
    world.schedule(TICK_MILLIS, this::tick);
  }

  private final class Member implements Ledger {
    private final String name;
    private final Replica replica;
    private int applied;
    private int believesFor;

    Member(String name, Replica replica) {
      this.name = name;
      this.replica = replica;
    }

    boolean healthy() {
      SimMachine<?> machine = world.machine(name);
      return equals(members.get(name))
          && machine.isUp()
          && (!machine.isPaused() || outlastingPauses.contains(name))
          && !cutOff.contains(name);
    }

    void catchUp() {
      while (applied < log.size()) {
        byte[] entry = log.get(applied++);
        if (entry.length == 0) {
          replica.recovered();
        } else {
          replica.apply(entry);
        }
        if (world.random().nextInt(8) == 0) {
          snapshots.put(name, new Snapshot(applied, replica.snapshot()));
        }
      }
    }

    @Override
    public CompletableFuture<Void> append(byte[] entry) {
      appended.add(entry);
      CompletableFuture<Void> committed = new CompletableFuture<>();
      if (healthy() && leader != null) {
        world.schedule(syncMillis + world.random().nextInt(5, 30), () -> commit(entry, committed));
      }
      if (world.random().nextInt(4) == 0) {
        world.schedule(syncMillis + world.random().nextInt(3000), () -> commit(entry, committed));
      }
      world.schedule(TIMEOUT_MILLIS, () -> committed.completeExceptionally(new TimeoutException()));
      return committed;
    }

    private void commit(byte[] entry, CompletableFuture<Void> committed) {
      if (leader != null && equals(members.get(name)) && world.nowMillis() >= nextCommitAt) {
        nextCommitAt = world.nowMillis() + commitGapMillis;
        beforeCommit.accept(entry);
        log.add(entry);
        if (healthy()) {
          committed.complete(null);
        }
      }
    }

    @Override
    public CompletableFuture<Void> confirm() {
      CompletableFuture<Void> confirmed = new CompletableFuture<>();
      if (healthy() && leader != null) {
        world.schedule(5, () -> confirmed.complete(null));
      }
      world.schedule(TIMEOUT_MILLIS, () -> confirmed.completeExceptionally(new TimeoutException()));
      return confirmed;
    }

    @Override
    public boolean leading() {
      return equals(leader) || believesFor > 0;
    }

    @Override
    public Optional<String> leader() {
      return leading()
          ? Optional.of(name)
          : Optional.ofNullable(healthy() ? leader : null).map(known -> known.name);
    }

    @Override
    public List<String> problems() {
      return leader != null && healthy() ? List.of() : List.of("no leader");
    }

    @Override
    public void members(List<Node> proxies) {}

    @Override
    public Set<String> voters() {
      return voters;
    }

    @Override
    public Set<String> unreachableVoters() {
      return Set.of();
    }

    @Override
    public CompletableFuture<Optional<String>> scrub() {
      return CompletableFuture.completedFuture(Optional.empty());
    }

    @Override
    public void standAside() {
      if (equals(leader)) {
        leader =
            members.values().stream()
                .filter(other -> other.healthy() && !equals(other))
                .findFirst()
                .orElse(this);
      }
    }

    @Override
    public void takeOverFrom(String slow) {
      if (healthy() && leader != null && leader.name.equals(slow)) {
        depose(100, 400);
        candidate = this;
      }
    }

    @Override
    public void close() {}
  }
}
