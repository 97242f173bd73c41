package throng.model;

import com.google.common.collect.Streams;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A catalog's {@link CatalogPart#JSON_OPT_OUT}, and when an operator chose it. Of two catalogs that
 * have grown apart, the later choice holds.
 *
 * @param lastChange the end of that catalog's audit trail, by which its descendants are known
 */
public record OptOutChoice(String path, long timeMillis, OperatorChange lastChange) {
  /** In a catalog from before version 6, only the audit trail has the time. */
  private static final Pattern IN_TRAIL =
      Pattern.compile("(^|; )set " + CatalogPart.JSON_OPT_OUT.name() + " to ");

  private static final Pattern NOTE =
      Pattern.compile("hands on the opt-out list chosen at Unix millisecond (\\d{1,18})");

  static Optional<OptOutChoice> of(Catalog catalog) {
    return Streams.findLast(catalog.get(CatalogPart.AUDIT).stream())
        .map(
            last -> new OptOutChoice(catalog.get(CatalogPart.JSON_OPT_OUT), timeIn(catalog), last));
  }

  /** The catalog with a new choice, which outranks its last one even if the clock is behind. */
  public static Catalog choose(Catalog catalog, String path, long nowMillis) {
    return with(catalog, path, Math.max(nowMillis, timeIn(catalog) + 1));
  }

  /** The catalog with this list, if its own choice is earlier. No list is ever just taken away. */
  Catalog applyTo(Catalog catalog) {
    return !path.isEmpty()
            && timeMillis > timeIn(catalog)
            && !catalog.get(CatalogPart.AUDIT).contains(lastChange)
        ? with(catalog, path, timeMillis)
        : catalog;
  }

  private static Catalog with(Catalog catalog, String path, long timeMillis) {
    return catalog
        .with(CatalogPart.JSON_OPT_OUT, path)
        .with(CatalogPart.JSON_OPT_OUT_CHOSEN, timeMillis);
  }

  /** A list whose time is not known is later than none, and earlier than any other choice. */
  private static long timeIn(Catalog catalog) {
    long stated = catalog.get(CatalogPart.JSON_OPT_OUT_CHOSEN);
    if (stated != 0) {
      return stated;
    }
    long latest = catalog.get(CatalogPart.JSON_OPT_OUT).isEmpty() ? -1 : 0;
    Map<String, Long> announced = new HashMap<>();
    for (OperatorChange change : catalog.get(CatalogPart.AUDIT)) {
      Matcher note = NOTE.matcher(change.what());
      if (note.matches()) {
        announced.put(change.operator(), Long.parseLong(note.group(1)));
      } else if (IN_TRAIL.matcher(change.what()).find()) {
        Long chosen = announced.remove(change.operator());
        latest = Math.max(latest, chosen == null ? change.timeMillis() : chosen);
      }
    }
    return latest;
  }
}
