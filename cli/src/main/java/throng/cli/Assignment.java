package throng.cli;

/** An argument of the form {@code NAME=VALUE}. */
record Assignment(String name, String value) {
  /** The {@code example} is for the message that refuses any other form. */
  static Assignment parse(String text, String example) {
    int equals = text.indexOf('=');
    if (equals < 0) {
      throw new IllegalArgumentException("'" + text + "' is not NAME=VALUE, such as " + example);
    }
    return new Assignment(text.substring(0, equals).strip(), text.substring(equals + 1).strip());
  }
}
