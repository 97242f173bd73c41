package throng.proxy.wire;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import throng.client.wire.FeedProtocol.Progress;
import throng.net.rpc.Empty;

/**
 * What one proxy has heard from feeds.
 *
 * @param runs what each last declared, of the epochs that one decision needs
 * @param turnedAway the sources some of whose requests it has refused since the last decision, and
 *     left no marks for
 */
public record SourceNews(List<Progress> runs, List<Integer> turnedAway) {
  /** A sealer of 0.6.0 needs this list. */
  @JsonProperty(access = JsonProperty.Access.READ_ONLY)
  public List<Empty> refusals() {
    return List.of();
  }
}
