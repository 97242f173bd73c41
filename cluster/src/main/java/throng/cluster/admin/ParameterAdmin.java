package throng.cluster.admin;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import throng.cluster.admin.ClusterStatus.Member;
import throng.index.zones.TimeZones;
import throng.index.zones.ZoneDatabase;
import throng.model.Build;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.Epochs;
import throng.model.IdKind;
import throng.model.OptOutChoice;
import throng.model.Parameters;
import throng.model.Place;
import throng.model.Placement;
import throng.model.Role;
import throng.model.RuleChange;
import throng.model.ScaleChange;
import throng.model.ZoneChange;

/** Changes parameters from an hour that has not begun, so that no stored epoch changes meaning. */
public final class ParameterAdmin {
  private static final long SLOTS_PER_HOUR = Placement.SPAN_MILLIS / Epochs.SLOT_MILLIS;

  /** An hour before every report, for a cluster whose time has yet to start. */
  private static final long FIRST_HOUR = -300_000;

  private final AdminClient admin;
  private final Parameters parameters;

  public ParameterAdmin(AdminClient admin) {
    this.admin = admin;
    parameters = admin.parameters();
  }

  /** Whether a change was made before the cluster's time had started. */
  public boolean isFromTheStart(RuleChange change) {
    return change.from() <= firstEpoch(FIRST_HOUR);
  }

  /** Edits the newest values, in place of any change for the same hour, and gives the result. */
  public RuleChange set(UnaryOperator<RuleChange> edit) throws IOException {
    Catalog catalog =
        admin.change(
            current -> {
              long hour = -Math.floorDiv(-current.firstFreeSlot(), SLOTS_PER_HOUR);
              RuleChange last = newest(current.catalog());
              long from = Math.max(last.from(), firstEpoch(Math.max(FIRST_HOUR, hour)));
              CatalogDraft draft = CatalogDraft.after(current.catalog());
              if (last.from() != from) {
                // See Catalog.mayFollow.
                draft.changes().add(last.startingAt(from));
              }
              draft.changes().add(edit.apply(last).startingAt(from));
              return draft;
            });
    awaitSpread(catalog);
    return newest(catalog);
  }

  /** Gives the slot from which the zone holds, which is {@link Place#ALWAYS} if it always did. */
  public long setTimeZone(ZoneId zone) throws IOException {
    Catalog catalog =
        admin.change(
            current -> {
              CatalogDraft draft = CatalogDraft.after(current.catalog());
              if (!current.catalog().timeZone().equals(zone.getId())) {
                checkArgument(
                    TimeZones.of(current.catalog()).named(zone.getId()).isPresent(),
                    "the cluster has no rules for %s; first set time-zone-rules=java",
                    zone);
                List<ZoneChange> all = new ArrayList<>(draft.get(CatalogPart.ZONE_CHANGES));
                long last = lastSlot(all);
                all.add(new ZoneChange(Math.max(last, current.firstFreeSlot()), zone.getId()));
                draft.set(CatalogPart.ZONE_CHANGES, List.copyOf(all));
              }
              return draft;
            });
    awaitSpread(catalog);
    return lastSlot(catalog.get(CatalogPart.ZONE_CHANGES));
  }

  /** Takes a database's rules if they are newer, and gives the catalog that has them. */
  public Catalog updateZoneRules(ZoneDatabase database) throws IOException {
    Catalog catalog =
        admin.change(
            current -> {
              CatalogDraft draft = CatalogDraft.after(current.catalog());
              checkArgument(
                  draft.get(CatalogPart.CLUSTER_VERSION) >= Build.VERSION_7,
                  "time-zone-rules can't be set until 'throng upgrade finish' has been run");
              String own = TimeZones.of(current.catalog()).version();
              checkArgument(
                  database.version().compareTo(own) >= 0,
                  "this Java has the time zone rules %s, and the cluster has %s; set JAVA_HOME to a newer Java",
                  database.version(),
                  own);
              draft.set(
                  CatalogPart.ZONE_CHANGES,
                  database.updated(current.catalog(), current.firstFreeSlot()));
              return draft;
            });
    awaitSpread(catalog);
    return catalog;
  }

