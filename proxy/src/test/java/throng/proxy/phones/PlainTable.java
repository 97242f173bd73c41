package throng.proxy.phones;

import static throng.proxy.phones.Halves.high;
import static throng.proxy.phones.PositionRule.EXCLUDED;
import static throng.proxy.phones.PositionRule.HIDDEN;
import static throng.proxy.phones.PositionRule.LEFT;
import static throng.proxy.phones.PositionRule.NOWHERE;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multiset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import throng.client.Verdict;
import throng.client.wire.Rows;
import throng.cloak.Doubt;
import throng.model.Epochs;
import throng.proxy.phones.PlainCounts.Count;
import throng.proxy.phones.PlainCounts.Ground;
import throng.proxy.phones.PlainPhone.State;
import throng.proxy.phones.PlainRows.Row;
import throng.proxy.places.Visits;
import throng.proxy.places.WatchedPhone;
import throng.proxy.wire.PlotCounts;
import throng.proxy.wire.SenderCount;

/**
 * One shard's table as a map, in Unix time. Every epoch goes through all its phones and counts them
 * from nothing, so it has no alarm, short cut, undo log or running sum to get wrong.
 */
final class PlainTable {
  private static final long HOUR = 3_600_000;

  private final int shard;
  private final Map<Long, PlainPhone> phones = new HashMap<>();
  private final Map<Long, long[]> watched = new HashMap<>();
  private final Multiset<Sum> sums = HashMultiset.create();
  private final ListMultimap<Long, Long> namelessByEpoch = ArrayListMultimap.create();
  private Visits visits = Visits.NONE;
  private long lastEpoch = Epochs.NONE;

  // Of the epoch in hand.
  private ScanContext context;
  private ScanWindow window;
  private PositionRule positions;
  private Visits.Step step;
  private PlainCounts counts;
  private PlainRows taken;
  private long middle;
  private long oldest;

  private record Sum(int sender, long position) {}

  PlainTable(int shard) {
    this.shard = shard;
  }

  int size() {
    return phones.size();
  }

  Visits visits() {
    return visits;
  }

  /** Goes on to an epoch, and adds it to some counts. */
  RowOutcomes scan(ScanContext next, List<HeldParcel> unsorted, PlainCounts into) {
    context = next;
    counts = into;
    window = next.window();
    positions = next.positions();
    middle = next.epochs().referenceMillis(next.epoch());
    oldest = middle + window.oldest();
    step = next.stepFrom(visits);
    step.startCounting();
    List<HeldParcel> parcels = unsorted.stream().sorted(HeldParcel.ORDER).toList();
    taken = new PlainRows(shard, next, into);
    Map<Long, List<Row>> rows = taken.read(parcels);
    countNameless();
    chooseEvicted();
    if (lastEpoch != Epochs.NONE && next.epochs().referenceMillis(lastEpoch) < oldest - HOUR) {
      phones.entrySet().removeIf(each -> rows.containsKey(each.getKey()) || !each.getValue().seen);
      phones.values().forEach(phone -> phone.heardLongAgo(oldest - HOUR - 1));
    }
    sums.removeIf(sum -> through(sum.sender) > middle - HOUR);
    phones.keySet().forEach(rank -> rows.putIfAbsent(rank, List.of()));
    watched.keySet().forEach(rank -> rows.putIfAbsent(rank, List.of()));
    rows.forEach(this::settle);
    sums.forEach(sum -> counts.miss(sum.sender, positions.nearestTile(sum.position)));
    visits = next.terms().forgetsVisitors() ? step.finish().afresh() : step.finish();
    lastEpoch = next.epoch();
    return new RowOutcomes(shard, parcels, taken.outcomes());
  }

