package throng.city;

/** Somewhere to count phones. Any thread may ask. */
@FunctionalInterface
public interface TruthArea {
  boolean contains(double longitude, double latitude);

  /** At most the metres from a position to this area. It lets {@link Truth} skip distant phones. */
  default double metresAway(double longitude, double latitude) {
    return 0;
  }

  /** The points within some metres of a centre, by the scale at the centre's latitude. */
  static TruthArea circle(double longitude, double latitude, double metres) {
    return new TruthCircle(longitude, latitude, metres);
  }
}
