package throng.cli;

import static java.time.temporal.ChronoUnit.SECONDS;

import com.fasterxml.jackson.databind.node.ArrayNode;
import java.io.IOException;
import java.time.Instant;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import throng.cli.command.ClusterCommand;
import throng.cli.command.OutputOption;
import throng.cluster.admin.AdminClient;
import throng.cluster.admin.AuditAdmin;
import throng.model.Json;
import throng.model.OperatorChange;

/** {@code throng audit}. */
@Command(name = "audit", description = "List the operators' changes: when, who and what.")
final class AuditCommand extends ClusterCommand {
  @Mixin private OutputOption output;

  @Override
  public void run() throws IOException {
    ArrayNode json = Json.MAPPER.createArrayNode();
    Table table = new Table("WHEN", "WHO", "WHAT");
    try (AdminClient admin = AdminClient.open(dir())) {
      for (OperatorChange change : new AuditAdmin(admin).list()) {
        String time = Instant.ofEpochMilli(change.timeMillis()).truncatedTo(SECONDS).toString();
        json.addObject()
            .put("time", time)
            .put("operator", change.operator())
            .put("change", change.what());
        table.add(time, change.operator(), change.what());
      }
    }
    output.print(json, table.toString());
  }
}
