package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;
import static throng.model.CatalogPart.AUDIT;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.ClockSource;
import throng.model.Epochs;
import throng.model.KeyScope;
import throng.model.OperatorChange;
import throng.model.PartnerKey;
import throng.model.Place;
import throng.model.PrivacyRecords;
import throng.model.Role;
import throng.net.rpc.RpcMethod;
import throng.protocol.AdminProtocol;

class AuditTrailTest {
  private final ProxyCluster cluster = new ProxyCluster(1, 3, 10_000, ClockSource.WALL);
  private final Catalog first = cluster.world.catalog();

  @BeforeEach
  void start() {
    cluster.world.runFor(5000);
  }

  @Test
  void theProxyWritesWhoDidWhatAndWhenWhateverTrailIsProposed() {
    long start = cluster.world.nowMillis();
    KeyScope scope = new KeyScope("", List.of("Square"), 86_400_000, 0, 0, List.of());
    Catalog second = call("day-shift", AdminProtocol.PROPOSE, withKey(2, scope));
    Catalog forged =
        second
            .withVersion(3)
            .with(CatalogPart.TIME_ZONE, "Europe/Rome")
            .with(AUDIT, List.of(new OperatorChange(0, "nobody", "changed nothing")));
    call("night-shift", AdminProtocol.PROPOSE, forged);
    Catalog last =
        call("on-call", AdminProtocol.NOTE, new AdminProtocol.Note(4, "restored a backup"));

    assertThat(last.get(AUDIT))
        .allMatch(
            line -> line.timeMillis() >= start && line.timeMillis() <= cluster.world.nowMillis())
        .extracting(OperatorChange::operator, OperatorChange::what)
        .containsExactly(
            tuple("day-shift", "added key transit (history 1d, places Square)"),
            tuple("night-shift", "set timeZone to \"Europe/Rome\""),
            tuple("on-call", "restored a backup"));
  }

  @Test
  void aKeysScopeCannotBeChanged() {
    call(
        "one",
        AdminProtocol.PROPOSE,
        withKey(2, new KeyScope("", List.of(), 60_000, 0, 0, List.of())));

    assertThatThrownBy(() -> call("two", AdminProtocol.PROPOSE, withKey(3, KeyScope.UNLIMITED)))
        .hasMessageContaining("scope can't be changed");
  }

  @Test
  void aLongTrailKeepsItsNewestLines() {
    List<OperatorChange> trail =
        new ArrayList<>(
            Collections.nCopies(10_000, OperatorChange.of(1, "operator", "x".repeat(80))));
    trail.add(OperatorChange.of(2, "operator", "y".repeat(5000)));

    assertThat(OperatorChange.kept(trail))
        .hasSizeBetween(5000, 7000)
        .last()
        .extracting(OperatorChange::what)
        .isEqualTo("y".repeat(1000) + "...");
  }

  @Test
  void oneOperatorsManyChangesDoNotEraseAnothers() {
    List<OperatorChange> trail =
        new ArrayList<>(List.of(OperatorChange.of(1, "quiet", "added key bus")));
    trail.addAll(Collections.nCopies(10_000, OperatorChange.of(2, "busy", "x".repeat(80))));

    assertThat(OperatorChange.kept(trail).get(0)).isEqualTo(trail.get(0));
  }

  @Test
  void operatorsShareATrailThatIsMerged() {
    List<OperatorChange> trail =
        new ArrayList<>(List.of(OperatorChange.of(1, "quiet", "added key bus")));
    IntStream.range(2, 1000)
        .forEach(time -> trail.add(OperatorChange.of(time, "busy", "x".repeat(1000))));
    Catalog early = first.with(AUDIT, trail.subList(0, 600));
    PrivacyRecords records = PrivacyRecords.of(early);

    Catalog merged = records.applyTo(early.with(AUDIT, trail.subList(400, 999)), 0);

    assertThat(merged.get(AUDIT).get(0).operator()).isEqualTo("quiet");
    assertThat(merged.get(AUDIT)).hasSizeLessThan(800).containsAll(trail.subList(400, 999));
    assertThat(records.addTo(merged)).isFalse();
  }

  @Test
  void aCatalogThatPlacesHaveFilledStillTakesEveryOtherChange() {
    Place square = ProxyCluster.SQUARE;
    String padded = square.shape() + " ".repeat((4 << 20) - first.encode().length - 500);
    long slot = cluster.world.nowMillis() / Epochs.SLOT_MILLIS + 2;
    List<Place> places = List.of(square, new Place(2, "Park", padded, slot, Place.FOREVER));
    call(
        "one",
        AdminProtocol.PROPOSE,
        cluster.ofItsVersion(new Catalog(2, first.nodes(), places, List.of(), List.of())));

    List<String> revoked = new ArrayList<>();
    Catalog last = first;
    for (int version = 3; version < 9; version++) {
      revoked.add("x".repeat(60) + version);
      Catalog next = new Catalog(version, first.nodes(), places, List.of(), revoked);
      last = call("op" + version, AdminProtocol.PROPOSE, cluster.ofItsVersion(next));
    }

    assertThat(last.encode()).hasSizeGreaterThan(4 << 20);
    assertThat(last.revoked()).isEqualTo(revoked);
    assertThat(last.get(AUDIT)).hasSize(7);
  }

  private Catalog withKey(long version, KeyScope scope) {
    PartnerKey key = new PartnerKey("transit", PartnerKey.hashOf("secret"), 1, 1, false, scope);
    return cluster.ofItsVersion(
        new Catalog(version, first.nodes(), first.places(), List.of(key), List.of()));
  }

  private <Q> Catalog call(String operator, RpcMethod<Q, AdminProtocol.Current> method, Q request) {
    var network = cluster.world.client(operator, Role.OPERATOR).network();
    return cluster
        .world
        .await(network.call(cluster.proxies.get(0).node(), method, request, 5000))
        .catalog();
  }
}
