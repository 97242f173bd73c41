package throng.proxy.catalog;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import throng.model.Epochs;
import throng.model.SourceStatus;

/** Writes a line whenever a source starts or stops failing a rule. */
public final class SourceLog {
  private static final Logger LOG = LoggerFactory.getLogger(SourceLog.class);

  private Map<String, List<String>> failed = Map.of();

  /** Takes every source, after each decision. */
  public void note(List<SourceStatus> sources) {
    Map<String, List<String>> now = new HashMap<>();
    for (SourceStatus source : sources) {
      if (source.epoch() == Epochs.NONE) {
        continue;
      }
      List<String> rules =
          source.failures().stream().map(each -> each.rule().word()).distinct().toList();
      now.put(source.name(), rules);
      if (!rules.equals(failed.getOrDefault(source.name(), List.of()))) {
        LOG.info(
            "source {} is {} from epoch {}",
            source.name(),
            rules.isEmpty() ? "complete" : "not complete (" + String.join(", ", rules) + ")",
            source.epoch());
      }
    }
    failed = now;
  }
}
