package throng.rivals.accuracy;

import com.google.common.base.Splitter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import throng.city.City;

/** The populations whose samples are pooled: one city and size, and consecutive seeds. */
record Cohort(City city, int phones, long firstSeed, int seeds) {
  /**
   * Both cities at each size. An argument is a number of phones and of seeds, such as {@code
   * 400000/4}, which the first seed may follow. Exits if one is not.
   */
  static List<Cohort> parse(String[] arguments, long firstSeed, String... usual) {
    List<Cohort> cohorts = new ArrayList<>();
    for (String size : arguments.length == 0 ? usual : arguments) {
      if (!size.matches("[1-9]\\d{4,7}/[1-9]\\d?(/\\d{1,9})?")) {
        System.err.println("study: give PHONES/SEEDS[/FIRST], from 10000/1; not " + size);
        System.exit(2);
      }
      List<Integer> parts = Splitter.on('/').splitToStream(size).map(Integer::valueOf).toList();
      for (City city : City.CITIES) {
        cohorts.add(
            new Cohort(
                city, parts.get(0), parts.size() > 2 ? parts.get(2) : firstSeed, parts.get(1)));
      }
    }
    return cohorts;
  }

  Stream<Population> populations() {
    return LongStream.range(firstSeed, firstSeed + seeds)
        .mapToObj(seed -> new Population(city, phones, seed));
  }

  @Override
  public String toString() {
    return String.format(Locale.ROOT, "%s, %,d", city, phones);
  }
}
