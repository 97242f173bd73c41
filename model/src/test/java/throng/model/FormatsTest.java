package throng.model;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.common.primitives.Bytes;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import throng.model.FormatException.Kind;

class FormatsTest {
  private static final int VERSION_AT = 4;

  private record Subject<T>(
      String name,
      Function<RandomGenerator, T> sample,
      Function<T, byte[]> encode,
      Function<byte[], T> decode) {
    byte[] bytes(RandomGenerator random) {
      return encode.apply(sample.apply(random));
    }

    Kind failure(byte[] bytes) {
      return catchThrowableOfType(FormatException.class, () -> decode.apply(bytes)).kind();
    }

    @Override
    public String toString() {
      return name;
    }
  }

  static final List<Subject<?>> FORMATS =
      List.of(
          new Subject<>(
              "block", FormatSamples::block, block -> block.encode(FormatSamples.K), Block::decode),
          new Subject<>("manifest", FormatSamples::manifest, Manifest::encode, Manifest::decode),
          new Subject<>("catalog", FormatSamples::catalog, Catalog::encode, Catalog::decode));

  @ParameterizedTest
  @FieldSource("FORMATS")
  <T> void roundTrips(Subject<T> format) {
    Seeds.check(
        500,
        random -> {
          T value = format.sample.apply(random);
          assertThat(format.decode.apply(format.encode.apply(value))).isEqualTo(value);
        });
  }

  @ParameterizedTest
  @FieldSource("FORMATS")
  void flippedBitOrTornWriteIsCorrupt(Subject<?> format) {
    Seeds.check(
        1000,
        random -> {
          byte[] bytes = format.bytes(random);
          assertThat(format.failure(Arrays.copyOf(bytes, random.nextInt(bytes.length))))
              .isEqualTo(Kind.CORRUPT);
          bytes[random.nextInt(bytes.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
          assertThat(format.failure(bytes)).isEqualTo(Kind.CORRUPT);
        });
  }

  @ParameterizedTest
  @FieldSource("FORMATS")
  void laterVersionIsNotMistakenForDamage(Subject<?> format) {
    Seeds.check(
        1,
        random -> {
          byte[] bytes = format.bytes(random);
          bytes[VERSION_AT] = Byte.MAX_VALUE;
          assertThat(format.failure(withChecksum(bytes))).isEqualTo(Kind.TOO_NEW);
        });
  }

  @ParameterizedTest
  @FieldSource("FORMATS")
  <T> void fuzzUnderAValidChecksumIsReadOrRefused(Subject<T> format) {
    AtomicInteger read = new AtomicInteger();
    AtomicInteger refused = new AtomicInteger();
    Seeds.check(
        20_000,
        random -> {
          byte[] bytes = withChecksum(mutate(format.bytes(random), random));
          T value;
          try {
            value = format.decode.apply(bytes);
          } catch (FormatException expected) {
            refused.incrementAndGet();
            return;
          }
          assertThat(value).isNotNull();
          read.incrementAndGet();
        });
    assertThat(List.of(read, refused)).allMatch(count -> count.get() > 100);
  }

  @Test
  void jsonOfAnotherShapeIsCorrupt() {
    for (String json : List.of("", "null", "[]", "{}", "{\"nodes\":[null]}", "[".repeat(9999))) {
      assertThat(
              catchThrowableOfType(
                  FormatException.class, () -> Json.read(json.getBytes(UTF_8), Catalog.class)))
          .isNotNull();
    }
  }

  @Test
  void blockCannotHoldAGroupUnderK() {
    CloakedObjects.Builder objects = new CloakedObjects.Builder();
    objects.add(0, FormatSamples.K - 1);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new Block(0, 0, objects.build()).encode(FormatSamples.K));
  }

  @Test
  void signatureVouchesOnlyForItsBytesAndKey() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance(Signed.ALGORITHM);
    KeyPair keys = generator.generateKeyPair();
    byte[] content = {1, 2, 3};
    Signed signed = Signed.sign(content, keys.getPrivate());
    assertThat(signed.verify(keys.getPublic())).isTrue();
    assertThat(signed.verify(generator.generateKeyPair().getPublic())).isFalse();
    assertThat(new Signed(new byte[] {1, 2, 4}, signed.signature()).verify(keys.getPublic()))
        .isFalse();
    Seeds.check(
        100,
        random -> {
          byte[] signature = new byte[random.nextBoolean() ? 64 : random.nextInt(100)];
          random.nextBytes(signature);
          assertThat(new Signed(content, signature).verify(keys.getPublic())).isFalse();
        });
  }

  /** Overwrites, inserts or removes a few bytes of the body. Runs of 0xff make huge numbers. */
  private static byte[] mutate(byte[] bytes, RandomGenerator random) {
    int end = bytes.length - Integer.BYTES;
    int from = random.nextInt(VERSION_AT + 1, end);
    int to = Math.min(end, from + random.nextInt(4));
    byte[] patch = new byte[random.nextBoolean() ? to - from : random.nextInt(12)];
    if (random.nextBoolean()) {
      random.nextBytes(patch);
    } else {
      Arrays.fill(patch, (byte) 0xff);
    }
    return Bytes.concat(
        Arrays.copyOf(bytes, from), patch, Arrays.copyOfRange(bytes, to, bytes.length));
  }

  private static byte[] withChecksum(byte[] bytes) {
    int end = bytes.length - Integer.BYTES;
    CRC32C crc = new CRC32C();
    crc.update(bytes, 0, end);
    return ByteBuffer.wrap(bytes).putInt(end, (int) crc.getValue()).array();
  }
}
