package throng.rivals.privacy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import throng.model.Parameters;

/**
 * Runs every observer against the plain cloak and Throng's, and prints Markdown tables of their
 * successes and of what each cloak costs.
 *
 * <p>An argument is a number of phones and of nights, such as {@code 400000/12}, or the margins to
 * compare, such as {@code margins=0,2,4,8}.
 */
public final class PrivacyStudy {
  /** 35 minutes: the driver's way from the far country to the suburbs. */
  static final int EPOCHS = 210;

  /** The observers and the margin were tuned on seeds under this. */
  static final long FIRST_SEED = 101;

  private static final List<String> USUAL_SIZES = List.of("400000/12", "4000000/6");
  private static final String MARGINS = "margins=";

  private final List<Integer> margins;

  PrivacyStudy(List<Integer> margins) {
    this.margins = margins;
  }

  public static void main(String[] arguments) {
    List<Integer> margins = List.of(0, Parameters.defaultMargin(Parameters.DEFAULT_K));
    List<String> sizes = new ArrayList<>();
    for (String argument : arguments) {
      if (argument.matches(MARGINS + "\\d{1,2}(,\\d{1,2})*")) {
        margins =
            Arrays.stream(argument.substring(MARGINS.length()).split(","))
                .map(Integer::valueOf)
                .toList();
      } else if (argument.matches("[1-9]\\d{5,7}/[1-9]\\d{0,2}")) {
        sizes.add(argument);
      } else {
        System.err.println(
            "privacy: give PHONES/NIGHTS (from 100000/1) or margins=0,4; not " + argument);
        System.exit(2);
      }
    }
    PrivacyStudy study = new PrivacyStudy(margins);
    for (String size : sizes.isEmpty() ? USUAL_SIZES : sizes) {
      int slash = size.indexOf('/');
      int phones = Integer.parseInt(size.substring(0, slash));
      study.printLeaks(phones, Integer.parseInt(size.substring(slash + 1)));
      study.printCosts(phones);
    }
  }

  /** The scores against the plain cloak, and then against Throng's with each margin. */
  List<Scores> observe(Night night) {
    List<Observer> observers =
        List.of(
            new DriverObserver(night),
            new DifferenceObserver(night),
            new PresenceObserver(night),
            new CrossingObserver(night),
            new FailoverObserver(night),
            new VisitorObserver(night));
    return schemes(night.phones.parameters).parallelStream()
        .map(
            scheme -> {
              Scores scores = new Scores();
              Release opening = night.opening(scheme);
              observers.forEach(observer -> observer.observe(scheme, opening, scores));
              return scores;
            })
        .toList();
  }

  private List<Scheme> schemes(Parameters parameters) {
    return Stream.<Scheme>concat(
            Stream.of(new PlainScheme(parameters)),
            margins.stream().map(margin -> new ThrongScheme(parameters.withMargin(margin))))
        .toList();
  }

  private void printLeaks(int phones, int nights) {
    List<List<Scores>> all =
        IntStream.range(0, nights)
            .mapToObj(night -> observe(new Night(FIRST_SEED + night, phones, EPOCHS)))
            .toList();
    printHead("Observers, %,d phones, %d nights".formatted(phones, nights));
    for (PrivacyMeasure measure : PrivacyMeasure.values()) {
      printRow(
          measure.label,
          scheme -> {
            Scores sum = new Scores();
            all.forEach(night -> sum.addAll(night.get(scheme)));
            return percent(sum.percent(measure));
          });
    }
    printRow(
        "Driver tracked, knowing the residents and adding them up: the worst night",
        scheme ->
            percent(
                all.stream()
                    .mapToDouble(
                        night ->
                            night
                                .get(scheme)
                                .percent(PrivacyMeasure.DRIVER_BY_RESIDENTS_AND_THEIR_SUM))
                    .max()
                    .orElseThrow()));
  }

  private void printCosts(int phones) {
    Sharpness sharpness = new Sharpness(FIRST_SEED, phones);
    List<Release> releases =
        schemes(sharpness.phones.parameters).stream().map(sharpness::release).toList();
    printHead("Costs at 17:00, %,d phones".formatted(phones));
    for (Sharpness.Squares squares : Sharpness.SQUARES) {
      printRow(
          "Error in " + squares.label() + ", median / 95th percentile",
          scheme ->
              Arrays.stream(sharpness.errors(releases.get(scheme), squares))
                  .mapToObj(PrivacyStudy::percent)
                  .collect(Collectors.joining(" / ")));
    }
    printRow(
        "Movers who keep a vector", scheme -> percent(sharpness.vectorsKept(releases.get(scheme))));
    Function<Integer, String> share = users -> "%.2f%%".formatted(100.0 * users / phones);
    printRow(
        "Reports in the rest object", scheme -> share.apply(releases.get(scheme).restWeight()));
    printRow("Reports counted", scheme -> share.apply(releases.get(scheme).total()));
  }

  private void printHead(String title) {
    System.out.println();
    printRow(title, scheme -> scheme == 0 ? "Plain" : "Margin " + margins.get(scheme - 1));
    System.out.println("|---".repeat(margins.size() + 2) + "|");
  }

  private void printRow(String label, IntFunction<String> byScheme) {
    System.out.println(
        IntStream.rangeClosed(0, margins.size())
            .mapToObj(byScheme)
            .collect(Collectors.joining(" | ", "| " + label + " | ", " |")));
  }

  private static String percent(double value) {
    return (value > 0 && value < 1 ? "%.2f%%" : "%.1f%%").formatted(value);
  }
}
