package throng.model;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Lines of the audit trail that hold a restored cluster back until a privacy record is in force
 * again. A catalog of any version can carry them, and no restore or old disk drops a line.
 */
public final class RestoreNotes {
  private static final String AUTHOR = "(the proxies)";
  private static final String PAUSE = "counts nobody until an exclusion begins again in slot ";
  private static final Pattern PAUSE_LINE = Pattern.compile(PAUSE + "(\\d{1,18}), at \\S+");

  private RestoreNotes() {}

  /** The slot before which every epoch is a gap. Before version 6, a line gave it. */
  public static long countsFrom(Catalog catalog) {
    return lines(catalog)
        .filter(line -> line.startsWith(PAUSE))
        .map(PAUSE_LINE::matcher)
        .filter(Matcher::matches)
        .mapToLong(line -> Long.parseLong(line.group(1)))
        .reduce(catalog.get(CatalogPart.COUNTS_FROM_SLOT), Math::max);
  }

  /** The lines that a catalog lacks about its proxies that were removed before a restore. */
  public static List<String> ofRemovals(Revocations revocations, Catalog catalog) {
    return proxies(catalog)
        .filter(name -> revocations.names().contains(name) && !isShunned(name, catalog))
        .map(RestoreNotes::removal)
        .toList();
  }

  /** The proxies that keep only their part in the ledger, until they are removed again. */
  public static List<String> shunned(Catalog catalog) {
    return proxies(catalog).filter(name -> isShunned(name, catalog)).toList();
  }

  /** The catalog with lines that the proxies write themselves, at the same version. */
  public static Catalog addTo(Catalog catalog, List<String> notes, long timeMillis) {
    List<OperatorChange> trail =
        Stream.concat(
                catalog.get(CatalogPart.AUDIT).stream(),
                notes.stream().map(note -> OperatorChange.of(timeMillis, AUTHOR, note)))
            .toList();
    return notes.isEmpty() ? catalog : catalog.with(CatalogPart.AUDIT, OperatorChange.kept(trail));
  }

  private static boolean isShunned(String proxy, Catalog catalog) {
    return lines(catalog).anyMatch(removal(proxy)::equals);
  }

  private static String removal(String proxy) {
    return "gives no reports to " + proxy + ", which was removed before a restore";
  }

  private static Stream<String> proxies(Catalog catalog) {
    return catalog.nodes(Role.PROXY).stream().map(Node::name);
  }

  private static Stream<String> lines(Catalog catalog) {
    return catalog.get(CatalogPart.AUDIT).stream().map(OperatorChange::what);
  }
}
