package throng.city;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import org.junit.jupiter.api.Test;
import throng.model.Place;

class CountryTest {
  private static final int PHONES = 200_000;

  @Test
  void citiesHaveZipfSizes() {
    Simulation country = new Simulation(City.COUNTRY, Scenario.NIGHT, 1, PHONES, 0);
    List<CountryMap.Site> sites = new CountryMap().sites();
    for (int rank : new int[] {1, 2, 10, 60}) {
      CountryMap.Site site = sites.get(rank - 1);
      Projection at = site.projection();
      TruthArea city = TruthArea.circle(at.longitude(0), at.latitude(0), 1.4 * site.size().reach);
      Fix fix = new Fix();
      double phones = 0;
      for (int phone = 0; phone < PHONES; phone++) {
        country.locate(phone, 0, fix);
        phones += city.contains(fix.longitude(), fix.latitude()) ? 1 : 0;
      }
      assertThat(phones * rank / PHONES).as("city %d", rank).isCloseTo(0.155, within(0.025));
    }
  }

  @Test
  void tenThousandPlacesHaveTheirOwnNamesAndTheCapitalIsHalvern() {
    List<Place> places = City.COUNTRY.places();
    assertThat(places.stream().map(Place::name).distinct().count()).isEqualTo(10_000);
    assertThat(places).hasSize(10_000).startsWith(City.HALVERN.places().toArray(Place[]::new));
  }
}
