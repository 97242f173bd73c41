package throng.model;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;

/**
 * Says which storage servers should hold a partition during a <em>span</em> of time, by rendezvous
 * hashing. Publishers, readers and repair all walk the same ranking, so a substitute for a dead
 * server is simply the next in line, and nothing has to record where a block went.
 */
public final class Placement {
  public static final int COPIES = 3;
  public static final long SPAN_MILLIS = 3_600_000;

  private static final int NAMED_HOURS = 3;
  private static final HashFunction HASH = Hashing.farmHashFingerprint64();

  private final List<Node> servers;
  private final List<byte[]> names;
  private final long epochsPerSpan;

  private record Scored(Node server, long score) implements Comparable<Scored> {
    @Override
    public int compareTo(Scored other) {
      return Long.compare(score, other.score);
    }
  }

  public Placement(Catalog catalog, Epochs epochs) {
    servers = catalog.nodes(Role.STORAGE);
    names = servers.stream().map(each -> each.name().getBytes(StandardCharsets.UTF_8)).toList();
    epochsPerSpan = SPAN_MILLIS / epochs.lengthMillis();
  }

  public long span(long epoch) {
    return Math.floorDiv(epoch, epochsPerSpan);
  }

  public long firstEpoch(long span) {
    return span * epochsPerSpan;
  }

  /** Names some spans for a person: the hour of the first few, in the order given. */
  public static String hours(Collection<Long> spans) {
    List<String> named =
        spans.stream().limit(NAMED_HOURS).map(span -> start(span).toString()).toList();
    int more = spans.size() - named.size();
    return (spans.size() == 1 ? "the hour from " : "the hours from ")
        + String.join(", ", named)
        + (more > 0 ? " and " + more + " more" : "");
  }

  public static Instant start(long span) {
    return Instant.ofEpochMilli(span * SPAN_MILLIS);
  }

  /**
   * Every storage server, best first. The first {@link #COPIES} are the blocks' homes. The best of
   * each rack comes before the second of any, and draining servers come last.
   */
  public List<Node> rank(int partition, long span) {
    return best(partition, span, servers.size(), Set.of());
  }

  /**
   * The first so many of {@link #rank}, but for some names. A server asks this of all its hours
   * whenever another is absent, so it sorts no further than it must.
   */
  public List<Node> best(int partition, long span, int most, Set<String> without) {
    byte[] prefix = (partition + "/" + span + "/").getBytes(StandardCharsets.UTF_8);
    List<Scored> scored = new ArrayList<>(servers.size());
    for (int i = 0; i < servers.size(); i++) {
      byte[] key = Bytes.concat(prefix, names.get(i));
      scored.add(new Scored(servers.get(i), HASH.hashBytes(key).asLong()));
    }
    Queue<Scored> byScore = new PriorityQueue<>(scored);

    List<Node> ranked = new ArrayList<>();
    List<Node> sharingRack = new ArrayList<>();
    List<Node> draining = new ArrayList<>();
    Set<String> racks = new HashSet<>();
    while (ranked.size() < most && !byScore.isEmpty()) {
      Node server = byScore.remove().server;
      List<Node> tier = sharingRack;
      if (server.draining()) {
        tier = draining;
      } else if (server.rack().isEmpty() || racks.add(server.rack())) {
        tier = ranked;
      }
      if (!without.contains(server.name())) {
        tier.add(server);
      }
    }
    ranked.addAll(sharingRack);
    ranked.addAll(draining);
    return ranked.subList(0, Math.min(most, ranked.size()));
  }
}
