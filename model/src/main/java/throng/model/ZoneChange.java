package throng.model;

/**
 * The cluster's time zone from a slot on. Earlier epochs keep theirs, since a closed answer's usual
 * level goes by it.
 *
 * @param zone an IANA name
 */
public record ZoneChange(long fromSlot, String zone) {
  /** The first cluster version whose catalogs may have one. */
  public static final int FIRST_VERSION = 6;
}
