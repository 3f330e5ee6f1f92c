package dev.tidemark.determinism.rewrite;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Supplier;
import org.example.schemaregistry.utils.BoundedConcurrentHashMap.LRU;
import org.junit.jupiter.api.Test;
import org.objectweb.asm.ClassReader;

class RegistryCacheHitsTest {
  @Test
  void aHitIsNotedUnlessItsEntryWasTheLastToBeUsed() throws Exception {
    byte[] rewritten = RegistryCacheHits.notedOnce(new ClassReader(LRU.class.getName()));
    Class<?> cache =
        new ClassLoader(null) {
          Class<?> define() {
            return defineClass(null, rewritten, 0, rewritten.length);
          }
        }.define();

    Object noted = ((Supplier<?>) cache.getConstructor().newInstance()).get();

    assertThat(noted).isEqualTo(List.of("a", "b", "a", "a"));
  }
}
