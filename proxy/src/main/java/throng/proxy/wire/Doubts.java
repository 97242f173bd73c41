package throng.proxy.wire;

import static it.unimi.dsi.fastutil.HashCommon.murmurHash3;

import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import java.io.IOException;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * The senders that did not vouch for the whole of the last decided epoch. A missing phone of any
 * other sender has switched off. While all is well, there are none.
 *
 * @param senders in order of their ids
 * @param digest of all that changes a table, or 0 if there are none. Each shard's scan asks for it.
 */
@JsonDeserialize(using = Doubts.Reader.class)
public record Doubts(List<Doubt> senders, long digest) {
  private static final Comparator<Doubt> BY_SENDER = Comparator.comparingInt(Doubt::sender);

  public static final Doubts NONE = new Doubts(List.of());

  /** In place of a time, for a sender that vouches for none. */
  public static final long NEVER = Long.MIN_VALUE;

  /** The group of those that are of no source. */
  private static final int RETIRED = -1;

  /**
   * One sender.
   *
   * @param throughMillis its missing phones that ran out by this Unix time have switched off
   * @param group the {@linkplain ScanCounts.Ground ground} that its phones are summed into. It
   *     changes no table.
   * @param quiet its standing phones are summed there too. It changes no table.
   */
  public record Doubt(int sender, long throughMillis, int group, boolean quiet) {
    /** Nobody waits for its phones. */
    public static Doubt retired(int sender) {
      return new Doubt(sender, Long.MAX_VALUE, RETIRED, false);
    }
  }

  public Doubts(List<Doubt> senders) {
    this(senders.stream().sorted(BY_SENDER).toList(), digestOf(senders));
  }

  /** As the ledger keeps them from cluster version 8. Only a scan's terms are quick to search. */
  public Doubts packed() {
    return new Doubts(PackedDoubts.of(senders), digest);
  }

  Doubts unpacked() {
    return senders instanceof PackedDoubts ? new Doubts(List.copyOf(senders), digest) : this;
  }

  @JsonValue
  Object written() {
    return senders instanceof PackedDoubts packed ? packed.bytes : senders;
  }

  static final class Reader extends JsonDeserializer<Doubts> {
    @Override
    public Doubts deserialize(JsonParser in, DeserializationContext context) throws IOException {
      if (in.hasToken(JsonToken.START_ARRAY)) {
        return new Doubts(List.of(context.readValue(in, Doubt[].class)));
      }
      PackedDoubts packed = new PackedDoubts(in.getBinaryValue());
      return new Doubts(packed, digestOf(List.copyOf(packed)));
    }
  }

  public Optional<Doubt> find(int sender) {
    int at = Collections.binarySearch(senders, new Doubt(sender, 0, 0, false), BY_SENDER);
    return at < 0 ? Optional.empty() : Optional.of(senders.get(at));
  }

  public boolean isRetired(int sender) {
    return find(sender).filter(each -> each.group == RETIRED).isPresent();
  }

  /** The time up to which a sender vouches. One that is in no doubt vouches for any. */
  public long throughMillis(int sender) {
    return senders.isEmpty()
        ? Long.MAX_VALUE
        : find(sender).map(Doubt::throughMillis).orElse(Long.MAX_VALUE);
  }

  private static long digestOf(List<Doubt> senders) {
    return senders.stream()
        .mapToLong(each -> murmurHash3(murmurHash3(each.sender + 1L) + each.throughMillis + 1))
        .sum();
  }
}
