package throng.proxy.wire;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Comparator;
import java.util.List;

/**
 * The senders that did not vouch for the whole of the last decided epoch. A missing phone of any
 * other sender has switched off. While all is well, there are none.
 *
 * @param senders in order of their ids
 */
public record Doubts(@JsonValue List<Doubt> senders) {
  public static final Doubts NONE = new Doubts(List.of());

  /** In place of a time, for a sender that vouches for none. */
  public static final long NEVER = Long.MIN_VALUE;

  /**
   * One sender.
   *
   * @param throughMillis its missing phones that ran out by this Unix time have switched off
   * @param group the {@linkplain ScanCounts.Ground ground} that its phones are summed into. It
   *     changes no table.
   * @param quiet its standing phones are summed there too. It changes no table.
   */
  public record Doubt(int sender, long throughMillis, int group, boolean quiet) {}

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public Doubts {
    senders = senders.stream().sorted(Comparator.comparingInt(Doubt::sender)).toList();
  }
}
