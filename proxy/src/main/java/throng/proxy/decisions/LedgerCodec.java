package throng.proxy.decisions;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.exc.InvalidTypeIdException;
import com.fasterxml.jackson.databind.exc.PropertyBindingException;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.dataformat.cbor.databind.CBORMapper;
import com.google.common.primitives.ImmutableIntArray;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.Function;
import throng.model.Catalog;
import throng.model.Format;
import throng.model.FormatException;
import throng.model.Manifest;
import throng.model.Output;
import throng.proxy.decisions.legacy.LegacyLedger;

/**
 * The ledger's entries and state as CBOR. A record is a map by its components' names, so renaming
 * one changes the format. One that is absent reads as null, 0 or false. An unknown one is never
 * skipped, since members that applied one entry in different ways would drift apart.
 */
final class LedgerCodec {
  private static final int VERSION = 5;

  static final Format ENTRY = new Format("ledger entry", "THLE", 1, VERSION);
  static final Format STATE = new Format("ledger state", "THDE", 1, VERSION);

  private static final ObjectMapper MAPPER =
      CBORMapper.builder()
          .visibility(PropertyAccessor.IS_GETTER, Visibility.NONE)
          .disable(SerializationFeature.FAIL_ON_EMPTY_BEANS)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .addModule(as(Manifest.class, byte[].class, Manifest::encode, Manifest::decode))
          .addModule(as(Catalog.class, byte[].class, Catalog::encode, Catalog::decode))
          .addModule(
              as(
                  CoverageMemory.class,
                  byte[].class,
                  CoverageMemory::encode,
                  CoverageMemory::decode))
          .addModule(
              as(
                  ImmutableIntArray.class,
                  int[].class,
                  ImmutableIntArray::toArray,
                  ImmutableIntArray::copyOf))
          .build();

  private LedgerCodec() {}

  static byte[] encode(Format format, Object value) {
    return format.wrap(new Output().bytes(write(value)).toByteArray());
  }

  static <T> T decode(Format format, byte[] bytes, Class<T> type, Format.Reader<T> legacy) {
    return format.readVersioned(
        bytes,
        (in, version) ->
            version <= LegacyLedger.NEWEST
                ? legacy.read(in, version)
                : read(in.bytes(), format.name(), type));
  }

  static byte[] write(Object value) {
    try {
      return MAPPER.writeValueAsBytes(value);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static <T> T read(byte[] bytes, String name, Class<T> type) {
    try {
      return MAPPER.readValue(bytes, type);
    } catch (PropertyBindingException e) {
      throw FormatException.unknownPart(name, e.getPropertyName());
    } catch (InvalidTypeIdException e) {
      throw FormatException.unknownPart(name, String.valueOf(e.getTypeId()));
    } catch (IOException e) {
      throw FormatException.within(e, "not a " + name);
    }
  }

  /** Stores a type as another, which the mapper knows. */
  private static <T, S> SimpleModule as(
      Class<T> type, Class<S> stored, Function<T, S> to, Function<S, T> from) {
    return new SimpleModule(type.getName())
        .addSerializer(
            type,
            new JsonSerializer<T>() {
              @Override
              public void serialize(T value, JsonGenerator out, SerializerProvider provider)
                  throws IOException {
                provider.defaultSerializeValue(to.apply(value), out);
              }
            })
        .addDeserializer(
            type,
            new JsonDeserializer<T>() {
              @Override
              public T deserialize(JsonParser in, DeserializationContext context)
                  throws IOException {
                return from.apply(context.readValue(in, stored));
              }
            });
  }
}
