package throng.checker.scan;

import java.util.NavigableMap;
import java.util.TreeMap;
import throng.model.Epochs;
import throng.model.HoldbackSpec;
import throng.model.PlaceBlock;
import throng.model.PlaceNotes;
import throng.model.Rules;

/**
 * What one epoch stores about one named place.
 *
 * @param since the first epoch from which the proxies remembered every visit
 * @param admitted the share of phones that were not shed, in the units that it is stored in
 */
public record PlaceSample(
    long epoch, long since, Rules rules, int admitted, PlaceBlock.Entry entry) {
  /** The stored numbers, with the holdbacks of {@code docs/reference/counts.md}. */
  public enum Kind {
    PRESENT(66, 12),
    VISITS(99, 18),
    VISITORS(110, 20),
    NOTES(66, 12);

    private final int mean;
    private final int sd;

    Kind(int mean, int sd) {
      this.mean = mean;
      this.sd = sd;
    }
  }

  public HoldbackSpec holdback(Kind kind) {
    return new HoldbackSpec(kind.mean, kind.sd).scaled(rules.holdback() * Math.sqrt(entry.depth()));
  }

  /** The highest count that a stored number may stand for. */
  public int top(Kind kind, int stored) {
    return Math.max(stored, rules.k() - 1) + holdback(kind).most();
  }

  /** The different phones since each start of the ladder, by that start's epoch. */
  public NavigableMap<Long, Integer> ladder(Epochs epochs) {
    NavigableMap<Long, Integer> ladder = new TreeMap<>();
    long end = epochs.slot(epoch) + 1;
    for (int age = 1; ladder.size() < entry.visitors().length(); age++) {
      long slot = end - age;
      if (age <= 4 || (age <= 12 && slot % 3 == 0) || slot % 12 == 0) {
        ladder.put(slot * epochs.perSlot(), entry.visitors().get(ladder.size()));
      }
    }
    return ladder;
  }

  Numbers present() {
    return new Numbers(
        entry.present(), entry.present(), top(Kind.PRESENT, entry.present()) + uncounted());
  }

  /** The most phones that it states its counts may lack. */
  int uncounted() {
    PlaceNotes notes = entry.notes();
    return notes == null
        ? 0
        : top(Kind.NOTES, notes.withUncounted()) - Math.max(entry.present(), entry.visits());
  }

  /** The most phones that it states to have no visit left. */
  int spent() {
    PlaceNotes notes = entry.notes();
    return notes == null ? 0 : top(Kind.NOTES, notes.spent());
  }

  /** The slot's returns in a band, with their mean holdback. */
  long returns(int band) {
    PlaceNotes notes = entry.notes();
    int stored = notes == null ? 0 : notes.returns().get(band);
    return stored == 0 ? 0 : Math.round(stored + holdback(Kind.NOTES).mean());
  }
}
