package throng.client.ids;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import com.google.i18n.phonenumbers.PhoneNumberUtil;
import com.google.i18n.phonenumbers.Phonemetadata.PhoneMetadata;
import com.google.i18n.phonenumbers.metadata.DefaultMetadataDependenciesProvider;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import throng.testkit.RandomTexts;

/** Holds the quick parts of an id's way to its hash to the libraries that they stand for. */
class QuickIdsTest {
  private final RandomTexts texts = new RandomTexts();

  @Test
  void theHashIsGuavas() {
    Random keys = new Random(1);
    for (int i = 0; i < 20_000; i++) {
      long k0 = keys.nextLong();
      long k1 = keys.nextLong();
      String text =
          texts.damaged(
              texts.made("\0 09az\u007f", i % 10 == 0 ? 1024 : 40), "\u0080é\u0100€\ud83d");
      assertThat(new SipHash(k0, k1).of(text))
          .as(text)
          .isEqualTo(Hashing.sipHash24(k0, k1).hashString(text, UTF_8).asLong());
    }
  }

  @Test
  void eachCountrysAutomataMatchWhatItsPatternsDo() {
    List<String> wrong = new ArrayList<>();
    int matched = 0;
    for (String country : new TreeSet<>(PhoneNumberUtil.getInstance().getSupportedRegions())) {
      PhoneMetadata plan =
          DefaultMetadataDependenciesProvider.getInstance()
              .getPhoneNumberMetadataSource()
              .getMetadataForRegion(country);
      String mobile = plan.getMobile().getNationalNumberPattern();
      String prefix = plan.getNationalPrefixForParsing();
      // Only a prefix is tried again by its own pattern, and so may match more.
      assertThat(mobile + plan.getInternationalPrefix()).doesNotContain("$");
      for (String pattern : List.of(mobile, plan.getInternationalPrefix(), prefix)) {
        assertThat(pattern.replace("(?:", "(").replace("\\d", ""))
            .as("the syntax that both libraries read alike")
            .matches("[-\\d()\\[\\]{},|?$]*")
            .doesNotContain("(?", "??", "}?");
        Matcher strict = Pattern.compile(pattern).matcher("");
        DigitPattern quick = DigitPattern.of(pattern);
        for (int i = 0; i < 1000; i++) {
          String example = plan.getMobile().getExampleNumber();
          String digits =
              i % 2 == 0
                  ? texts.made("00011223456789", 12)
                  : texts.damaged(texts.damaged(example, "0123456789"), "0123456789");
          boolean matches = strict.reset(digits).matches();
          boolean begins = strict.lookingAt();
          matched += matches ? 1 : 0;
          if (pattern.contains("$")
              ? begins && !quick.begins("+" + digits, 1)
              : quick.matches("+" + digits, 1) != matches || quick.begins(digits, 0) != begins) {
            wrong.add(country + " " + digits);
          }
        }
      }
    }
    assertThat(wrong).isEmpty();
    assertThat(matched).isGreaterThan(50_000);
  }
}
