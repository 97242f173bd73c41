package throng.rivals.slots;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import throng.cloak.Tally;
import throng.model.Epochs;
import throng.model.Grid;
import throng.model.Parameters;
import throng.model.Place;
import throng.model.PlaceCount;

/**
 * The last hour's arrivals at named places, as far back as they are unbroken, and the pure
 * functions that extend and count them.
 *
 * @param lastAttempt the attempt that sealed {@code lastEpoch}, the newest decided epoch
 * @param chain newest first
 * @param missingThrough the arrivals of this epoch, and perhaps earlier ones, are not in the chain
 */
public record VisitLog(
    Parameters parameters,
    List<Place> places,
    long lastAttempt,
    long lastEpoch,
    List<Arrivals> chain,
    long missingThrough) {

  /** Picks an epoch's arrivals from the tallied rows that are in a place. */
  public Arrivals arrivals(
      long epoch, long attempt, int newestPlace, List<byte[]> visits, BitSet tiles) {
    Epochs epochs = parameters.epochs();
    Grid grid = parameters.grid();
    LongSet seen = new LongOpenHashSet();
    for (Arrivals earlier : chain) {
      if (epochs.slot(earlier.epoch()) == epochs.slot(epoch)) {
        HeldRows rows = new HeldRows(earlier.rows());
        for (int row = 0; row < rows.size(); row++) {
          seen.add(visitor(rows, row));
        }
      }
    }
    HeldRows fresh = new HeldRows(new byte[visits.stream().mapToInt(each -> each.length).sum()]);
    int size = 0;
    for (byte[] bytes : visits) {
      HeldRows rows = new HeldRows(bytes);
      for (int row = 0; row < rows.size(); row++) {
        if (tiles.get(Tally.tile(grid, rows.key(row))) && !seen.contains(visitor(rows, row))) {
          fresh.set(size++, rows.phone(row), 0, rows.place(row));
        }
      }
    }
    byte[] rows = Arrays.copyOf(fresh.bytes(), size * HeldRows.BYTES);
    return new Arrivals(epoch, attempt, lastAttempt, lastEpoch, newestPlace, rows);
  }

  /** The counts to release with an epoch: none, unless it is the last of its slot. */
  public List<PlaceCount> counts(Arrivals newest) {
    Epochs epochs = parameters.epochs();
    long slot = epochs.slot(newest.epoch());
    if (epochs.slot(newest.epoch() + 1) == slot) {
      return List.of();
    }
    List<Arrivals> all = new ArrayList<>(chain);
    all.add(0, newest);
    Map<Integer, int[]> absences = absences(all, slot);
    List<PlaceCount> counts = new ArrayList<>();
    for (Place place : places) {
      int[] byAbsence = absences.getOrDefault(place.id(), new int[PlaceCount.SLOTS + 1]);
      int visitors = Arrays.stream(byAbsence).sum();
      List<Integer> newSince = new ArrayList<>();
      for (int back = 0; back < PlaceCount.SLOTS && known(all, place, slot - back); back++) {
        visitors -= byAbsence[back];
        newSince.add(visitors - visitors % parameters.k());
      }
      if (!newSince.isEmpty()) {
        counts.add(new PlaceCount(place.id(), newSince));
      }
    }
    return counts;
  }

  /** For each place, this slot's visitors by how many slots ago they were last there. */
  private Map<Integer, int[]> absences(List<Arrivals> all, long slot) {
    Long2IntMap placeOfUnmatched = new Long2IntOpenHashMap();
    Map<Integer, int[]> absences = new HashMap<>();
    for (Arrivals arrivals : all) {
      long back = slot - parameters.epochs().slot(arrivals.epoch());
      HeldRows rows = new HeldRows(arrivals.rows());
      for (int row = 0; back < PlaceCount.SLOTS && row < rows.size(); row++) {
        int place = rows.place(row);
        if (back == 0) {
          if (placeOfUnmatched.put(visitor(rows, row), place) == 0) {
            absences
                .computeIfAbsent(place, unused -> new int[PlaceCount.SLOTS + 1])[
                PlaceCount.SLOTS]++;
          }
        } else if (placeOfUnmatched.remove(visitor(rows, row)) != 0) {
          int[] byAbsence = absences.getOrDefault(place, new int[0]);
          byAbsence[PlaceCount.SLOTS]--;
          byAbsence[(int) back]++;
        }
      }
    }
    return absences;
  }

  /** Whether every visitor to a place in a slot is in the chain. */
  private boolean known(List<Arrivals> all, Place place, long slot) {
    Epochs epochs = parameters.epochs();
    return place.countedIn(slot)
        && epochs.slot(missingThrough) < slot
        && all.stream()
            .noneMatch(
                each -> epochs.slot(each.epoch()) == slot && each.newestPlace() < place.id());
  }

  /** One number for a phone in a place. */
  private static long visitor(HeldRows rows, int row) {
    return rows.phone(row) ^ HashCommon.murmurHash3((long) rows.place(row));
  }
}
