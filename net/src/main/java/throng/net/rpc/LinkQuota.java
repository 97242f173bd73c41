package throng.net.rpc;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Longs;
import java.util.List;
import throng.model.Role;

/** How many links a node takes. Each role has its own share, so that one can't use up another's. */
final class LinkQuota {
  private static final long HEAP_PER_LINK = 256 << 10;
  private static final int LEAST = 1024;

  /** A proxy follows 10,000 runs of feeds, and the rest of those are for JSON requests. */
  private static final int MOST = 8192;

  private final long limit;
  private final Multiset<Role> links = EnumMultiset.create(Role.class);

  LinkQuota(long heapBytes) {
    limit = Longs.constrainToRange(heapBytes / HEAP_PER_LINK, LEAST, MOST);
  }

  boolean isFull(Role role) {
    return links.count(role) >= limit;
  }

  void add(Role role) {
    links.add(role);
  }

  void remove(Role role) {
    links.remove(role);
  }

  /** In words that follow a node's name. */
  String refusal(Role role) {
    return "takes no more than %d connections from %ss%s"
        .formatted(limit, role, limit < MOST ? "; it takes 4 for each MB of its heap" : "");
  }

  List<String> problems() {
    return links.elementSet().stream().filter(this::isFull).map(this::refusal).toList();
  }
}
