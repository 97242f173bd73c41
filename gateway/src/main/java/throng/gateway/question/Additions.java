package throng.gateway.question;

import org.jspecify.annotations.Nullable;

/**
 * What a question asks for that release 0.6.0 did not have. No closed answer of that release was to
 * such a question, so its answer has the newer fields and columns, whatever its epochs.
 *
 * @param unit null if the question asks for nothing of the kind, and is then in phones
 * @param arrivals whether a named place's arrivals are wanted
 * @param flat whether a batch's GeoJSON has a Feature for each row of its CSV
 */
public record Additions(@Nullable Unit unit, boolean arrivals, boolean flat) {
  public static final Additions NONE = new Additions(null, false, false);

  static Additions read(Fields fields, Step step) {
    Unit unit = Unit.read(fields);
    boolean arrivals = fields.flag("arrivals");
    if (arrivals && (fields.get("area") != null || fields.get("areas") != null)) {
      throw Problem.invalid("arrivals", "are counted only at named places, not in a drawn area");
    }
    boolean flat = fields.flag("flat");
    return new Additions(
        unit == null && (arrivals || flat || step.isWeeksOrMonths()) ? Unit.PHONES : unit,
        arrivals,
        flat);
  }

  public boolean any() {
    return unit != null;
  }

  public boolean inPeople() {
    return unit == Unit.PEOPLE;
  }
}
