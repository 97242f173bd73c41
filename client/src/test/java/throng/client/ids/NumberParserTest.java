package throng.client.ids;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.i18n.phonenumbers.PhoneNumberUtil;
import com.google.i18n.phonenumbers.PhoneNumberUtil.PhoneNumberFormat;
import com.google.i18n.phonenumbers.PhoneNumberUtil.PhoneNumberType;
import com.google.i18n.phonenumbers.Phonenumber.PhoneNumber;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import throng.testkit.RandomTexts;

/** Holds the parser against libphonenumber, in every country that the library knows. */
class NumberParserTest {
  private static final PhoneNumberUtil NUMBERS = PhoneNumberUtil.getInstance();
  private static final List<String> COUNTRIES =
      List.copyOf(new TreeSet<>(NUMBERS.getSupportedRegions()));

  private final Random random = new Random(Long.getLong("seed", 1));
  private final List<String> wrong = new ArrayList<>();

  @Test
  void theShortWayGivesTheLibrarysAnswer() {
    int answered = 0;
    for (String country : COUNTRIES) {
      NumberParser parser = new NumberParser(country);
      for (int i = 0; i < Integer.getInteger("numbers", 100); i++) {
        PhoneNumber number = near(i % 3 == 0 ? anyCountry() : country);
        for (String digits : dialled(number, country)) {
          String quick = parser.byPlans(digits);
          answered += quick == null ? 0 : 1;
          if (quick != null && !quick.equals(parser.byLibrary(digits))) {
            wrong.add("%s in %s is %s".formatted(digits, country, parser.byLibrary(digits)));
          }
        }
      }
    }
    assertThat(wrong).isEmpty();
    assertThat(answered).isGreaterThan(50_000);
  }

  @Test
  void aNameThatIsFoundAtAGlanceIsTheCleanTexts() {
    RandomTexts texts = new RandomTexts();
    int found = 0;
    for (String country : COUNTRIES) {
      NumberParser parser = new NumberParser(country);
      for (int i = 0; i < Integer.getInteger("numbers", 100); i++) {
        for (String digits : dialled(near(i % 3 == 0 ? anyCountry() : country), country)) {
          String text = texts.damaged(digits, "0+ .,e'٣");
          int start = parser.startOfName(text);
          found += start < 0 ? 0 : 1;
          if (start >= 0 && !text.substring(start).equals(parser.name(IdText.clean(text)))) {
            wrong.add(text + " in " + country);
          }
        }
      }
    }
    assertThat(wrong).isEmpty();
    assertThat(found).isGreaterThan(10_000);
  }

  @Test
  void aMobileNumberIsOnePhoneInEachWayThatItIsWritten() {
    for (String country : COUNTRIES) {
      NumberParser parser = new NumberParser(country);
      for (int i = 0; i < Integer.getInteger("numbers", 20); i++) {
        PhoneNumber number = near(i % 2 == 0 ? country : anyCountry());
        if (!NumberParser.isMobile(number)) {
          continue;
        }
        String plain = NUMBERS.format(number, PhoneNumberFormat.E164);
        List<String> spellings =
            new ArrayList<>(
                List.of(
                    plain.substring(1),
                    NUMBERS.format(number, PhoneNumberFormat.INTERNATIONAL),
                    NUMBERS.format(number, PhoneNumberFormat.RFC3966),
                    NUMBERS.formatOutOfCountryCallingNumber(number, country)));
        if (NUMBERS.isValidNumberForRegion(number, country)) {
          spellings.add(NUMBERS.format(number, PhoneNumberFormat.NATIONAL));
        }
        for (String text : spellings) {
          try {
            if (!parser.name(text).equals(parser.name(plain))) {
              wrong.add(country + " splits " + text + " from " + plain);
            }
          } catch (InvalidIdException e) {
            wrong.add(country + ": " + text + " " + e.getMessage());
          }
        }
      }
    }
    assertThat(wrong).isEmpty();
  }

  private String anyCountry() {
    return COUNTRIES.get(random.nextInt(COUNTRIES.size()));
  }

  /** The library's example, with any number of its last digits drawn anew. */
  private PhoneNumber near(String country) {
    PhoneNumber example = NUMBERS.getExampleNumberForType(country, PhoneNumberType.MOBILE);
    PhoneNumber number =
        new PhoneNumber().mergeFrom(example == null ? NUMBERS.getExampleNumber(country) : example);
    long national = number.getNationalNumber();
    long drawn = (long) Math.pow(10, 1 + random.nextInt(Long.toString(national).length()));
    return number.setNationalNumber(national / drawn * drawn + 1 + random.nextLong(drawn - 1));
  }

  private static List<String> dialled(PhoneNumber number, String country) {
    String plain = NUMBERS.format(number, PhoneNumberFormat.E164);
    String code = String.valueOf(number.getCountryCode());
    String national = NUMBERS.getNationalSignificantNumber(number);
    return List.of(
        plain,
        plain.substring(1),
        national,
        code + "1" + national,
        code + national.substring(1),
        "+" + code + "0" + national,
        IdText.DIGIT.retainFrom(NUMBERS.format(number, PhoneNumberFormat.NATIONAL)),
        IdText.DIGIT.retainFrom(NUMBERS.formatOutOfCountryCallingNumber(number, country)));
  }
}
