package throng.gateway.camara;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import throng.gateway.answer.Answer;
import throng.gateway.answer.Estimate;
import throng.gateway.answer.ExcludedMarks;
import throng.gateway.scale.Factor;
import throng.index.area.Area;

/** The answer to a {@link DensityQuestion}, field for field as partners get it. */
record DensityAnswer(Status status, List<Interval> timedPopulationDensityData) {
  static final DensityAnswer OUTSIDE = new DensityAnswer(Status.AREA_NOT_SUPPORTED, List.of());

  private static final double SQUARE_METRES_PER_KM2 = 1e6;

  enum Status {
    SUPPORTED_AREA,
    PART_OF_AREA_NOT_SUPPORTED,
    AREA_NOT_SUPPORTED;

    /** Excluded ground is not supported either. */
    Status with(List<Value> values) {
      if (values.stream().allMatch(value -> value.excluded == null)) {
        return this;
      }
      return values.stream().allMatch(value -> ExcludedMarks.isAll(value.excluded))
          ? AREA_NOT_SUPPORTED
          : PART_OF_AREA_NOT_SUPPORTED;
    }
  }

  enum DataType {
    NO_DATA,
    LOW_DENSITY,
    DENSITY_ESTIMATION
  }

  record Interval(Instant startTime, Instant endTime, List<Value> cellPopulationDensityData) {}

  /** One cell in one interval. Its {@link DensityVersion} gives the numbers' unit. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Value(
      String geohash,
      DataType dataType,
      @Nullable Long pplDensity,
      @Nullable Long minPplDensity,
      @Nullable Long maxPplDensity,
      @JsonIgnore @Nullable BigDecimal excluded) {

    static Value without(String geohash, DataType reason) {
      return new Value(geohash, reason, null, null, null, null);
    }

    private static Value without(String geohash, DataType reason, Answer.Point hour) {
      // A crowd may stand on the excluded part, so its density is not known to be low.
      BigDecimal excluded = hour.excluded();
      return new Value(
          geohash, excluded == null ? reason : DataType.NO_DATA, null, null, null, excluded);
    }

    /** The estimate and its range. Version 1 has none: its withheld go into the maximum. */
    static Value of(
        String geohash,
        Area served,
        Answer.Point hour,
        int k,
        Factor factor,
        DensityVersion version) {
      BigDecimal mean = hour.count();
      Estimate estimate = hour.estimate();
      if (mean == null || !CoverageThreshold.suffices(hour.mayBeShort(), estimate)) {
        return without(geohash, DataType.NO_DATA, hour);
      }
      double phones = estimate == null ? mean.doubleValue() : estimate.value();
      if (phones < k) {
        return without(geohash, DataType.LOW_DENSITY, hour);
      }
      double per =
          version == DensityVersion.V1
              ? 1
              : CamaraShapes.squareMetres(served) / SQUARE_METRES_PER_KM2;
      double min = estimate == null ? requireNonNull(hour.min()).doubleValue() : estimate.low();
      double max =
          estimate == null
              ? requireNonNull(hour.max()).doubleValue() + requireNonNull(hour.withheldAtMost())
              : estimate.high();
      return new Value(
          geohash,
          DataType.DENSITY_ESTIMATION,
          Math.max(1, Math.round(phones * factor.value() / per)),
          (long) Math.floor(min * factor.least() / per),
          (long) Math.ceil(max * factor.most() / per),
          hour.excluded());
    }
  }
}
