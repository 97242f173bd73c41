package throng.rivals.privacy;

import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import throng.cloak.Cloak;
import throng.cloak.Cloaked;
import throng.cloak.Tally;
import throng.model.Parameters;
import throng.model.Place;
import throng.proxy.places.VisitLog;
import throng.proxy.wire.Arrivals;
import throng.proxy.wire.HeldRows;

/** The cloak and the place counts that proxies run. */
record ThrongScheme(Parameters parameters) implements Scheme {
  private static final Place PLACE = new Place(1, "a place", "", Place.ALWAYS, Place.FOREVER);

  @Override
  public Release release(List<Tally> tallies, @Nullable Release previous) {
    Cloaked cloaked =
        Cloak.apply(parameters, tallies, previous == null ? null : previous.objects());
    return new Release(cloaked.objects(), cloaked.rest());
  }

  @Override
  public boolean explains(int users, int before, int now) {
    int spare = users - now;
    return spare >= (now > before ? parameters.margin() : 0)
        && spare < parameters.k() + (now < before ? 0 : parameters.margin());
  }

  @Override
  public List<Integer> newSince(List<LongSet> slots) {
    List<Arrivals> chain = new ArrayList<>();
    for (int slot = 0; slot < slots.size(); slot++) {
      HeldRows rows = new HeldRows(new byte[slots.get(slot).size() * HeldRows.BYTES]);
      int row = 0;
      for (long phone : slots.get(slot)) {
        rows.set(row++, phone, 0, PLACE.id());
      }
      long lastEpoch = (slot + 1L) * parameters.epochs().perSlot() - 1;
      chain.add(0, new Arrivals(lastEpoch, 0, 0, 0, PLACE.id(), rows.bytes()));
    }
    Arrivals newest = chain.remove(0);
    VisitLog log = new VisitLog(parameters, List.of(PLACE), 0, 0, chain, -1);
    return log.counts(newest).get(0).newSince();
  }
}
