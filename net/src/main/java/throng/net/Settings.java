package throng.net;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import throng.model.Catalog;
import throng.model.Json;
import throng.model.Parameters;

/**
 * The {@value #FILE} in the folder of a node, a feed or an operator, beside its credentials.
 *
 * @param name the name in this folder's certificate
 * @param catalog the catalog when the folder was written; newer ones come from the cluster
 * @param listen the address that a node binds; empty for its host in the catalog
 * @param routes where to dial instead, from {@code host:port} to {@code host:port}, as behind NAT
 * @param clockOffsetMillis added to this machine's wall clock, for fault tests
 */
public record Settings(
    String name,
    Parameters parameters,
    Catalog catalog,
    String listen,
    Map<String, String> routes,
    long clockOffsetMillis) {
  public static final String FILE = "settings.json";

  public Settings {
    routes = Map.copyOf(routes);
  }

  /** Throws an {@link IllegalArgumentException} that lists the file's problems, a line each. */
  public static Settings read(Path folder) throws IOException {
    return SettingsReader.read(folder.resolve(FILE));
  }

  public void write(Path folder) throws IOException {
    write(folder, this);
  }

  /** Leaves the rest of the file as it is, since an older release may still run from the folder. */
  public static void replaceCatalog(Path folder, Catalog catalog) throws IOException {
    ObjectNode json = Json.read(Files.readAllBytes(folder.resolve(FILE)), ObjectNode.class);
    write(folder, json.putPOJO("catalog", catalog));
  }

  private static void write(Path folder, Object json) throws IOException {
    DurableFiles.write(
        folder.resolve(FILE), Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsBytes(json));
  }
}