  private void countNameless() {
    long carry = (long) Math.ceil((double) (middle - oldest) / window.length());
    long bucket = Math.max(1, carry / 16);
    namelessByEpoch.keySet().removeIf(epoch -> epoch <= context.epoch() - carry);
    namelessByEpoch.putAll((context.epoch() + bucket - 1) / bucket * bucket, taken.nameless);
    namelessByEpoch.values().forEach(at -> counts.add(Ground.NAMELESS, positions.nearestTile(at)));
  }

  /** It goes by the last table alone, and takes all of a priority or none. */
  private void chooseEvicted() {
    long then = context.epochs().referenceMillis(lastEpoch == Epochs.NONE ? 0 : lastEpoch);
    TreeMap<Long, Integer> off = new TreeMap<>();
    phones.values().stream()
        .filter(PlainPhone::isOff)
        .forEach(phone -> off.merge(phone.priority(then), 1, Integer::sum));
    long room = 8 + phones.values().stream().filter(PlainPhone::stands).count() / 4;
    room = room * (4 - context.terms().crowding()) / 4;
    boolean all = room == 0;
    while (!off.isEmpty() && room >= off.firstEntry().getValue()) {
      room -= off.pollFirstEntry().getValue();
    }
    long cutoff = off.isEmpty() ? Long.MAX_VALUE : off.firstKey();
    phones.values().forEach(phone -> phone.evicted = all || phone.priority(then) >= cutoff);
  }

  private long through(int sender) {
    return context.terms().doubts().senders().stream()
        .filter(doubt -> doubt.sender() == sender)
        .mapToLong(doubt -> doubt.throughMillis())
        .findAny()
        .orElse(Long.MAX_VALUE);
  }

  private boolean isVouchedFor(PlainPhone phone) {
    return through(phone.sender) >= phone.heard + Math.max(middle - oldest, window.length());
  }

  private void settle(long rank, List<Row> rows) {
    PlainPhone phone = phones.computeIfAbsent(rank, unused -> new PlainPhone());
    phone.begin(taken.second());
    if (phone.state == State.MISSING && isVouchedFor(phone)) {
      phone.state = State.OFF;
    }
    PlainPhone before = phone.copy();
    taken.takeAll(phone, before, rows);
    boolean kept;
    if (window.sheds(rank)) {
      phone.seen =
          phone.state == State.MISSING
              && context.terms().crowding() == 0
              && phone.heard >= oldest - HOUR;
      kept =
          phone.seen || (context.terms().keepsShed() && before.stands() && phone.heard >= oldest);
      if (context.unwatchesShed() && watched.containsKey(rank)) {
        step.unwatch(watched.get(rank), 0);
        watch(rank, watched.get(rank));
      }
      missPlaces(rank, true, false);
    } else if (phone.standsFrom >= oldest) {
      kept = locate(rank, phone, before);
    } else if (phone.heard >= oldest && (before.stands() || phone.reported())) {
      kept = countRoughly(rank, phone, before);
    } else {
      kept = runOut(rank, phone);
      boolean awaited = kept && phone.state == State.MISSING;
      boolean behind = through(phone.sender) < middle - window.length() - Vouching.LAG_MILLIS;
      if (awaited && behind && !isVouchedFor(phone) && watched.containsKey(rank)) {
        step.lose(watched.get(rank), 0);
        watch(rank, watched.get(rank));
      } else {
        missPlaces(rank, false, awaited);
      }
    }
    if (!kept) {
      phones.remove(rank);
    }
  }

