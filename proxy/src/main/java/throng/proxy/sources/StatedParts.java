package throng.proxy.sources;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import throng.client.wire.Account;
import throng.client.wire.Origin;
import throng.proxy.sources.Declarations.Accounts;
import throng.proxy.sources.Declarations.Declared;
import throng.proxy.sources.SourceState.Marks;

/** The parts that a source's runs say it has. One that has no sender may have any phones. */
final class StatedParts {
  /** The indexes of those that have been waited for too long. */
  final List<Integer> overdue;

  // These are the next epoch's marks.
  final int count;
  final long unheardSince;
  final boolean restored;

  private record Part(int log, int index) {}

  /** Takes whether none of its senders has run for a carry. */
  StatedParts(Subject source, List<SenderJudge> senders, boolean young) {
    Marks before = source.before().marks();
    Accounts accounts = source.declared().all();
    Set<Part> heard = new HashSet<>();
    senders.stream()
        .filter(each -> !each.replaced())
        .forEach(each -> heard.add(new Part(each.name.log(), each.name.part())));
    boolean awaitsUsed = young || accounts.all().isEmpty();
    // A partition that is held and has no records waiting is only empty, unless the ledger is new.
    for (Declared each : accounts.all()) {
      Account account = each.account();
      Part part = new Part(each.run().origin().log(), account.part());
      if (before.restored() && account.used() && !heard.contains(part)) {
        awaitsUsed = true;
      } else if (!account.awaited() && !each.run().origin().request()) {
        heard.add(part);
      }
    }
    restored = before.restored() && awaitsUsed;
    List<Origin> origins =
        accounts.all().stream().map(each -> each.run().origin()).distinct().toList();
    count = origins.stream().mapToInt(Origin::parts).max().orElse(before.parts());
    List<Integer> unheard =
        origins.stream()
            .flatMap(
                origin ->
                    IntStream.range(0, origin.parts())
                        .mapToObj(index -> new Part(origin.log(), index)))
            .filter(part -> !heard.contains(part))
            .map(Part::index)
            .toList();
    long since = before.unheardSince();
    boolean waits = origins.isEmpty() ? since > 0 : !unheard.isEmpty();
    unheardSince = !waits ? 0 : since > 0 ? since : source.facts().middleMillis();
    // A part that is added to a running source has max-delay to start in.
    boolean late = source.facts().endMillis() > unheardSince + source.longestPause();
    overdue = late || young ? unheard : List.of();
  }
}
