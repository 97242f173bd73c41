package throng.city;

import throng.model.Wgs84;

/** Turns metres east and north of a point into degrees, by the scale at that point. */
record Projection(
    double originLongitude, double originLatitude, double degreesEast, double degreesNorth) {
  static Projection around(double longitude, double latitude) {
    return new Projection(
        longitude,
        latitude,
        1 / Wgs84.metresPerDegreeOfLongitude(latitude),
        1 / Wgs84.metresPerDegreeOfLatitude(latitude));
  }

  /** The projection around one of this one's points. */
  Projection at(Point point) {
    return around(longitude(point.x()), latitude(point.y()));
  }

  /** Where another projection's origin is in this one. */
  Point originOf(Projection other) {
    return new Point(
        (other.originLongitude - originLongitude) / degreesEast,
        (other.originLatitude - originLatitude) / degreesNorth);
  }

  double longitude(double metresEast) {
    return originLongitude + metresEast * degreesEast;
  }

  double latitude(double metresNorth) {
    return originLatitude + metresNorth * degreesNorth;
  }
}
