package dev.tidemark.flink.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.flink.lineage.CellSerializer;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.spi.ToolProvider;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.api.common.typeutils.base.IntSerializer;
import org.apache.flink.formats.avro.typeutils.AvroSerializer;
import org.apache.flink.runtime.state.KeyGroupRange;
import org.apache.flink.util.StateMigrationException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A new release's serializers are held to what the checkpoint says, as on Flink's backends. */
class SavedFormatsTest {
  private static final String CARD =
      """
      public class Card extends org.apache.avro.specific.SpecificRecordBase {
        public static final org.apache.avro.Schema SCHEMA$ =
            org.apache.avro.SchemaBuilder.record("Card").fields().%s.endRecord();
        public org.apache.avro.Schema getSchema() { return SCHEMA$; }
        public Object get(int field) { return null; }
        public void put(int field, Object value) {}
      }
      """;
  private static final String OPTIONAL = "optionalString(\"card\")";
  private static final String WIDER = OPTIONAL + ".optionalString(\"note\")";
  private static final TypeSerializer<Integer> INTS = IntSerializer.INSTANCE;

  @TempDir Path folder;

  @Test
  void anAvroValueMayGainAnOptionalField_butNoneMayBecomeRequired() throws Exception {
    try (URLClassLoader old = release(OPTIONAL);
        URLClassLoader wider = release(WIDER);
        URLClassLoader stricter = release("requiredString(\"card\")")) {
      upgrade(INTS, cards(old), INTS, cards(wider), wider);
      assertThatThrownBy(() -> upgrade(INTS, cards(old), INTS, cards(stricter), stricter))
          .isInstanceOf(StateMigrationException.class);
    }
  }

  @Test
  void anAvroKeyMayNotChangeAtAll() throws Exception {
    try (URLClassLoader old = release(OPTIONAL);
        URLClassLoader same = release(OPTIONAL);
        URLClassLoader wider = release(WIDER)) {
      upgrade(cards(old), INTS, cards(same), INTS, same);
      assertThatThrownBy(() -> upgrade(cards(old), INTS, cards(wider), INTS, wider))
          .isInstanceOf(StateMigrationException.class);
    }
  }

  @SuppressWarnings("NullAway") // A snapshot of slots needs no streams or options.
  private static void upgrade(
      TypeSerializer<?> oldKeys,
      TypeSerializer<?> oldValues,
      TypeSerializer<?> keys,
      TypeSerializer<?> values,
      ClassLoader release)
      throws Exception {
    SlotStorage<?> before = new SlotStorage<>(oldKeys, KeyGroupRange.of(0, 0), 1);
    before.table("cards", INTS, new CellSerializer<>(oldValues));
    SlotStorage<?> after = new SlotStorage<>(keys, KeyGroupRange.of(0, 0), 1);
    ((SlotSnapshot) before.snapshot(0, 0, null, null).get().getJobManagerOwnedSnapshot())
        .restoreInto(after, release);
    after.table("cards", INTS, new CellSerializer<>(values));
  }

  private static TypeSerializer<?> cards(ClassLoader release) throws ClassNotFoundException {
    return new AvroSerializer<>(release.loadClass("Card"));
  }

  private URLClassLoader release(String fields) throws IOException {
    Path classes = Files.createTempDirectory(folder, "release");
    Path source = Files.writeString(classes.resolve("Card.java"), CARD.formatted(fields));
    assertThat(
            ToolProvider.findFirst("javac")
                .orElseThrow()
                .run(
                    System.out,
                    System.err,
                    "-proc:none",
                    "-cp",
                    System.getProperty("java.class.path"),
                    source.toString()))
        .isZero();
    return new URLClassLoader(new URL[] {classes.toUri().toURL()}, getClass().getClassLoader());
  }
}
