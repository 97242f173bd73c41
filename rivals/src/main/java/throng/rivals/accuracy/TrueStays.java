package throng.rivals.accuracy;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;

/** The runs of epochs in which phones that were switched on really were in one place. */
final class TrueStays {
  /** Phone, first epoch and end, in threes. A phone's stays are together. */
  private final IntList stays = new IntArrayList();

  /** Epochs count from {@link PlaceRecording#FIRST}. */
  void add(int phone, int epoch) {
    int size = stays.size();
    if (size > 0 && stays.getInt(size - 3) == phone && stays.getInt(size - 1) == epoch) {
      stays.set(size - 1, epoch + 1);
    } else {
      stays.addElements(size, new int[] {phone, epoch, epoch + 1});
    }
  }

  void addAll(TrueStays other) {
    stays.addAll(other.stays);
  }

  /** The phones present in each epoch. */
  int[] present() {
    int[] present = new int[PlaceRecording.LENGTH + 1];
    for (int i = 0; i < stays.size(); i += 3) {
      present[stays.getInt(i + 1)]++;
      present[stays.getInt(i + 2)]--;
    }
    Arrays.parallelPrefix(present, Integer::sum);
    return present;
  }

  /** The different phones in {@code [from, to)} that had by then stayed so many epochs. */
  int visitors(int from, int to, int minStay) {
    int visitors = 0;
    for (int i = 0, last = -1; i < stays.size(); i += 3) {
      if (stays.getInt(i) != last
          && Math.max(from, stays.getInt(i + 1) + minStay) < Math.min(to, stays.getInt(i + 2))) {
        last = stays.getInt(i);
        visitors++;
      }
    }
    return visitors;
  }
}
