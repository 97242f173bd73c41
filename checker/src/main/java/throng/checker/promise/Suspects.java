package throng.checker.promise;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import throng.checker.evidence.EpochPhones;
import throng.checker.evidence.EpochPhones.Presence;
import throng.checker.evidence.ReportSheet;
import throng.checker.evidence.Reports;
import throng.model.Epochs;
import throng.model.Parameters;

/**
 * The evidence for an epoch whose total is wrong. Storage names nobody, so this sorts the phones by
 * what became of their reports: a fate that as many phones share as the total is off names them.
 */
final class Suspects {
  private static final int NAMED_OF_A_FATE = 200;

  private Suspects() {}

  /** Writes each fate with its phones and their reports, the rarest first, and returns the file. */
  static Path write(Parameters parameters, Reports reports, long epoch, EpochPhones phones) {
    Map<Integer, Presence> presences = new HashMap<>();
    for (int row = 0; row < phones.rows(); row++) {
      presences.put(phones.phone(row), phones.presence(row));
    }
    // A report may also have stood an epoch too long, or counted one too soon.
    Epochs epochs = parameters.epochs();
    List<ReportSheet> sheets =
        reports.takenBetween(
            CarryModel.oldestMillis(parameters, epoch - 1), epochs.endMillis(epoch + 1));
    Multiset<String> fates = HashMultiset.create();
    ListMultimap<String, String> named = ArrayListMultimap.create();
    int end = sheets.stream().mapToInt(sheet -> sheet.lane().endPhone()).max().orElse(0);
    for (int each = 0; each < end; each++) {
      int phone = each;
      List<ReportSheet> own = sheets.stream().filter(sheet -> sheet.sent(phone)).toList();
      String fate =
          own.stream()
              .filter(sheet -> sheet.epoch(phone) <= epoch || sheet.verdict(phone) == null)
              .reduce((older, newer) -> newer)
              .map(last -> fate(epochs, last, phone, epoch))
              .orElse("no report yet");
      fate = (presences.containsKey(phone) ? presences.get(phone) : "ABSENT") + ", " + fate;
      if (!own.isEmpty() && fates.add(fate, 1) < NAMED_OF_A_FATE) {
        named.put(
            fate,
            own.stream()
                .map(sheet -> sheet.describe(phone))
                .collect(Collectors.joining("; ", "  phone " + phone + ": ", "")));
      }
    }
    List<String> lines = new ArrayList<>();
    for (String fate : Multisets.copyHighestCountFirst(fates).elementSet().asList().reverse()) {
      lines.add(fates.count(fate) + " phones: " + fate);
      lines.addAll(named.get(fate));
    }
    try {
      return Files.write(reports.file(epoch + "-suspects.txt"), lines);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String fate(Epochs epochs, ReportSheet sheet, int phone, long epoch) {
    return "last a %s of epoch %+d by %s, %s in %+d"
        .formatted(
            sheet.poor(phone) ? "poor fix" : "fix",
            epochs.at(sheet.timeMillis(phone)) - epoch,
            sheet.lane().name(),
            sheet.verdict(phone),
            sheet.epoch(phone) - epoch);
  }
}
