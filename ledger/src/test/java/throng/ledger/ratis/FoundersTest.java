package throng.ledger.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import throng.ledger.log.MemberConfiguration;

class FoundersTest {
  @Test
  void anOldLogsCatalogDoesNotDisplaceTheOneThatRevokedItsVoters() {
    MemberConfiguration old = voters("a", "x", "y");
    Founders founders = new Founders("a", old, Set.of("x", "y")::contains);

    founders.hearOf(voters("a", "b", "c"));
    founders.hearOf(old);
    assertThat(founders.get()).isEqualTo(voters("a", "b", "c"));

    founders.hearOf(voters("a", "b", "c", "d"));
    assertThat(founders.get()).isEqualTo(voters("a", "b", "c", "d"));
  }

  private static MemberConfiguration voters(String... names) {
    return new MemberConfiguration(
        Maps.toMap(List.of(names), name -> name + ":1"), Map.of(), Map.of());
  }
}
