package throng.proxy.publishing;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import throng.model.Catalog;
import throng.model.Node;
import throng.model.PlaceSheet;
import throng.model.Role;
import throng.net.loop.Loop;
import throng.protocol.sheets.SheetLibrary;

/**
 * Sees that every storage server has the sheets of places of the decided catalog. The catalog does
 * not wait for them, since it may revoke a key.
 */
public final class SheetPublisher {
  private static final long RETRY_MILLIS = 1000;
  private static final long RECHECK_MILLIS = 30_000;

  private final Loop loop;
  private final SheetLibrary library;

  /** When each server is next asked. One that is being supplied never is. */
  private final Map<String, Long> due = new HashMap<>();

  private List<PlaceSheet> sheets = List.of();

  public SheetPublisher(Loop loop, SheetLibrary library) {
    this.loop = loop;
    this.library = library;
  }

  /** The leader calls this several times a second. */
  public void poll(Catalog catalog) {
    if (!sheets.equals(catalog.sheets())) {
      due.values().removeIf(time -> time != Long.MAX_VALUE);
    }
    sheets = catalog.sheets();
    for (Node server : sheets.isEmpty() ? List.<Node>of() : catalog.nodes(Role.STORAGE)) {
      if (due.getOrDefault(server.name(), Long.MIN_VALUE) <= loop.elapsedMillis()) {
        due.put(server.name(), Long.MAX_VALUE);
        loop.when(
            library.supply(catalog, server),
            whole -> askAgain(server, whole && sheets.equals(catalog.sheets())),
            failure -> askAgain(server, false));
      }
    }
  }

  private void askAgain(Node server, boolean whole) {
    due.put(server.name(), loop.elapsedMillis() + (whole ? RECHECK_MILLIS : RETRY_MILLIS));
  }
}
