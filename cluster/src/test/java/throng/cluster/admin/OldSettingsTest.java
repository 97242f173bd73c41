package throng.cluster.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import throng.cluster.NodeAdmin;
import throng.model.Catalog;
import throng.model.Role;
import throng.net.Settings;

/** An operator's settings name proxy-1 and proxy-2, which have been stolen and replaced since. */
class OldSettingsTest extends StubbedCluster {
  @TempDir Path old;
  private Catalog created;
  private volatile Catalog shownByThieves;

  @BeforeEach
  void replaceTwoProxies() throws IOException {
    created = catalog;
    try (var files = Files.list(dir.resolve("operator"))) {
      for (Path file : files.toList()) {
        Files.copy(file, old.resolve(file.getFileName()));
      }
    }
    run("proxy-3");
    run("proxy-1", () -> shownByThieves == null ? catalog : shownByThieves);
    run("proxy-2", () -> shownByThieves == null ? catalog : shownByThieves);
    for (int i = 0; i < 2; i++) {
      new NodeAdmin(cluster.admin())
          .add(
              cluster.folder(),
              new NodeAdmin.Newcomer(Role.PROXY, null, "127.0.0.1", null, "", ""));
    }
    CatalogDraft draft = CatalogDraft.after(catalog);
    draft.revoked().addAll(List.of("proxy-1", "proxy-2"));
    draft.nodes().removeIf(node -> draft.revoked().contains(node.name()));
    catalog = draft.build();
  }

  @ParameterizedTest(name = "they name the true proxies: {0}")
  @ValueSource(booleans = {true, false})
  void twoThievesAreOutnumberedByTheProxiesThatTheThirdNames(boolean trueProxies)
      throws IOException {
    run("proxy-4", "proxy-5");
    shownByThieves = forged(trueProxies ? catalog : created);

    try (AdminClient admin = AdminClient.open(old)) {
      assertThat(admin.catalog()).isEqualTo(catalog);
    }
    assertThat(Settings.read(old).catalog()).isEqualTo(catalog);
  }

  @Test
  void twoThievesDoNotWinATie() throws IOException {
    run("proxy-4");
    shownByThieves = forged(created);

    try (AdminClient admin = AdminClient.open(old)) {
      assertThatIOException().isThrownBy(admin::catalog).withMessageContaining("settings.json");
    }
    assertThat(Settings.read(old).catalog()).isEqualTo(created);
  }

  private static Catalog forged(Catalog like) {
    return new Catalog(1000, like.nodes(), List.of(), List.of(), List.of());
  }
}
