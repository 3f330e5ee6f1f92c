package dev.tidemark.determinism.rewrite;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.determinism.runtime.Action;
import dev.tidemark.determinism.runtime.Control;
import dev.tidemark.determinism.runtime.Referee;
import dev.tidemark.determinism.runtime.World;
import java.io.InputStream;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class NativeLoadersTest {
  /** Names its file as Snappy does. */
  public static final class Unpacker {
    public static final String NAME = "library-" + UUID.randomUUID();

    private Unpacker() {}

    public static void load() {
      System.load(NAME);
    }
  }

  /** Keeps a UUID that a trial may see. */
  public static final class Plain {
    public static final String NAME = "id-" + UUID.randomUUID();

    private Plain() {}
  }

  private static final class Lenient implements Referee {
    @Override
    public boolean permits(Action action, Object file) {
      return true;
    }

    @Override
    public void caught(VirtualMachineError error) {
      throw error;
    }
  }

  @Test
  void eachProcessUnpacksNativeCodeUnderItsOwnName() throws Exception {
    assertThat(nameInANewLoader(Unpacker.class)).isNotEqualTo(nameInANewLoader(Unpacker.class));
  }

  @Test
  void otherUuidsOfInitialisersStayTheSameEverywhere() throws Exception {
    assertThat(nameInANewLoader(Plain.class)).isEqualTo(nameInANewLoader(Plain.class));
  }

  private static Object nameInANewLoader(Class<?> type) throws Exception {
    byte[] classFile;
    try (InputStream in =
        type.getResourceAsStream("/" + type.getName().replace('.', '/') + ".class")) {
      classFile = Rewriter.trusted(in.readAllBytes(), new Plans(any -> null));
    }
    var loader =
        new ClassLoader(type.getClassLoader()) {
          Class<?> define() {
            return defineClass(type.getName(), classFile, 0, classFile.length);
          }
        };
    Control.begin(World.ofTrial(1, () -> 0, new Lenient()));
    try {
      return loader.define().getField("NAME").get(null);
    } finally {
      Control.end(Thread.currentThread());
    }
  }
}
