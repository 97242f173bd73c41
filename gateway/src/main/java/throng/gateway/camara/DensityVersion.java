package throng.gateway.camara;

/** The releases of Population Density Data that are served. */
enum DensityVersion {
  /** Its numbers are people in a square kilometre, and its areas are polygons. */
  V0_3("v0.3"),

  /** Its numbers are people in a cell, and an area may be a list of geohashes. */
  V1("v1");

  /** As it stands in the address. */
  final String path;

  DensityVersion(String path) {
    this.path = path;
  }
}
