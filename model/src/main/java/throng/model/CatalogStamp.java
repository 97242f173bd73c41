package throng.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;

/**
 * Names the catalog that an epoch was made under.
 *
 * @param version of that catalog
 * @param digest of its places, parameters, exclusions, time zones, scales and flows up to the
 *     epoch. A change only takes effect later, so every catalog that came from that one gives the
 *     epoch the same digest. From cluster version 8 it goes by the digests of outlines, so that
 *     those can be dropped.
 */
public record CatalogStamp(long version, Digest digest) {
  public static CatalogStamp of(Catalog catalog, Epochs epochs, long epoch) {
    return new CatalogStamp(
        catalog.version(),
        digest(isByDigests(catalog) ? catalog.withoutOutlines() : catalog, epochs, epoch));
  }

  /**
   * Whether a catalog gives an epoch what this says. A stamp from before cluster version 8 can't be
   * checked once outlines have been dropped, so it then fits any catalog that was raised after it.
   */
  boolean fits(Catalog catalog, Epochs epochs, long epoch) {
    return digest.equals(of(catalog, epochs, epoch).digest)
        || digest.equals(
            digest(isByDigests(catalog) ? catalog : catalog.withoutOutlines(), epochs, epoch))
        || (version < catalog.get(CatalogPart.RAISED_TO_8) && catalog.hasDroppedOutlines());
  }

  private static boolean isByDigests(Catalog catalog) {
    return catalog.get(CatalogPart.CLUSTER_VERSION) >= Build.VERSION_8;
  }

  private static Digest digest(Catalog catalog, Epochs epochs, long epoch) {
    // Stored manifests hold digests of these bytes, so their layout must never change.
    Output out = new Output();
    List<Place> places = catalog.placesThrough(epochs.slot(epoch));
    out.unsigned(places.size());
    for (Place place : places) {
      out.unsigned(place.id()).bytes(place.name().getBytes(UTF_8));
      out.bytes(place.shape().getBytes(UTF_8));
      out.signed(place.fromSlot()).signed(place.untilSlot()).unsigned(place.minStayMillis());
    }
    catalog.sheetsThrough(epochs.slot(epoch)).write(out);
    for (RuleChange change : catalog.changesThrough(epoch)) {
      Bounds bounds = change.bounds();
      out.signed(change.from()).decimal(bounds.west()).decimal(bounds.south());
      out.decimal(bounds.east()).decimal(bounds.north()).unsigned(change.k());
      out.unsigned(change.carryMillis()).unsigned(change.retentionMillis());
    }
    for (Exclusion exclusion : catalog.exclusionsThrough(epochs.slot(epoch))) {
      out.signed(exclusion.fromSlot()).signed(exclusion.untilSlot());
      out.bytes(exclusion.shape().getBytes(UTF_8));
      if (exclusion.dropped() != null) {
        exclusion.dropped().write(out);
      }
    }
    for (ZoneChange change : catalog.zonesThrough(epochs.slot(epoch))) {
      out.signed(change.fromSlot()).bytes(change.zone().getBytes(UTF_8));
      if (change.rules() != null) {
        change.rules().write(out);
      }
    }
    catalog.scalesThrough(epochs.slot(epoch)).forEach(change -> change.write(out));
    catalog.flowsThrough(epochs.slot(epoch)).forEach(change -> change.write(out));
    return Digest.of(out.toByteArray());
  }

  void write(Output out) {
    digest.write(out.unsigned(version));
  }

  static CatalogStamp read(Input in) {
    return new CatalogStamp(in.unsigned(), Digest.read(in));
  }
}
