package throng.gateway.flows;

import throng.model.Place;

/** An origin or a destination, by the id that outlasts a change of zones and a redrawn place. */
record End(boolean isPlace, String id) {
  /** The origin of a visit. */
  static final End NOWHERE = new End(false, "");

  static End of(Place place) {
    return new End(true, place.publicId());
  }
}
