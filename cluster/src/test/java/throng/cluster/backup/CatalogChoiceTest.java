package throng.cluster.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import throng.cluster.admin.StorageHeads;
import throng.model.Bounds;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.ClockSource;
import throng.model.EpochTotals;
import throng.model.Epochs;
import throng.model.Manifest;
import throng.model.ManifestId;
import throng.model.Node;
import throng.model.OperatorChange;
import throng.model.Parameters;
import throng.model.Revocations;
import throng.model.Role;
import throng.model.RuleChange;
import throng.model.Signed;
import throng.model.Source;
import throng.protocol.BackupProtocol.Tip;

class CatalogChoiceTest {
  private static final Parameters PARAMETERS =
      Parameters.defaults(new Bounds(10, 45, 11, 46), ClockSource.FEED);

  private static final Node SERVER = new Node("s1", Role.STORAGE, "a", 1, "", false, false);

  private final Signed backup = signed(catalog(2, k(40)));

  @Test
  void aBackupFromBetweenTwoSetsOfAnOlderBuildIsRestoredWithTheSecond() throws IOException {
    Catalog second = catalog(3, k(30));
    Signed signed = signed(second);

    assertThat(choice(second, 0, null).newest(List.of(backup, signed))).containsSame(signed);
  }

  @Test
  void soItIsIfThatHourWasSetOnceMoreAfterTheUpgrade() throws IOException {
    Catalog third = catalog(4, k(30), k(50));
    Signed signed = signed(third);

    assertThat(choice(third, 0, null).newest(List.of(backup, signed))).containsSame(signed);
  }

  @Test
  void butNotIfThatHourWasFirstSetAfterIt() {
    Catalog other = catalog(4, k(20), k(30));

    assertThatIOException()
        .isThrownBy(() -> choice(other, 0, null).newest(List.of(backup)))
        .withMessageContaining("would undo");
  }

  @Test
  void aFolderThatLacksTheBackupsSettingIsRefused() {
    Catalog other = catalog(3);

    assertThatIOException()
        .isThrownBy(() -> choice(other, 0, null).newest(List.of(backup)))
        .withMessageContaining("would undo");
  }

  @Test
  void soIsALaterVersionThatNeverHadTheBackupsSourceSettings() throws IOException {
    List<OperatorChange> trail = List.of(new OperatorChange(1, "ann", "set the source west"));
    Source west = Source.named("west", null);
    Signed saved =
        signed(catalog(2).withSource(west.withMinPhones(500)).with(CatalogPart.AUDIT, trail));
    Catalog emptied = catalog(3).withSource(west);
    Catalog setBack = emptied.with(CatalogPart.AUDIT, trail);

    assertThatIOException()
        .isThrownBy(() -> choice(emptied, 0, saved).newest(List.of(saved, signed(emptied))))
        .withMessageContaining("would undo");
    assertThat(choice(setBack, 0, saved).newest(List.of(saved, signed(setBack))))
        .map(StorageHeads::catalogIn)
        .contains(setBack);
  }

  @Test
  void twoHistoriesThatEachSetTheSameHourAreNotTakenForOne() {
    Catalog live = catalog(2, k(20), k(40));
    Catalog other = catalog(3, k(20), k(30));
    Signed signed = signed(other);

    assertThatIOException()
        .isThrownBy(() -> choice(live, 0, null).newest(List.of(signed)))
        .withMessageContaining("would undo");
  }

  @ParameterizedTest(name = "changed before the backup: {0}")
  @ValueSource(booleans = {true, false})
  void aFoldersChangeIsLeftOutIfTheBackupsEpochsWereMadeWithoutIt(boolean changed)
      throws IOException {
    Signed saved = changed ? signed(catalog(2)) : null;
    Catalog folders = catalog(3, k(20), k(40));
    Signed later = signed(folders);
    List<Signed> both = Stream.concat(Stream.ofNullable(saved), Stream.of(later)).toList();

    assertThat(choice(folders, 359, saved).newest(both)).containsSame(later);
    assertThat(choice(folders, 360, saved).newest(both)).isEqualTo(Optional.ofNullable(saved));
  }

  @Test
  void soItIsIfTheRunningClustersWere() throws IOException {
    Signed live = signed(catalog(2));
    Catalog folders = catalog(3, k(20), k(40));
    Tip tip = new Tip(new Signed(manifest(400).encode(), new byte[64]), live, 2, true);
    StorageHeads storage = new StorageHeads(folders, Map.of(SERVER, tip), "");

    assertThat(
            new CatalogChoice(folders, Optional.empty(), storage, PARAMETERS, manifest(0), live)
                .newest(List.of(live, signed(folders))))
        .containsSame(live);
  }

  @Test
  void itsRevocationsAreNotLeftOut() {
    Signed saved = signed(catalog(2));
    Catalog folders = revoking(catalog(3, k(20), k(40)));
    StorageHeads empty =
        new StorageHeads(folders, Map.of(SERVER, new Tip(null, null, 2, true)), "");
    CatalogChoice choice =
        new CatalogChoice(folders, Optional.empty(), empty, PARAMETERS, manifest(400), saved);

    assertThatIOException()
        .isThrownBy(() -> choice.newest(List.of(saved, signed(folders))))
        .withMessageContaining("knows of later changes");
  }

  @Test
  void aRevocationThatWasMadeAfterARestoreOutlastsTheFoldersHigherVersion() throws IOException {
    Signed rival = signed(revoking(catalog(3, k(40))));

    assertThat(chosenBeside(rival, signed(catalog(5, k(40), k(50))))).containsSame(rival);
  }

  @Test
  void oneThatWasMadeOnEmptyDisksDoesNotHinderTheRestore() throws IOException {
    Signed folders = signed(catalog(5, k(40), k(50)));

    assertThat(chosenBeside(signed(revoking(catalog(3))), folders)).containsSame(folders);
  }

  private Optional<Signed> chosenBeside(Signed rival, Signed folders) throws IOException {
    Catalog known = StorageHeads.catalogIn(folders);
    StorageHeads empty = new StorageHeads(known, Map.of(SERVER, new Tip(null, null, 1, true)), "");
    return new CatalogChoice(known, Optional.of(rival), empty, PARAMETERS, manifest(0), backup)
        .newest(List.of(backup, folders));
  }

  private static Catalog revoking(Catalog catalog) {
    return new Revocations(Set.of("edge"), Set.of()).applyTo(catalog);
  }

  private static CatalogChoice choice(Catalog known, long backedUp, Signed saved) {
    return new CatalogChoice(
        known,
        Optional.empty(),
        new StorageHeads(known, Map.of(), ""),
        PARAMETERS,
        manifest(backedUp),
        saved);
  }

  private static Manifest manifest(long epoch) {
    return Manifest.of(
        epoch,
        ManifestId.NONE,
        Map.of(),
        EpochTotals.V2.ofGap(PARAMETERS.initialRules()),
        Epochs.NONE);
  }

  private static Signed signed(Catalog catalog) {
    return new Signed(catalog.encode(), new byte[64]);
  }

  private static RuleChange k(int k) {
    return new RuleChange(
        360, PARAMETERS.bounds(), k, PARAMETERS.carryMillis(), PARAMETERS.retentionMillis());
  }

  private static Catalog catalog(long version, RuleChange... changes) {
    return new Catalog(
        version, List.of(), List.of(), List.of(), List.of(), List.of(), List.of(changes));
  }
}
