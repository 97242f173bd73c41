package throng.model;

import com.google.common.collect.Iterables;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A catalog's kind of id, and when an operator stated it. An opt-out list means nothing without it,
 * so of two catalogs that have grown apart, the later choice holds, as for an {@link OptOutChoice}.
 *
 * @param timeMillis 0 if no line of the audit trail states it, as in a cluster that began with it
 * @param lines those by which that catalog's descendants are known: the statement, and the last
 */
public record IdKindChoice(IdKind kind, long timeMillis, List<OperatorChange> lines) {
  private static final String HANDS_ON = "hands on the kind of id stated at Unix millisecond ";
  private static final Pattern ANNOUNCEMENT =
      Pattern.compile(HANDS_ON + "(\\d{1,18}): (.*)", Pattern.DOTALL);

  /** Nothing if the catalog states no kind, or has never been changed. */
  static Optional<IdKindChoice> of(Catalog catalog) {
    List<OperatorChange> trail = catalog.get(CatalogPart.AUDIT);
    if (trail.isEmpty()) {
      return Optional.empty();
    }
    OperatorChange last = Iterables.getLast(trail);
    IdKindChoice choice = new IdKindChoice(catalog.get(CatalogPart.IDS), 0, List.of(last));
    Map<String, Long> announced = new HashMap<>();
    for (OperatorChange line : trail) {
      if (line.what().startsWith(HANDS_ON)) {
        Matcher announcement = ANNOUNCEMENT.matcher(line.what());
        if (announcement.matches()) {
          announced.put(announcement.group(2), Long.parseLong(announcement.group(1)));
        }
      }
      Optional<IdKind> stated = IdKind.statedBy(line.what());
      if (stated.isPresent()) {
        Long original = announced.remove(stated.get().toString());
        // An old disk can bring back a later statement than one that was handed on.
        if (original == null || original >= choice.timeMillis) {
          long time = original == null ? line.timeMillis() : original;
          choice = new IdKindChoice(stated.get(), time, List.of(line, last));
        }
      }
    }
    return Optional.of(choice).filter(found -> found.kind.isStated());
  }

  /** The line that goes before its statement when it is handed on, so that it keeps its time. */
  public String announcement() {
    return HANDS_ON + timeMillis + ": " + kind;
  }

  OperatorChange lastChange() {
    return Iterables.getLast(lines);
  }

  /** Whether a catalog has not seen this choice, and has made none since. */
  boolean isNewTo(Catalog catalog) {
    long own =
        of(catalog)
            .map(IdKindChoice::timeMillis)
            .orElse(catalog.get(CatalogPart.IDS).isStated() ? 0L : -1L);
    return timeMillis > own && lines.stream().noneMatch(catalog.get(CatalogPart.AUDIT)::contains);
  }

  /** The catalog with this in the part that outlasts its trail, if its version has that. */
  public Catalog keptIn(Catalog catalog) {
    return catalog.get(CatalogPart.CLUSTER_VERSION) >= IdKind.FIRST_VERSION
        ? catalog.with(CatalogPart.IDS, kind)
        : catalog;
  }
}
