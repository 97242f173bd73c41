package throng.proxy.sources;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.fasterxml.jackson.dataformat.cbor.databind.CBORMapper;
import java.io.IOException;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import throng.model.FormatException;

class PackedSendersTest {
  private final Random random = new Random(1);

  /** The senders are filled by reflection, so a new component that is not packed fails this. */
  @Test
  void everyComponentOfAnySenderIsKept() throws ReflectiveOperationException {
    List<Sender> senders = some(Sender.class, 500);

    assertThat(PackedSenders.decode(PackedSenders.of(senders).encode())).isEqualTo(senders);
  }

  @Test
  void bytesThatAreCutOrTooManyAreRefused() throws ReflectiveOperationException {
    byte[] bytes = PackedSenders.of(some(Sender.class, 3)).encode();

    for (int length = 0; length <= bytes.length + 1; length++) {
      byte[] other = Arrays.copyOf(bytes, length);
      if (length != bytes.length) {
        assertThatExceptionOfType(FormatException.class)
            .isThrownBy(() -> PackedSenders.decode(other));
      }
    }
  }

  @Test
  void aSourceKeepsItsSendersInTheFormThatItWasGiven()
      throws ReflectiveOperationException, IOException {
    CBORMapper cbor = new CBORMapper();
    List<Sender> senders = some(Sender.class, 20);
    for (List<Sender> given : List.of(senders, PackedSenders.of(senders))) {
      byte[] bytes = cbor.writeValueAsBytes(SourceState.unheard("a", null, true).with(given));
      SourceState read = cbor.readValue(bytes, SourceState.class);

      assertThat(read.senders()).isEqualTo(senders);
      assertThat(cbor.readTree(bytes).get("senders").isArray()).isEqualTo(given == senders);
      assertThat(cbor.readTree(cbor.writeValueAsBytes(read.ended())).get("senders").isArray())
          .isEqualTo(given == senders);
    }
  }

  private <T> List<T> some(Class<T> type, int count) throws ReflectiveOperationException {
    List<T> all = new ArrayList<>();
    while (all.size() < count) {
      all.add(type.cast(any(type)));
    }
    return all;
  }

  private @Nullable Object any(Class<?> type) throws ReflectiveOperationException {
    if (type == long.class) {
      return random.nextBoolean() ? random.nextLong() >> random.nextInt(64) : Long.MAX_VALUE;
    } else if (type == int.class) {
      return random.nextInt();
    } else if (type == double.class) {
      return random.nextGaussian();
    } else if (type == boolean.class) {
      return random.nextBoolean();
    } else if (type.isEnum()) {
      return type.getEnumConstants()[random.nextInt(type.getEnumConstants().length)];
    } else if (type == List.class) {
      return some(Rhythm.Sample.class, random.nextInt(Rhythm.SAMPLES + 1));
    }
    List<@Nullable Object> values = new ArrayList<>();
    for (RecordComponent each : type.getRecordComponents()) {
      boolean optional = each.getAnnotatedType().isAnnotationPresent(Nullable.class);
      values.add(optional && random.nextBoolean() ? null : any(each.getType()));
    }
    Class<?>[] types =
        Arrays.stream(type.getRecordComponents())
            .map(RecordComponent::getType)
            .toArray(Class<?>[]::new);
    return type.getDeclaredConstructor(types).newInstance(values.toArray());
  }
}
