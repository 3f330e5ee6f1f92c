package dev.tidemark.determinism.rewrite;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.type.TypeFactory;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.io.DecoderFactory;
import org.example.registry.ConfluentSchemaRegistryCoder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RepeatedLookUpsTest {
  @Test
  void aCoderAsksAgainOnlyForAnotherSchema_unlessItsClientIsOfAnotherClass() throws Exception {
    assertThat(changed(ConfluentSchemaRegistryCoder.class).apply(true))
        .containsExactly("schema 0", "id 0", "schema 2", "id 2", "schema 0", "id 0");
    assertThat(changed(ConfluentSchemaRegistryCoder.class).apply(false)).hasSize(10);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void avroReadsAsItDid_whileItsSchemasChange(boolean fast) throws Exception {
    assertThat(changed(AvroReads.class).apply(fast)).isEqualTo(new AvroReads().apply(fast));
  }

  @Test
  void avroGivesEachStringTheClassThatItDid() throws Exception {
    assertThat(changed(AvroTexts.class).apply(false)).isEqualTo(new AvroTexts().apply(false));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "org.apache.avro.generic.GenericDatumReader$ReaderCache",
        "com.fasterxml.jackson.databind.type.TypeFactory"
      })
  void aLibrarysClassLooksAsExpected(String name) throws Exception {
    ClassLoader changing = changed(JacksonReads.class).getClass().getClassLoader();

    assertThat(changing.loadClass(name).getDeclaredFields())
        .anyMatch(field -> field.getName().startsWith("tidemark$last"));
  }

  @Test
  void jacksonMakesTheTypesThatItDid() throws Exception {
    assertThat(changed(JacksonReads.class).apply(true)).isEqualTo(new JacksonReads().apply(true));
  }

  public static final class AvroReads implements Function<Boolean, List<String>> {
    @Override
    public List<String> apply(Boolean fast) {
      List<Schema> schemas = List.of(schema("a", "b"), schema("b", "a"), schema("b", "c"));
      var reader =
          new GenericDatumReader<>(null, null, new GenericData().setFastReaderEnabled(fast));
      Random random = new Random(1);
      List<String> read = new ArrayList<>();
      for (int step = 0; step < 500; step++) {
        if (step == 0 || random.nextBoolean()) {
          reader.setSchema(schemas.get(random.nextInt(3)));
        }
        if (random.nextBoolean()) {
          reader.setExpected(schemas.get(random.nextInt(3)));
        }
        try {
          var bytes = DecoderFactory.get().binaryDecoder(new byte[] {2, 4}, null);
          read.add(reader.read(null, bytes).toString());
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }
      return read;
    }

    private static Schema schema(String first, String second) {
      var fields = SchemaBuilder.record("pair").fields();
      for (String name : List.of(first, second)) {
        fields = fields.name(name).type().intType().intDefault(0);
      }
      return fields.endRecord();
    }
  }

  public static final class AvroTexts implements Function<Boolean, List<String>> {
    private static final int FIELDS = 40;

    @Override
    public List<String> apply(Boolean fast) {
      var fields = SchemaBuilder.record("texts").fields();
      for (int field = 0; field < FIELDS; field++) {
        Schema text = Schema.create(Schema.Type.STRING);
        GenericData.setStringType(text, GenericData.StringType.values()[field % 3]);
        fields = fields.name("f" + field).type(text).noDefault();
      }
      Schema schema = fields.endRecord();
      var reader =
          new GenericDatumReader<GenericData.Record>(
              schema, schema, new GenericData().setFastReaderEnabled(fast));
      List<String> classes = new ArrayList<>();
      try {
        for (int record = 0; record < 2; record++) {
          var read = reader.read(null, DecoderFactory.get().binaryDecoder(new byte[FIELDS], null));
          for (int field = 0; field < FIELDS; field++) {
            classes.add(read.get(field).getClass().getName());
          }
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      return classes;
    }
  }

  public static final class JacksonReads implements Function<Boolean, List<String>> {
    @Override
    public List<String> apply(Boolean unused) {
      Type texts = new TypeReference<List<String>>() {}.getType();
      return List.of(Random.class, Random.class, texts, List.class, List.class, texts, Random.class)
          .stream()
          .map(type -> TypeFactory.defaultInstance().constructType(type).toString())
          .toList();
    }
  }

  /** A new object of the class, in a loader of its own where the libraries are changed. */
  @SuppressWarnings("unchecked")
  private static Function<Boolean, List<String>> changed(Class<?> type) throws Exception {
    ClassLoader loader =
        new ClassLoader(ClassLoader.getPlatformClassLoader()) {
          @Override
          protected Class<?> findClass(String name) throws ClassNotFoundException {
            String file = "/" + name.replace('.', '/') + ".class";
            try (InputStream in = type.getResourceAsStream(file)) {
              if (in == null) {
                throw new ClassNotFoundException(name);
              }
              byte[] changed = RepeatedLookUps.spared(in.readAllBytes());
              return defineClass(name, changed, 0, changed.length);
            } catch (IOException e) {
              throw new ClassNotFoundException(name, e);
            }
          }
        };
    return (Function<Boolean, List<String>>)
        loader.loadClass(type.getName()).getConstructor().newInstance();
  }
}
