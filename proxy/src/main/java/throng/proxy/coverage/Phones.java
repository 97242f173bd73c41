package throng.proxy.coverage;

/**
 * The counted and the missing phones of some ground. They are exact, so storage never sees them.
 */
record Phones(double present, double missing) {
  static final Phones NONE = new Phones(0, 0);

  Phones plus(Phones other) {
    return new Phones(present + other.present, missing + other.missing);
  }

  double all() {
    return present + missing;
  }
}
