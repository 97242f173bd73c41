package throng.cluster;

import com.google.common.primitives.Longs;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import throng.net.DirectMemory;

/**
 * How a proxy's memory is divided. Most of it is beside the heap, where rows and tables are. See
 * {@code journal/most-of-the-machine.md}.
 */
final class ProxyMemory {
  private static final int HEAP_PART = 5;

  /** A country's cells and a large catalog need this, whatever the load. */
  private static final long FIXED_HEAP_BYTES = 2L << 30;

  /** What grows with the load needs this part of the memory. */
  private static final int GROWING_HEAP_PART = 8;

  /** For the system, and the JVM's code, threads and collector. */
  private static final int SPARE_PART = 12;

  private static final long LEAST_SPARE_BYTES = 512L << 20;

  /** Rows and tables never have less than four fifths of the heap's size. */
  private static final double LEAST_TIMES_THE_HEAP = 1.8;

  /** A local cluster's proxies leave the rest to its other nodes, and to feeds. */
  private static final double LOCAL_SHARE = 0.75;

  private static final Pattern HEAP_SIZE =
      Pattern.compile("-Xm[sx].*|-XX:(Max|Initial)(HeapSize|RAMPercentage|RAMFraction)=.*");

  private final long bytes;
  private final boolean heapIsGiven;
  private final OptionalLong givenHeap;

  /** It has so many bytes, unless the operator's options say otherwise. */
  ProxyMemory(long usualBytes, List<String> given) {
    heapIsGiven = given.stream().anyMatch(HEAP_SIZE.asMatchPredicate());
    givenHeap = lastSize(given, "-Xmx|-XX:MaxHeapSize=");
    bytes = lastSize(given, "-XX:MaxRAM=").orElse(usualBytes);
  }

  /** What each of so many proxies has of the machine of a local cluster. */
  static long localShare(long machineBytes, int proxies) {
    long share = (long) (LOCAL_SHARE * (double) machineBytes / proxies);
    return Math.max(share, Math.min(machineBytes, FIXED_HEAP_BYTES));
  }

  /** Beside a heap that the operator has sized, it has as much again. */
  List<String> options() {
    if (heapIsGiven) {
      return Stream.concat(
              Stream.of("-XX:MaxRAMPercentage=50"),
              givenHeap.stream().mapToObj(heap -> direct(heap, 0)))
          .toList();
    }
    long spare = Math.max(bytes / SPARE_PART, Math.min(bytes / 3, LEAST_SPARE_BYTES));
    long most = (long) ((double) (bytes - spare) / LEAST_TIMES_THE_HEAP);
    long needed = Math.min(most, FIXED_HEAP_BYTES + bytes / GROWING_HEAP_PART);
    long heap = Math.max(bytes / HEAP_PART, needed);
    return List.of(
        "-XX:MaxRAM=" + bytes, percentage("Max", heap), direct(heap, bytes - heap - spare));
  }

  /** A heap that starts as a part of the memory, within bounds. It yields to a smaller maximum. */
  String initialHeap(int part, long leastBytes, long mostBytes) {
    return percentage("Initial", Longs.constrainToRange(bytes / part, leastBytes, mostBytes));
  }

  private String percentage(String which, long heapBytes) {
    double percent = Math.min(100, 100.0 * (double) heapBytes / (double) bytes);
    return String.format(Locale.ROOT, "-XX:%sRAMPercentage=%.3f", which, percent);
  }

  private static String direct(long heapBytes, long leftBytes) {
    return "-XX:MaxDirectMemorySize=" + Math.max(heapBytes + DirectMemory.SLACK_BYTES, leftBytes);
  }

  /** The JVM goes by the last of the options that match. */
  private static OptionalLong lastSize(List<String> given, String names) {
    Pattern option = Pattern.compile("(?:" + names + ")([0-9]{1,15})([kmgtKMGT]?)");
    return given.stream()
        .map(option::matcher)
        .filter(Matcher::matches)
        .mapToLong(ProxyMemory::size)
        .reduce((earlier, later) -> later);
  }

  private static long size(Matcher option) {
    String unit = option.group(2).toLowerCase(Locale.ROOT);
    return Long.parseLong(option.group(1)) << (unit.isEmpty() ? 0 : 10 + 10 * "kmgt".indexOf(unit));
  }
}
