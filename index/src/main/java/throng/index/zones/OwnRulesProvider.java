package throng.index.zones;

import com.google.common.collect.ImmutableSortedMap;
import java.time.ZoneId;
import java.time.zone.ZoneRules;
import java.time.zone.ZoneRulesProvider;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;

/** Java's only way to a {@link ZoneId} with rules of one's own is a provider, under a new id. */
final class OwnRulesProvider extends ZoneRulesProvider {
  private static final AtomicInteger MADE = new AtomicInteger();

  private final String id;
  private final ZoneRules rules;

  private OwnRulesProvider(String id, ZoneRules rules) {
    this.id = id;
    this.rules = rules;
  }

  /** It stays for the life of the process. Its id is the name, a tilde and a number. */
  static ZoneId register(String name, ZoneRules rules) {
    String id = name + "~" + MADE.incrementAndGet();
    registerProvider(new OwnRulesProvider(id, rules));
    return ZoneId.of(id);
  }

  @Override
  protected Set<String> provideZoneIds() {
    return Set.of(id);
  }

  @Override
  protected ZoneRules provideRules(String zoneId, boolean forCaching) {
    return rules;
  }

  @Override
  protected NavigableMap<String, ZoneRules> provideVersions(String zoneId) {
    return ImmutableSortedMap.of(id, rules);
  }
}
