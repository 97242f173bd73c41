package throng.proxy.decisions;

import java.util.HashSet;
import java.util.Set;
import throng.model.Catalog;
import throng.model.SourceNames;

/** The numbers by which coverage knows feeds' certificates. Revoking one closes its sources. */
public final class Certificates {
  /** Stands for the certificates of a ledger that was lost. */
  public static final int LOST = 0;

  /** The size of a catalog, which tells a later {@code cert revoke} from a {@code node remove}. */
  public record Mark(int revoked, int nodes) {
    public static Mark of(Catalog catalog) {
      return new Mark(catalog.revoked().size(), catalog.nodes().size());
    }
  }

  private Certificates() {}

  /** It is also the source of that certificate's JSON requests. */
  public static int number(String name) {
    return SourceNames.number(name);
  }

  /** Any that was revoked since the mark is taken for {@link #LOST} too. */
  public static Set<Integer> revoked(Catalog catalog, Mark since) {
    Set<Integer> numbers = new HashSet<>();
    catalog.revoked().forEach(name -> numbers.add(number(name)));
    Mark now = Mark.of(catalog);
    if (now.revoked - since.revoked > Math.max(0, since.nodes - now.nodes)) {
      numbers.add(LOST);
    }
    return numbers;
  }
}
