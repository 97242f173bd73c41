package throng.cli;

import com.fasterxml.jackson.databind.node.ArrayNode;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import throng.cli.command.ClusterCommand;
import throng.cli.command.OutputOption;
import throng.cluster.admin.AdminClient;
import throng.cluster.admin.KeyAdmin;
import throng.model.Json;
import throng.model.KeyScope;
import throng.model.PartnerKey;

/** {@code throng key}. */
@Command(
    name = "key",
    description = "Create, list and revoke partners' keys.",
    subcommands = {KeyCommands.Create.class, KeyCommands.Show.class, KeyCommands.Revoke.class})
final class KeyCommands {
  @Command(name = "create", description = "Print a new key. It can't be shown again.")
  static final class Create extends ClusterCommand {
    @Parameters(paramLabel = "NAME", description = "Whose key it is, for the audit log.")
    private String name;

    @Option(
        names = "--rate",
        paramLabel = "N",
        description = "Requests a second, at each gateway. Default: ${DEFAULT-VALUE}.")
    private double rate = KeyAdmin.DEFAULT_REQUESTS_PER_SECOND;

    @Option(
        names = "--cost",
        paramLabel = "N",
        description = "Work a second, in small counts, at each gateway. Default: ${DEFAULT-VALUE}.")
    private double cost = KeyAdmin.DEFAULT_COST_PER_SECOND;

    @Mixin private ScopeOptions scope;
    @Mixin private OutputOption output;

    @Override
    public void run() throws IOException {
      try (AdminClient admin = AdminClient.open(dir())) {
        KeyAdmin.Created key =
            new KeyAdmin(admin)
                .create(
                    name,
                    rate,
                    cost,
                    scope.read(
                        admin.parameters().epochs(), admin.sheets().places(admin.catalog())));
        OutputOption.noteUnreached(key.unreached());
        key.delay().ifPresent(OutputOption::note);
        output.print(
            Json.MAPPER.createObjectNode().put("name", name).put("key", key.secret()),
            key.secret());
      }
    }
  }

  @Command(name = "list", description = "List the keys and their limits.")
  static final class Show extends ClusterCommand {
    @Mixin private OutputOption output;

    @Override
    public void run() throws IOException {
      ArrayNode json = Json.MAPPER.createArrayNode();
      Table table;
      try (AdminClient admin = AdminClient.open(dir())) {
        List<PartnerKey> keys = admin.catalog().keys();
        String flows = keys.stream().anyMatch(key -> key.scope().flows()) ? "FLOWS" : "";
        table = new Table("KEY", "RATE", "COST", "STATE", flows, "SCOPE");
        for (PartnerKey key : keys) {
          KeyScope scope = key.scope();
          boolean expired = scope.expiredAt(System.currentTimeMillis());
          json.addObject()
              .put("name", key.name())
              .put("rate", key.requestsPerSecond())
              .put("cost", key.costPerSecond())
              .put("revoked", key.revoked())
              .put("expired", expired)
              .put("flows", scope.flows())
              .putPOJO("scope", scope.limits());
          table.add(
              key.name(),
              Values.text(key.requestsPerSecond()),
              Values.text(key.costPerSecond()),
              key.revoked() ? "revoked" : expired ? "expired" : "active",
              scope.flows() ? "yes" : "",
              String.join(", ", scope.limits()));
        }
      }
      output.print(json, table.toString());
    }
  }

  @Command(name = "revoke", description = "Revoke a key, and return when gateways refuse it.")
  static final class Revoke extends ClusterCommand {
    @Parameters(paramLabel = "NAME", description = "The key's name.")
    private String name;

    @Override
    public void run() throws IOException {
      try (AdminClient admin = AdminClient.open(dir())) {
        OutputOption.noteUnreached(new KeyAdmin(admin).revoke(name));
      }
      System.out.println("Revoked " + name);
    }
  }
}
