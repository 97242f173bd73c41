package throng.rivals.privacy;

import it.unimi.dsi.fastutil.longs.Long2DoubleMap;
import it.unimi.dsi.fastutil.longs.Long2DoubleMaps;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntMaps;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Watches addresses on a cell's edge, one to a tile, where GPS error keeps moving a phone across. A
 * guest is there or not in each 5-minute spell, by the toss of a coin. The observer knows every
 * other report, and tests each spell knowing the others. It also looks for single crossings.
 */
final class EdgeObserver {
  private static final int SPELL = 30;
  private static final int SPELLS = Night.STEPS / SPELL;

  /** On an edge, no cell has a larger share of a phone's reports. */
  private static final double MAX_SHARE = 0.75;

  private static final int TRIES = 20_000;

  @SuppressWarnings("ArrayRecordComponent") // Nobody compares these.
  private record Guest(long[] trail, Long2DoubleMap address, BitSet there) {
    long key(int step) {
      return there.get(step / SPELL) ? trail[step] : Phones.NOWHERE;
    }
  }

  private final Night night;
  private final List<Guest> guests = new ArrayList<>();

  EdgeObserver(Night night) {
    this.night = night;
    SplittableRandom random = new SplittableRandom(night.phones.seed);
    BitSet tiles = new BitSet();
    for (int i : random.ints(TRIES, 0, night.residents.length).toArray()) {
      int tile = night.phones.grid.tileOfCell(Phones.cell(night.homes[i]));
      if (tiles.get(tile)) {
        continue;
      }
      // An hour later, so that its errors are not those of the resident whose address it has.
      long[] trail = night.phones.trail(night.residents[i], 2 * Night.STEPS, Night.STEPS);
      Long2DoubleMap address = Claim.shares(trail);
      if (address.size() == 2
          && address
              .values()
              .doubleStream()
              .allMatch(share -> share < MAX_SHARE && share > (1 - MAX_SHARE) / 2)) {
        tiles.set(tile);
        guests.add(new Guest(trail, address, BitSet.valueOf(new long[] {random.nextLong()})));
      }
    }
  }

  void observe(Scores scores) {
    Proxies proxies = night.proxies(scores);
    List<List<Claim>> claims =
        guests.stream()
            .map(
                guest -> IntStream.range(0, SPELLS).mapToObj(spell -> claim(guest, spell)).toList())
            .toList();
    Long2IntMap before = Long2IntMaps.EMPTY_MAP;
    for (int step = 0; step < Night.STEPS; step++) {
      int now = step;
      Crowd present =
          Crowd.of(night.phones.grid, guests.stream().mapToLong(guest -> guest.key(now)).toArray());
      Release release = proxies.release(step, night.crowds.get(step), present);
      Long2IntMap pools = release.pools(night.crowds.get(step), present);
      claims.forEach(spells -> spells.forEach(claim -> claim.see(now, release, pools)));
      Long2IntMap sums = release.sums();
      for (int i = 0; step > 0 && i < guests.size(); i++) {
        scoreCrossing(guests.get(i).key(step - 1), guests.get(i).key(step), before, sums, scores);
      }
      before = sums;
    }
    for (int i = 0; i < guests.size(); i++) {
      boolean all = true;
      for (int spell = 0; spell < SPELLS; spell++) {
        double odds = claims.get(i).get(spell).logOdds();
        boolean right = (odds > 0) == guests.get(i).there.get(spell);
        scores.add(PrivacyMeasure.SPELLS, right);
        all &= right && Math.abs(odds) > Claim.SURE;
      }
      scores.add(PrivacyMeasure.TIMELINES, all);
    }
  }

  private Claim claim(Guest guest, int spell) {
    IntPredicate asked = step -> step / SPELL == spell && guest.trail[step] != Phones.SILENT;
    return new Claim(
        night.phones,
        Night.STEPS,
        Night.STEPS,
        step -> asked.test(step) ? guest.address : Long2DoubleMaps.EMPTY_MAP,
        step -> asked.test(step) ? guest.key(step) : Phones.NOWHERE);
  }

  private void scoreCrossing(
      long from, long to, Long2IntMap before, Long2IntMap now, Scores scores) {
    if (from >= 0 && to >= 0 && Phones.cell(from) != Phones.cell(to)) {
      scores.add(
          PrivacyMeasure.CROSSINGS, fell(from, to, before, now) && fell(to, from, now, before));
      scores.add(
          PrivacyMeasure.CROSSINGS_CONTROL,
          fell(to, from, before, now) && fell(from, to, now, before));
    }
  }

  /** Whether some region that holds one key, and not the other, has less weight than it had. */
  private boolean fell(long key, long other, Long2IntMap had, Long2IntMap has) {
    return IntStream.rangeClosed(0, night.phones.grid.topLevel())
        .filter(level -> night.phones.region(key, level) != night.phones.region(other, level))
        .mapToLong(level -> night.phones.region(key, level))
        .anyMatch(region -> has.get(region) < had.get(region));
  }
}
