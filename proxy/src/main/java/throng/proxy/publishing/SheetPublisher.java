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
import throng.protocol.sheets.SheetLibrary.Supplied;

/**
 * Sees that every storage server has the sheets of places of the decided catalog. Every proxy does,
 * as it does with the catalog, since any may be the only one that reaches storage. The catalog does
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

  private int turn;

  /** Proxies of different names begin with different sheets. */
  public SheetPublisher(Loop loop, String name, SheetLibrary library) {
    turn = name.hashCode();
    this.loop = loop;
    this.library = library;
  }

  /** To be called several times a second. */
  public void poll(Catalog catalog) {
    if (!sheets.equals(catalog.sheets())) {
      due.values().removeIf(time -> time != Long.MAX_VALUE);
    }
    sheets = catalog.sheets();
    for (Node server : sheets.isEmpty() ? List.<Node>of() : catalog.nodes(Role.STORAGE)) {
      if (due.getOrDefault(server.name(), Long.MIN_VALUE) <= loop.elapsedMillis()) {
        due.put(server.name(), Long.MAX_VALUE);
        loop.when(
            library.supply(catalog, server, turn),
            supplied ->
                askAgain(server, sheets.equals(catalog.sheets()) ? supplied : Supplied.SOME),
            failure -> askAgain(server, Supplied.NONE));
      }
    }
  }

  private void askAgain(Node server, Supplied supplied) {
    turn += supplied == Supplied.NONE ? 1 : 0;
    long wait =
        switch (supplied) {
          case WHOLE -> RECHECK_MILLIS;
          case SOME -> 0;
          case NONE -> RETRY_MILLIS;
        };
    due.put(server.name(), loop.elapsedMillis() + wait);
  }
}
