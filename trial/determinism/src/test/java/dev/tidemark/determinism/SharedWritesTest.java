package dev.tidemark.determinism;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Method;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Two stages of two subtasks take turns to call one method of {@code DeepStatics}. */
class SharedWritesTest {
  @ParameterizedTest
  @CsvSource({
    "nestedScratch, DeepStatics.OUTER.inner, (at amount) that two tasks change",
    "lazySingleton, DeepStatics.lazy.amount, two tasks change",
    "cachedFormat, DeepStatics.FORMATS, SimpleDateFormat that two tasks change",
    "seldomUsedFormat, DeepStatics.FORMATS, SimpleDateFormat that two tasks change",
    "cachedDecimalFormat, DeepStatics.DECIMALS, not thread-safe",
    "scratchInArray, DeepStatics.SLOTS, two tasks change",
    "overwrittenEntry, DeepStatics.LATEST, HashMap that two tasks change",
    "listThatEndsEmpty, DeepStatics.BATCH, ArrayList that two tasks change",
    "unlockedLru, DeepStatics.LRU, two tasks change",
    "behindAView, DeepStatics.VIEW, two tasks change",
    "bySubtaskInTwoStages, DeepStatics.BY_INDEX, two tasks change",
    "helperInAnotherPackage, Helper.DAY, not thread-safe",
    "deflater, DeepStatics$Deflating.DEFLATER, not thread-safe",
    "writer, DeepStatics$Writing.WRITER, not thread-safe",
    "clearedScratch, DeepStatics$Cleared.SCRATCH.amount, two tasks change",
    "clearedField, DeepStatics$Cleared.current, assigned by a task",
    "reconfiguredMapper, DeepStatics$Mappers.JSON, two tasks change",
    "buffer, DeepStatics.BUFFER, changed by a task",
    "avroRecord, DeepStatics.RECORD, (at values) that two tasks change",
    "avroDecoder, DeepStatics.DECODER, two tasks change"
  })
  void anObjectThatTwoTasksChangeIsNamed(String method, String field, String words) {
    Map<String, String> found = sharedBy(method);

    assertThat(found.keySet()).isEqualTo(Set.of(field));
    assertThat(found.get(field)).contains(words);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "nestedCache",
        "lockedLru",
        "lockedCachedFormat",
        "lockedAvroRecord",
        "oneObjectForEachTask",
        "oneFormatForEachTask",
        "lazyTable",
        "threadSafeLibraries",
        "safeJdkObjects",
        "immutableJdkObjects",
        "lockedClearedScratch",
        "pool"
      })
  void whatIsRightOnAnyClusterIsNot(String method) {
    assertThat(sharedBy(method)).isEmpty();
  }

  /** Prints the hash that a watched object has in each of two trials with one seed. */
  public static void main(String[] arguments) {
    sharedBy("lateHash");
    sharedBy("lateHash");
  }

  @Test
  void beingWatchedLeavesAnObjectsHashToTheSeed(@TempDir Path folder) throws Exception {
    List<String> hashes = ChildJvm.run(folder, List.of(), SharedWritesTest.class);

    assertThat(hashes).hasSize(2).containsOnly(hashes.get(0));
  }

  private static Map<String, String> sharedBy(String name) {
    try (Sandbox sandbox = Probes.open()) {
      return sandbox.runTrial(1, () -> 0, loader -> takeTurns(loader, name));
    }
  }

  private static Map<String, String> takeTurns(ClassLoader loader, String name) {
    try {
      Method method =
          loader.loadClass("com.example.leaks.DeepStatics").getMethod(name, int.class, int.class);
      for (int turn = 0; turn < 400; turn++) {
        Sandbox.enterTask(turn / 2 % 2, turn % 2, 0);
        method.invoke(null, turn % 4, turn);
        Sandbox.leaveTask();
      }
      return Sandbox.sharedStatics();
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(name, e);
    }
  }
}
