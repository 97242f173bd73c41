package throng.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** A catalog follows another only if it takes none of that one's changes back. */
class CatalogLineageTest {
  private static final Node SERVER = new Node("s1", Role.STORAGE, "a", 1, "", false, false);
  private static final Place QUAY = new Place(1, "Quay", "shape", 5, Place.FOREVER);

  @Test
  void aSettingIsKeptEvenWhereAnotherReplacesIt() {
    Catalog earlier = withChanges(2, k(40));

    assertThat(withChanges(9).follows(earlier)).isFalse();
    assertThat(withChanges(9, k(20)).follows(earlier)).isFalse();
    assertThat(withChanges(9, k(40), k(30)).follows(earlier)).isTrue();
    assertThat(Catalog.standing(List.of(k(40), k(30)))).containsExactly(k(30));
  }

  @Test
  void anOlderBuildMayHaveDeletedTheLastSettingButOnlyForAnotherOfItsHour() {
    Catalog earlier = withChanges(2, k(40));
    Parameters parameters = Parameters.defaults(new Bounds(10, 45, 11, 46), ClockSource.FEED);

    assertThat(withChanges(3, k(30)).mayFollow(earlier, parameters)).isTrue();
    assertThat(withChanges(3).mayFollow(earlier, parameters)).isFalse();
    assertThat(withChanges(3, k(30).startingAt(720)).mayFollow(earlier, parameters)).isFalse();
    assertThat(withChanges(2, k(30)).mayFollow(earlier, parameters)).isFalse();
  }

  @Test
  void aNodeStaysWhereItIsUntilItIsRevoked() {
    Catalog earlier = withNodes(2, List.of(), SERVER);
    Node elsewhere = new Node("s1", Role.STORAGE, "b", 1, "", false, false);
    Node draining = new Node("s1", Role.STORAGE, "a", 1, "", false, true);

    assertThat(withNodes(9, List.of()).follows(earlier)).isFalse();
    assertThat(withNodes(9, List.of(), elsewhere).follows(earlier)).isFalse();
    assertThat(withNodes(9, List.of(), draining).follows(earlier)).isTrue();
    assertThat(withNodes(9, List.of("s1")).follows(earlier)).isTrue();
  }

  @Test
  void aPlaceStaysRetired() {
    assertThat(with(9, QUAY.retiredAt(7)).follows(with(2, QUAY))).isTrue();
    assertThat(with(9, QUAY).follows(with(2, QUAY.retiredAt(7)))).isFalse();
    assertThat(with(9, QUAY.retiredAt(8)).follows(with(2, QUAY.retiredAt(7)))).isFalse();
  }

  private static RuleChange k(int k) {
    return new RuleChange(360, new Bounds(10, 45, 11, 46), k, 0, 3_600_000);
  }

  private static Catalog withChanges(long version, RuleChange... changes) {
    return new Catalog(
        version, List.of(), List.of(), List.of(), List.of(), List.of(), List.of(changes));
  }

  private static Catalog withNodes(long version, List<String> revoked, Node... nodes) {
    return new Catalog(version, List.of(nodes), List.of(), List.of(), revoked);
  }

  private static Catalog with(long version, Place place) {
    return new Catalog(version, List.of(), List.of(place), List.of(), List.of());
  }
}
