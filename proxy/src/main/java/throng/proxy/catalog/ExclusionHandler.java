package throng.proxy.catalog;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import throng.client.wire.FeedProtocol.Excluded;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.Exclusion;
import throng.model.Parameters;

/** Tells feeds which ground is excluded. */
public record ExclusionHandler(Parameters parameters, GeographyCache geographies) {
  /** It changes whenever the excluded cells or their numbers do, and is 0 if there are none. */
  public long version(Catalog catalog, long epoch) {
    List<Exclusion> holding =
        catalog.get(CatalogPart.EXCLUSIONS).stream()
            .filter(each -> each.holdsIn(parameters.epochs().slot(epoch)))
            .toList();
    if (holding.isEmpty()) {
      return 0;
    }
    Hasher hasher = Hashing.murmur3_128().newHasher();
    holding.forEach(each -> hasher.putLong(each.id()));
    return hasher
        .putUnencodedChars(catalog.rulesAt(parameters, epoch).bounds().toString())
        .hash()
        .asLong();
  }

  public CompletableFuture<Excluded> ground(Catalog catalog, long epoch) {
    return geographies
        .get(
            GrowingCarry.limit(catalog.rulesAt(parameters, epoch), catalog, parameters, epoch),
            catalog.version(),
            epoch)
        .thenApply(
            geography ->
                new Excluded(
                    version(catalog, epoch),
                    geography.rules(),
                    geography.excluded().in(parameters.epochs().slot(epoch)).cells()));
  }
}
