package throng.proxy.decisions;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.google.common.io.Resources;
import java.io.IOException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import throng.model.Catalog;
import throng.model.Manifest;

/**
 * The ledger stores its records by their components' names, and refuses one that it does not know.
 * No fixture's cluster writes them all, since some need full disks or an overload.
 */
class LedgerNamesTest {
  private final Set<String> names = new TreeSet<>();

  @Test
  void everyNameThatVersion7StoresIsStillRead() throws IOException {
    for (JsonSubTypes.Type kind : LedgerEntry.class.getAnnotation(JsonSubTypes.class).value()) {
      collect(kind.name(), kind.value());
    }
    collect("state", LedgerState.class);

    assertThat(names)
        .containsAll(Resources.readLines(Resources.getResource("0.7.0/ledger-names.txt"), UTF_8));
  }

  private void collect(String path, Type type) {
    if (type instanceof ParameterizedType generic) {
      for (Type element : generic.getActualTypeArguments()) {
        collect(path + "[]", element);
      }
    } else if (type instanceof Class<?> plain && isListed(path, plain)) {
      if (plain.isEnum()) {
        for (Object value : plain.getEnumConstants()) {
          names.add(path + " " + ((Enum<?>) value).name());
        }
      } else if (plain.isRecord() && plain.getRecordComponents().length > 0) {
        for (RecordComponent part : plain.getRecordComponents()) {
          collect(path + "." + part.getName(), part.getGenericType());
        }
      } else {
        names.add(path + " " + plain.getSimpleName());
      }
    } else {
      names.add(path);
    }
  }

  /** Manifests and catalogs have formats of their own. A decision is listed once, in its entry. */
  private static boolean isListed(String path, Class<?> type) {
    return type != Manifest.class
        && type != Catalog.class
        && (type != Decision.class || path.equals("release.decision"));
  }
}
