package throng.kafka.format;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;
import throng.client.input.ReportField;
import throng.client.input.ReportLayout;
import throng.client.input.ReportLayout.Choices;
import throng.client.input.RowParser;

/** The values that a {@link Decoder} found in one record. It is used again for the next. */
final class Values implements RowParser.Fields {
  private static final ReportLayout NO_LAYOUT = new ReportLayout(List.of(), Choices.NONE);

  /** By each field's ordinal. */
  private final Slot[] all =
      Arrays.stream(ReportField.values()).map(Slot::new).toArray(Slot[]::new);

  private long offset;
  private @Nullable String problem;
  private ReportLayout layout = NO_LAYOUT;

  /** Takes one field's value, of whichever type the format gives. */
  static final class Slot {
    /** A phone, a time or a cell is judged by its digits, which a double may not hold. */
    final boolean textual;

    private @Nullable String text;
    private double number = Double.NaN;

    /** Whether the number is a 0 that the record does not hold. */
    private boolean implied;

    /** An accuracy of 0 has a meaning of its own, which an unset one must not take. */
    private final boolean mayBeImplied;

    private Slot(ReportField field) {
      mayBeImplied = field != ReportField.ACCURACY;
      textual = field == ReportField.PHONE || field == ReportField.TIME || field.namesACell();
    }

    void clear() {
      text = null;
      number = Double.NaN;
      implied = false;
    }

    void set(String value) {
      text = value;
      number = Double.NaN;
      implied = false;
    }

    void set(long value) {
      if (textual) {
        set(Long.toString(value));
      } else {
        set((double) value);
      }
    }

    /** A float that may have lost digits is written with an exponent, which the rules refuse. */
    void set(float value) {
      if (textual) {
        set(Float.toString(value));
      } else {
        set((double) value);
      }
    }

    void set(double value) {
      if (!Double.isFinite(value)) {
        set(Double.toString(value));
      } else if (textual) {
        BigDecimal exact = BigDecimal.valueOf(value);
        set(exact.setScale(Math.max(1, exact.scale())).toPlainString());
      } else {
        text = null;
        number = value;
        implied = false;
      }
    }

    void setBytes(byte[] value) {
      set(value.length == 0 ? "" : "0x" + HexFormat.of().formatHex(value));
    }

    void zeroIfUnset() {
      if (mayBeImplied && text == null && Double.isNaN(number)) {
        number = 0;
        implied = true;
      }
    }
  }

  /** Takes another record's values, so that its decoder can go on to the next. */
  void copy(Values other) {
    offset = other.offset;
    problem = other.problem;
    layout = other.layout;
    for (int i = 0; i < all.length; i++) {
      all[i].text = other.all[i].text;
      all[i].number = other.all[i].number;
    }
  }

  void start(long recordOffset) {
    offset = recordOffset;
    problem = null;
    for (Slot slot : all) {
      slot.clear();
    }
  }

  @SuppressWarnings("EnumOrdinal")
  Slot slot(ReportField field) {
    return all[field.ordinal()];
  }

  /** Ends a record whose names were those of a mapping. */
  void finish(Mapping mapping) {
    layout = mapping.layout;
    problem = problem == null ? mapping.problem : problem;
  }

  /**
   * Proto3 writes an unset number as it does a 0. Hardly any phone is at exactly 0 degrees, so
   * taking such a coordinate for 0 would move a faulty producer's phones out of their areas.
   */
  void refuseHalfAPosition() {
    boolean noLat = slot(ReportField.LAT).implied;
    if (problem == null && noLat != slot(ReportField.LON).implied) {
      fail(
          (noLat ? ReportField.LAT : ReportField.LON)
              + " is missing; to send a true 0, make it 'optional' in the producer's schema");
    }
  }

  /** An operator's code may be 00, which proto3 leaves out. With no country, it was never set. */
  void settleImpliedNet() {
    Slot net = slot(ReportField.NET);
    if (net.implied) {
      net.set(text(ReportField.MCC).isEmpty() ? "" : "0");
    }
  }

  void fail(String cause) {
    problem = cause;
  }

  @Override
  public long line() {
    return offset;
  }

  @Override
  public @Nullable String problem() {
    return problem;
  }

  @Override
  public ReportLayout layout() {
    return layout;
  }

  @Override
  public String text(ReportField field) {
    Slot slot = slot(field);
    if (slot.text != null) {
      return slot.text;
    }
    return Double.isNaN(slot.number) ? "" : Double.toString(slot.number);
  }

  @Override
  public double number(ReportField field) {
    return slot(field).number;
  }

  /** A service's messages go to a log, where nothing about a phone may be. */
  @Override
  public String shown(ReportField field) {
    return field.toString();
  }
}
