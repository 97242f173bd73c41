package throng.gateway.read;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import throng.model.Partitions;

/**
 * Decides which partitions a cache keeps within its bytes: those that are asked about most. A
 * city's all fit, and a country's do not. Use it on the loop.
 */
final class ResidentPartitions {

  /** What is left of a question after a tick. At 10 s, half is forgotten in four minutes. */
  private static final double DECAY = 0.97;

  /** One question is forgotten in ten minutes. */
  private static final double FORGOTTEN = 0.15;

  /** A newcomer must be asked about this many times as much as the partition that it replaces. */
  private static final double LOYALTY = 2;

  private final int maxUnweighed;
  private final double[] questions = new double[Partitions.CELLS_END];

  /** As last weighed, resident or not; 0 if it never was. */
  private final long[] bytes = new long[Partitions.CELLS_END];

  private final NavigableSet<Integer> resident = new TreeSet<>();
  private long maxBytes;
  private long residentBytes;
  private int unweighed;

  /** No more than {@code maxUnweighed} are taken in before their sizes are known. */
  ResidentPartitions(long maxBytes, int maxUnweighed) {
    this.maxUnweighed = maxUnweighed;
    this.maxBytes = maxBytes;
  }

  /** Notes a question, and takes in those of its partitions that there is room for. */
  void asked(Collection<Integer> partitions) {
    for (int partition : partitions) {
      questions[partition]++;
      admit(partition);
    }
  }

  boolean contains(int partition) {
    return resident.contains(partition);
  }

  /** The residents, the most asked about first. */
  List<Integer> list() {
    return ranked(resident);
  }

  /** Notes a partition's size, and lets the least asked about go until the rest fit. */
  void weigh(int partition, long size) {
    boolean wasResident = evict(partition);
    bytes[partition] = Math.max(1, size);
    if (wasResident) {
      add(partition);
    }
    limit(maxBytes);
  }

  /** Keeps to other bytes from now on. */
  void limit(long most) {
    maxBytes = most;
    if (residentBytes > maxBytes) {
      choose(resident);
    }
  }

  /** What the residents took when they were last weighed. */
  long bytes() {
    return residentBytes;
  }

  /** Chooses the residents anew. Call it once an epoch. */
  void tick() {
    List<Integer> wanted = new ArrayList<>();
    for (int partition = 0; partition < questions.length; partition++) {
      questions[partition] *= DECAY;
      if (questions[partition] > FORGOTTEN) {
        wanted.add(partition);
      } else {
        questions[partition] = 0;
        evict(partition);
        bytes[partition] = 0;
      }
    }
    choose(wanted);
  }

  private void choose(Collection<Integer> candidates) {
    List<Integer> ranked = ranked(candidates);
    List.copyOf(resident).forEach(this::evict);
    ranked.forEach(this::admit);
  }

  private List<Integer> ranked(Collection<Integer> partitions) {
    return partitions.stream()
        .sorted(
            Comparator.comparingDouble(
                partition -> -questions[partition] * (contains(partition) ? LOYALTY : 1)))
        .toList();
  }

  private void admit(int partition) {
    // A partition of unknown size is guessed to be like the residents.
    long size =
        bytes[partition] > 0
            ? bytes[partition]
            : residentBytes / Math.max(1, resident.size() - unweighed);
    if (!contains(partition)
        && residentBytes + size <= maxBytes
        && (bytes[partition] > 0 || unweighed < maxUnweighed)) {
      add(partition);
    }
  }

  private void add(int partition) {
    resident.add(partition);
    residentBytes += bytes[partition];
    unweighed += bytes[partition] == 0 ? 1 : 0;
  }

  private boolean evict(int partition) {
    if (!resident.remove(partition)) {
      return false;
    }
    residentBytes -= bytes[partition];
    unweighed -= bytes[partition] == 0 ? 1 : 0;
    return true;
  }
}
