package throng.city;

import throng.model.Wgs84;

/** See {@link TruthArea#circle}. */
final class TruthCircle implements TruthArea {
  private final double centreLongitude;
  private final double centreLatitude;
  private final double radius;
  private final double metresPerDegreeEast;
  private final double metresPerDegreeNorth;

  TruthCircle(double longitude, double latitude, double metres) {
    centreLongitude = longitude;
    centreLatitude = latitude;
    radius = metres;
    metresPerDegreeEast = Wgs84.metresPerDegreeOfLongitude(latitude);
    metresPerDegreeNorth = Wgs84.metresPerDegreeOfLatitude(latitude);
  }

  @Override
  public boolean contains(double longitude, double latitude) {
    return metresAway(longitude, latitude) == 0;
  }

  @Override
  public double metresAway(double longitude, double latitude) {
    double x = (longitude - centreLongitude) * metresPerDegreeEast;
    double y = (latitude - centreLatitude) * metresPerDegreeNorth;
    return Math.max(0, Math.sqrt(x * x + y * y) - radius);
  }
}
