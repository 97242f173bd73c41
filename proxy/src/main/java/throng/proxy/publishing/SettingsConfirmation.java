package throng.proxy.publishing;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import throng.net.DurableFiles;

/**
 * The operator's word that a proxy's settings have the catalog of the stored epochs. A lost ledger
 * needs it if no server has a catalog, and the newest manifest is too old to name one. It also
 * gives up {@link UnprovenRecords}.
 */
public final class SettingsConfirmation {
  static final String REQUEST =
      "it can't tell which places and keys the stored epochs have, since an earlier release wrote"
          + " them, and no storage server that answers has a catalog. Restore a backup. Or, if this"
          + " proxy's settings.json has the cluster's last change, run"
          + " 'throng node recover NAME --settings'";

  private static final String FILE = "settings-confirmed";
  private static final Logger LOG = LoggerFactory.getLogger(SettingsConfirmation.class);

  private SettingsConfirmation() {}

  /** Leaves it in a proxy's data folder, whether or not the proxy runs. */
  public static void write(Path data) throws IOException {
    DurableFiles.write(DurableFiles.createFolders(data).resolve(FILE), new byte[0]);
  }

  /** A confirmation is for one occasion. */
  static void remove(Path data) {
    try {
      Files.deleteIfExists(data.resolve(FILE));
    } catch (IOException e) {
      LOG.warn("can't delete {}: {}", data.resolve(FILE), e.toString());
    }
  }

  static boolean isIn(Path data) {
    return Files.exists(data.resolve(FILE));
  }
}