  private boolean locate(long rank, PlainPhone phone, PlainPhone before) {
    phone.state = State.STANDS;
    long cell = positions.cellOf(phone.position);
    if (cell < 0) {
      taken.rule(phone, RowOutcomes.of(cell == EXCLUDED ? Verdict.EXCLUDED : Verdict.OUTSIDE));
      if (cell == EXCLUDED) {
        return exclude(rank, phone);
      }
      phone.position = LEFT;
      missPlaces(rank, false, false);
      return true;
    }
    if ((char) phone.word == Rows.SHARED_POINT) {
      return atSharedPoint(rank, phone, before);
    }
    int age = phone.fixTime < middle + window.start() ? (int) (middle - phone.fixTime) : 0;
    long at = positions.at(rank, phone.position, phone.word, age);
    long seenIn = positions.cellOf(at);
    long key = positions.key(context.geography().motions(), rank, cell, seenIn, phone.word, age);
    int tile = positions.grid().tileOfCell(seenIn);
    taken.rule(phone, tile);
    counts.addCell(key);
    if (PositionRule.inDoubt(phone.word, age)
        || (phone.word & ~Renewal.EXTENDED) == Rows.NO_VELOCITY) {
      counts.add(Ground.WITHOUT_VELOCITY, tile);
    }
    boolean near = step.isNear((int) at, high(at));
    if (near || watched.containsKey(rank)) {
      long[] words = watched.getOrDefault(rank, new long[] {WatchedPhone.unwatched(rank), 0, 0, 0});
      step.see(words, 0, (int) at, high(at), Doubt.stillness(key) == 0, phone.winner >= 0, near);
      watch(rank, words);
    }
    return count(rank, phone, before, tile);
  }

  private boolean atSharedPoint(long rank, PlainPhone phone, PlainPhone before) {
    long at = phone.position;
    int tile = positions.nearestTile(at);
    taken.rule(phone, RowOutcomes.of(Verdict.INACCURATE));
    counts.add(phone.sender, Count.UNPLACED, 1);
    counts.add(Ground.UNPLACED, tile);
    boolean near = step.isNear((int) at, high(at));
    if (near || watched.containsKey(rank)) {
      long[] words = watched.getOrDefault(rank, new long[] {WatchedPhone.unwatched(rank), 0, 0, 0});
      step.seeWithheld(words, 0, (int) at, high(at), phone.winner >= 0, near);
      watch(rank, words);
    }
    return count(rank, phone, before, tile);
  }

  private boolean countRoughly(long rank, PlainPhone phone, PlainPhone before) {
    phone.state = State.STANDS;
    phone.fixTime = PlainPhone.NEVER;
    if (phone.rough != NOWHERE || phone.position == LEFT) {
      phone.position = phone.rough;
    }
    if (positions.cellOf(phone.position) == EXCLUDED) {
      return exclude(rank, phone);
    }
    int tile = positions.nearestTile(phone.position);
    counts.add(phone.sender, Count.UNPLACED, 1);
    counts.add(Ground.UNPLACED, tile);
    missPlaces(rank, false, false);
    return count(rank, phone, before, tile);
  }

  private boolean exclude(long rank, PlainPhone phone) {
    phone.position = HIDDEN;
    counts.addExcluded(phone.sender, window.neverShed(rank));
    if (watched.containsKey(rank)) {
      step.remove(watched.get(rank), 0);
      watch(rank, watched.get(rank));
    }
    return true;
  }

  private boolean count(long rank, PlainPhone phone, PlainPhone before, int tile) {
    int sender = phone.sender;
    phone.seen = true;
    counts.stand(sender, tile);
    if (window.neverShed(rank)) {
      counts.add(sender, Count.NEVER_SHED, 1);
      counts.add(sender, Count.LATELY, phone.heard >= middle - SenderCount.LATELY_MILLIS ? 1 : 0);
    }
    if (phone.reported()) {
      counts.add(sender, Count.REPORTING, 1);
      counts.add(sender, Count.NEWCOMERS, phone.newcomer ? 1 : 0);
      if ((before.stands() || before.state == State.MISSING) && before.sender != sender) {
        counts.add(sender, Count.GAINED, 1);
        counts.add(before.sender, Count.DEPARTED, 1);
      }
    }
    if (window.eases() && (!phone.reported() || phone.heard < middle + window.takenOfAllFrom())) {
      counts.add(window.neverShed(rank) ? Ground.CARRIED_UNSHED : Ground.CARRIED_BACK, tile);
    }
    return true;
  }

