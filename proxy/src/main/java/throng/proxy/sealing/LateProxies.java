package throng.proxy.sealing;

import com.google.common.collect.Maps;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import throng.model.Epochs;

/**
 * The proxies whose tallies this sealer has lately had to hedge. They are asked as ever, so that
 * they get their work back as soon as they are in time with it.
 */
final class LateProxies {
  /** One that is late for so long is worth the operator's attention. */
  private static final long LASTING_MILLIS = 10_000;

  /** One that has lost its tables to others is not asked until it has copied them back. */
  private static final int UNASKED_EPOCHS = 3;

  private final Epochs epochs;
  private final Map<String, Spell> spells = new TreeMap<>();

  /** The first and the last of some epochs in a row. */
  private record Spell(long from, long to) {}

  LateProxies(Epochs epochs) {
    this.epochs = epochs;
  }

  void add(long epoch, Collection<String> late) {
    late.forEach(
        proxy ->
            spells.merge(
                proxy,
                new Spell(epoch, epoch),
                (spell, fresh) -> isRecent(spell, epoch) ? new Spell(spell.from, epoch) : fresh));
  }

  void remove(long epoch, Collection<String> inTime) {
    spells
        .entrySet()
        .removeIf(each -> inTime.contains(each.getKey()) && each.getValue().to < epoch);
  }

  private static boolean isRecent(Spell spell, long epoch) {
    return spell.to >= epoch - UNASKED_EPOCHS;
  }

  /** Those that were late when they were last asked, and so may well be again. */
  Set<String> expected(long epoch) {
    return new TreeSet<>(Maps.filterValues(spells, spell -> isRecent(spell, epoch)).keySet());
  }

  /** Those that have long been late with every epoch that they were asked for. */
  Set<String> lasting(long decided) {
    return new TreeSet<>(
        Maps.filterValues(
                spells,
                spell ->
                    isRecent(spell, decided)
                        && (spell.to - spell.from) * epochs.lengthMillis() >= LASTING_MILLIS)
            .keySet());
  }
}