  /** Takes one factor, or one for each zone, and gives all the cluster's scales. */
  public List<ScaleChange> setScale(List<Double> factors, List<String> zones) throws IOException {
    Catalog catalog =
        admin.change(
            current -> {
              CatalogDraft draft = CatalogDraft.after(current.catalog());
              checkArgument(
                  draft.get(CatalogPart.CLUSTER_VERSION) >= ScaleChange.FIRST_VERSION,
                  "scale can't be set until 'throng upgrade finish' has been run");
              List<ScaleChange> all = new ArrayList<>(draft.get(CatalogPart.SCALES));
              List<String> drawn = zones.equals(ScaleChange.zonesAfter(all)) ? List.of() : zones;
              ScaleChange last =
                  Iterables.getLast(all, new ScaleChange(Place.ALWAYS, List.of(), drawn));
              if (!last.factors().equals(factors) || !drawn.isEmpty()) {
                all.add(
                    new ScaleChange(
                        Math.max(last.fromSlot(), current.firstFreeSlot()), factors, drawn));
                draft.set(CatalogPart.SCALES, List.copyOf(all));
              }
              return draft;
            });
    awaitSpread(catalog);
    return catalog.get(CatalogPart.SCALES);
  }

  private static long lastSlot(List<ZoneChange> all) {
    return all.isEmpty() ? Place.ALWAYS : Iterables.getLast(all).fromSlot();
  }

  /** Returns the kind that the cluster had. It works at any version, and with any release. */
  public IdKind setIds(IdKind ids) throws IOException {
    IdKind before = IdKind.of(parameters, admin.catalog());
    admin.note(ids.statement());
    Catalog catalog = admin.catalog();
    if (catalog.get(CatalogPart.CLUSTER_VERSION) >= IdKind.FIRST_VERSION) {
      setAtOnce(CatalogPart.IDS, ids);
    } else {
      awaitSpread(catalog);
    }
    return before;
  }

  /** Takes the file's path on every proxy, or an empty one for no list. */
  public void setOptOut(String path) throws IOException {
    long now = admin.endpoint().loop().wallMillis();
    awaitSpread(
        admin.change(
            current -> {
              checkArgument(
                  path.isEmpty() || IdKind.of(parameters, current.catalog()).isStated(),
                  "to take an opt-out list, %s",
                  IdKind.MUST_BE_STATED);
              return CatalogDraft.after(OptOutChoice.choose(current.catalog(), path, now));
            }));
  }

  /** Takes a tile address, a GeoJSON file's path on every gateway, or an empty one for none. */
  public void setBaseMap(String source) throws IOException {
    setAtOnce(CatalogPart.BASE_MAP, source);
  }

  public void setBaseMapCredit(String credit) throws IOException {
    setAtOnce(CatalogPart.BASE_MAP_CREDIT, credit);
  }

  private <T> void setAtOnce(CatalogPart<T> part, T value) throws IOException {
    Catalog catalog =
        admin.change(
            current -> {
              CatalogDraft draft = CatalogDraft.after(current.catalog());
              draft.set(part, value);
              return draft;
            });
    awaitSpread(catalog);
  }

  private void awaitSpread(Catalog catalog) throws IOException {
    // Gateways hear of it from storage, which may be full until a shorter retention makes room.
    admin.awaitSpread(
        catalog,
        List.of(Role.PROXY, Role.GATEWAY),
        member ->
            member.node().role() == Role.GATEWAY
                && admin.ask(catalog.nodes(Role.STORAGE)).stream().noneMatch(Member::ready));
  }

  private RuleChange newest(Catalog catalog) {
    return catalog.changeAt(parameters, Long.MAX_VALUE);
  }

  private long firstEpoch(long hour) {
    return parameters.epochs().at(hour * Placement.SPAN_MILLIS);
  }
}