  private boolean runOut(long rank, PlainPhone phone) {
    if (phone.state == State.UNKNOWN || phone.position == LEFT) {
      return false;
    }
    boolean stood = phone.stands();
    phone.fixTime = PlainPhone.NEVER;
    if (positions.cellOf(phone.position) == EXCLUDED) {
      phone.state = State.OFF;
      phone.fix(PlainPhone.NEVER, HIDDEN, 0);
      counts.addHidden(phone.isMarked() ? 1 : 0);
      return phone.isMarked();
    }
    phone.state = stood ? State.MISSING : phone.state;
    int tile = tileOf(rank, phone);
    if (phone.isMarked()) {
      counts.mark(phone.sender, tile);
      countPlot(rank, phone);
      phone.seen = false;
      return true;
    }
    boolean tooOld = phone.heard < oldest - HOUR;
    boolean expected =
        phone.expectedSeconds > 0 && phone.heard + 1000L * phone.expectedSeconds > oldest;
    if (phone.state != State.MISSING) {
      return !tooOld && switchOff(rank, phone, expected, tile);
    }
    counts.add(phone.sender, Count.RAN_OUT, stood ? 1 : 0);
    if (tooOld) {
      sums.add(new Sum(phone.sender, positions.middleOfTile(lastSeenAt(rank, phone))));
      return false;
    }
    phone.seen = true;
    if (!window.neverShed(rank)) {
      return true;
    }
    counts.miss(phone.sender, tile);
    if (!isVouchedFor(phone)) {
      countPlot(rank, phone);
    }
    if (expected && isVouchedFor(phone)) {
      counts.lapse(phone.sender, tile);
    }
    return true;
  }

  private boolean switchOff(long rank, PlainPhone phone, boolean expected, int tile) {
    if (phone.evicted && phone.state == State.OFF) {
      phone.state = State.SAMPLED;
      counts.addForgotten(expected || phone.isYoung());
    }
    if (phone.state == State.SAMPLED && (context.terms().crowding() > 0 || rank % 16 != 0)) {
      return false;
    }
    if (expected) {
      counts.lapse(phone.sender, tile);
    } else {
      phone.expectedSeconds = 0;
      phone.fix(PlainPhone.NEVER, NOWHERE, 0);
    }
    return true;
  }

  private void countPlot(long rank, PlainPhone phone) {
    long cell = positions.cellOf(lastSeenAt(rank, phone));
    if (cell >= 0
        && Doubt.stillness(
                positions.key(context.geography().motions(), rank, cell, cell, phone.word, 0))
            == 1) {
      int spot = PlotCounts.spot(positions.grid(), cell);
      counts.add(Ground.OUT_BY_PLOT, PlotCounts.plotKey(tileOf(rank, phone), spot));
      counts.add(Ground.OUT_BY_PLOT, PlotCounts.cornerKey(tileOf(rank, phone), spot));
    }
  }

  private int tileOf(long rank, PlainPhone phone) {
    long at = lastSeenAt(rank, phone);
    long cell = positions.cellOf(at);
    return cell < 0 ? positions.nearestTile(at) : positions.grid().tileOfCell(cell);
  }

  private long lastSeenAt(long rank, PlainPhone phone) {
    boolean inCell = positions.cellOf(phone.position) >= 0;
    return inCell ? positions.at(rank, phone.position, phone.word, 0) : phone.position;
  }

  private void missPlaces(long rank, boolean shed, boolean awaited) {
    if (watched.containsKey(rank)) {
      step.miss(watched.get(rank), 0, shed, awaited);
      watch(rank, watched.get(rank));
    }
  }

  private void watch(long rank, long[] words) {
    watched.compute(rank, (key, old) -> WatchedPhone.watched(words[0]) == 0 ? null : words);
  }
}
