package throng.cli;

import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.library.dependencies.SliceAssignment;
import com.tngtech.archunit.library.dependencies.SliceIdentifier;
import org.junit.jupiter.api.Test;

class NoPackageCyclesTest {
  /** The frozen readers of a package's earlier formats are a part of that package. */
  private static final class Packages implements SliceAssignment {
    @Override
    public SliceIdentifier getIdentifierOf(JavaClass type) {
      return SliceIdentifier.of(type.getPackageName().replaceFirst("\\.legacy$", ""));
    }

    @Override
    public String getDescription() {
      return "packages";
    }
  }

  @Test
  void noPackageDependsOnItselfThroughOthers() {
    JavaClasses product =
        new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("throng");

    assertThat(product)
        .extracting(JavaClass::getPackageName)
        .contains("throng.proxy.sealing", "throng.index.counts", "throng.cluster.admin");
    slices().assignedFrom(new Packages()).should().beFreeOfCycles().check(product);
  }
}
