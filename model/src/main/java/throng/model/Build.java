package throng.model;

import java.util.Objects;

/** Which release this program is, and which clusters it can work in. */
public final class Build {
  /** Such as 0.5.0. */
  public static final String RELEASE =
      Objects.requireNonNullElse(Build.class.getPackage().getImplementationVersion(), "unpackaged");

  /** The cluster version that release 0.7.0 brings. */
  public static final int VERSION_7 = 7;

  /** The cluster version that release 0.8.0 brings. */
  public static final int VERSION_8 = 8;

  /** That of the oldest release that may run beside this one. Nothing up to it is gated. */
  public static final int PREVIOUS_VERSION = 6;

  private Build() {}

  /** The highest {@linkplain CatalogPart#CLUSTER_VERSION cluster version} that it knows. */
  public static int newestVersion() {
    return VERSION_8;
  }

  /** Throws a {@link FormatException} if a cluster's version is too new for this release. */
  public static void requireKnown(int clusterVersion) {
    if (clusterVersion > newestVersion()) {
      throw new FormatException(FormatException.Kind.TOO_NEW, tooOldFor(clusterVersion));
    }
  }

  /** Tells an operator that this release can't work in a cluster. */
  public static String tooOldFor(int clusterVersion) {
    return "the cluster has version %d, and release %s works up to version %d; use the newer release"
        .formatted(clusterVersion, RELEASE, newestVersion());
  }
}
