package throng.client;

import com.google.common.base.Preconditions;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import throng.client.wire.Origin;
import throng.model.SourceNames;

/**
 * The source that a feed sends for, and its part of it. A restart keeps both, which is how the
 * proxies know that the same phones are back.
 *
 * <pre>{@code
 * FeedSource.named("west").part(0, 2)
 * }</pre>
 *
 * @param name null for the name of the feed's certificate
 * @param index of this feed's part, from 0; -1 if it is {@link #shared}
 * @param parts how many the source has; 0 if the feed does not say which it is
 */
public record FeedSource(@Nullable String name, int index, int parts) {
  /** The source that is named after the feed's certificate. */
  public static final FeedSource DEFAULT = new FeedSource(null, 0, 0);

  static final int NO_PART = -1;

  private static final Pattern PART = Pattern.compile("\\s*(\\d{1,9})\\s*/\\s*(\\d{1,9})\\s*");
  private static final String PART_RULE =
      "a part is I/N, such as 0/2, with I from 0 to N - 1 and N at most " + Origin.MAX_PARTS;

  public FeedSource {
    if (name != null) {
      SourceNames.check(name);
    }
    Preconditions.checkArgument(
        parts >= 0
            && parts <= Origin.MAX_PARTS
            && index >= (parts == 0 ? NO_PART : 0)
            && index < Math.max(1, parts),
        PART_RULE);
  }

  public static FeedSource named(String name) {
    return new FeedSource(name, 0, 0);
  }

  /** One of so many parts of this source, counted from 0. */
  public FeedSource part(int index, int parts) {
    Preconditions.checkArgument(parts > 0, PART_RULE);
    return new FeedSource(name, index, parts);
  }

  /** A part of this source as users write it: {@code 0/2}. */
  public FeedSource part(String text) {
    Matcher part = PART.matcher(text);
    Preconditions.checkArgument(part.matches(), PART_RULE);
    return part(Integer.parseInt(part.group(1)), Integer.parseInt(part.group(2)));
  }

  /** This source, for a feed that holds no part until {@link FeedParts#hold} gives it some. */
  public FeedSource shared() {
    return new FeedSource(name, NO_PART, 0);
  }

  /** How a feed with a certificate names this on the wire. */
  public Origin origin(String certificate) {
    return new Origin(nameFor(certificate), certificate, parts, false, true);
  }

  /** As {@link #origin}, for a JSON request. */
  public Origin originOfRequest(String certificate, boolean declared) {
    return new Origin(nameFor(certificate), certificate, parts, true, declared);
  }

  private String nameFor(String certificate) {
    return name == null ? certificate : name;
  }
}
