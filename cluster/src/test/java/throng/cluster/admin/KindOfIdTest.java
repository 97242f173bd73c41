package throng.cluster.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.IdKind;
import throng.model.OperatorChange;
import throng.protocol.AdminProtocol.Current;

/** A restore goes back to an earlier catalog, and operators' folders know of later kinds of id. */
class KindOfIdTest extends StubbedCluster {
  private static final IdKind TEXT = IdKind.parse("text");
  private static final IdKind IMEI = IdKind.parse("imei");
  private static final IdKind NUMBER = IdKind.parse("number IT");
  private static final String LIST = "/etc/throng/opt-outs.txt";

  @TempDir Path folders;

  @BeforeEach
  void start() throws IOException {
    for (String proxy : List.of("proxy-1", "proxy-2", "proxy-3")) {
      run(proxy, () -> catalog, () -> new Current(catalog, 0), this::decideWithOwnTrail);
    }
  }

  /** As a real proxy, it takes no proposed trail, and adds a line to its own. */
  private Current decideWithOwnTrail(Catalog next) {
    OperatorChange line = OperatorChange.of(noteMillis + next.version(), "operator", "a change");
    return decide(
        next.with(
            CatalogPart.AUDIT,
            ImmutableList.<OperatorChange>builder()
                .addAll(catalog.get(CatalogPart.AUDIT))
                .add(line)
                .build()));
  }

  @ParameterizedTest(name = "the backup states a kind: {0}")
  @ValueSource(booleans = {true, false})
  void aFolderHandsOnTheKindBeforeItsList(boolean stated) throws IOException {
    if (stated) {
      stateFrom("first", TEXT);
    }
    Catalog backup = catalog;
    Path onCall = stateFrom("on-call", IMEI);
    try (AdminClient admin = AdminClient.open(onCall)) {
      new ParameterAdmin(admin).setOptOut(LIST);
    }
    restore(backup);
    List<IdKind> kindsWithList = new ArrayList<>();
    onProposal =
        next -> {
          if (next.get(CatalogPart.JSON_OPT_OUT).equals(LIST)) {
            kindsWithList.add(kindOf(next));
          }
        };

    assertThat(kindOf(readFrom(onCall))).isEqualTo(IMEI);
    assertThat(kindsWithList).containsOnly(IMEI);
    assertThat(kindOf(catalog.withoutTrail())).isEqualTo(IMEI);
    long version = catalog.version();
    assertThat(readFrom(onCall).version()).isEqualTo(version);
  }

  @ParameterizedTest(name = "the later folder comes first: {0}")
  @ValueSource(booleans = {true, false})
  void theLaterOfTwoFoldersKindsHolds(boolean laterFirst) throws IOException {
    stateFrom("first", TEXT);
    Catalog backup = catalog;
    Path earlier = stateFrom("earlier", NUMBER);
    Path later = stateFrom("later", IMEI);
    restore(backup);

    readFrom(laterFirst ? later : earlier);
    assertThat(kindOf(readFrom(laterFirst ? earlier : later))).isEqualTo(IMEI);
  }

  @Test
  void anOldFolderUndoesNoLaterStatementEvenIfItsClockWasAhead() throws IOException {
    noteMillis = 1000;
    Path old = stateFrom("old", TEXT);
    noteMillis = 0;
    stateFrom("new", IMEI);
    assertThat(kindOf(readFrom(old))).isEqualTo(IMEI);
  }

  private void restore(Catalog backup) {
    catalog = backup;
    noteMillis += 1000;
  }

  /** From a new copy of the operator's folder. */
  private Path stateFrom(String name, IdKind kind) throws IOException {
    Path copy = Files.createDirectory(folders.resolve(name));
    for (Path file : MoreFiles.listFiles(dir.resolve("operator"))) {
      Files.copy(file, copy.resolve(file.getFileName()));
    }
    try (AdminClient admin = AdminClient.open(copy)) {
      new ParameterAdmin(admin).setIds(kind);
    }
    return copy;
  }

  private static Catalog readFrom(Path folder) throws IOException {
    try (AdminClient admin = AdminClient.open(folder)) {
      return admin.catalog();
    }
  }

  private IdKind kindOf(Catalog any) {
    return IdKind.of(cluster.admin().parameters(), any);
  }
}
