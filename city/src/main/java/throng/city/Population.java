package throng.city;

/** All the people of a simulation. */
interface Population {
  /**
   * Leaves the trace where a phone is at a story time, in metres east and north.
   *
   * @return the projection that those metres are in
   */
  Projection follow(int phone, long person, double now, Trace trace);
}
