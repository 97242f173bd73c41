package throng.model;

/** A box in WGS84 degrees. */
public record Bounds(double west, double south, double east, double north) {
  /** More than any city. */
  private static final double COUNTRY_SQUARE_KM = 20_000;

  /** Whether a service area is so large that its new nodes should expect a large load. */
  public boolean coversACountry() {
    double latitude = (south + north) / 2;
    double width = (east - west) * Wgs84.metresPerDegreeOfLongitude(latitude);
    double height = (north - south) * Wgs84.metresPerDegreeOfLatitude(latitude);
    return width * height / 1e6 >= COUNTRY_SQUARE_KM;
  }
}
