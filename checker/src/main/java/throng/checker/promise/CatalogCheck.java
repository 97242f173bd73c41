package throng.checker.promise;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import throng.model.Catalog;
import throng.model.CatalogStamp;
import throng.model.EpochTotals;
import throng.model.Epochs;
import throng.model.Manifest;
import throng.model.ManifestPart;
import throng.model.Source;

/**
 * Checks that no number of the proxies' own reaches storage by a catalog's sources, or by what a
 * manifest says of its catalog and estimator (P5).
 */
final class CatalogCheck {
  private final Epochs epochs;
  private final Findings findings;
  private final Set<Catalog> catalogs = new HashSet<>();
  private final Map<String, Source> initial = new HashMap<>();

  CatalogCheck(Epochs epochs, Findings findings) {
    this.epochs = epochs;
    this.findings = findings;
  }

  /** Takes the catalog that the operator made. */
  void startWith(Catalog catalog) {
    catalog.sources().forEach(source -> initial.put(source.name(), source.withoutCertificate()));
    onCatalog(catalog);
  }

  /** A run sets no other limit, and no limit tunes itself. */
  void onCatalog(Catalog catalog) {
    if (catalogs.add(catalog)) {
      for (Source source : catalog.sources()) {
        Source set = initial.getOrDefault(source.name(), Source.named(source.name(), null));
        if (!source.withoutCertificate().equals(set.withArea(source.area()))) {
          findings.add(Promise.P5, "storage received limits that nobody set: %s", source);
        }
      }
    }
  }

  void finish(Collection<Manifest> manifests) {
    for (Manifest manifest : manifests) {
      EpochTotals totals = manifest.totals();
      if (totals.parts().get(ManifestPart.CATALOG).filter(s -> !isKnown(s, manifest)).isPresent()
          || totals.estimator() > EpochTotals.CURRENT_ESTIMATOR) {
        findings.add(
            Promise.P5, "epoch %d names a catalog or estimator of its own", manifest.epoch());
      }
    }
  }

  private boolean isKnown(CatalogStamp stamp, Manifest manifest) {
    return catalogs.stream()
        .anyMatch(
            each ->
                CatalogStamp.of(each, epochs, manifest.epoch()).digest().equals(stamp.digest()));
  }
}
