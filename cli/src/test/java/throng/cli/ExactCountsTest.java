package throng.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import throng.proxy.wire.PlotCounts;
import throng.proxy.wire.TileCounts;

/** What storage is told of completeness depends on no tile's count but through its holdback. */
class ExactCountsTest {
  /** These say nothing of where a phone is. */
  private static final Set<String> OF_NO_TILE = Set.of("sum", "total");

  private final List<JavaAccess<?>> accesses =
      new ClassFileImporter()
              .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
              .importPackages("throng.proxy.sources")
              .stream()
              .<JavaAccess<?>>flatMap(each -> each.getCodeUnitAccessesFromSelf().stream())
              .toList();

  @Test
  void onlyOneClassReadsThem() {
    assertThat(
            accesses.stream()
                .filter(each -> isOf(each, TileCounts.class) || isOf(each, PlotCounts.class))
                .filter(each -> !OF_NO_TILE.contains(each.getName()))
                .map(each -> each.getOriginOwner().getSimpleName()))
        .containsOnly("ExactSums");
  }

  @Test
  void andOnlyItMakesLayersOfThem() {
    Stream<JavaAccess<?>> making =
        accesses.stream()
            .filter(each -> each.getTargetOwner().getSimpleName().equals("Layer"))
            .filter(each -> Set.of("<init>", "plus").contains(each.getName()));

    assertThat(making.map(each -> each.getOriginOwner().getSimpleName()))
        .containsOnly("ExactSums", "Layer");
  }

  private static boolean isOf(JavaAccess<?> access, Class<?> type) {
    return access.getTargetOwner().isEquivalentTo(type);
  }
}
