package dev.tidemark.determinism.rewrite;

import java.util.regex.Pattern;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Opcodes;

/**
 * The general libraries that Flink brings. A job may use them as its own, so their classes are
 * reset like a job's.
 */
public final class EngineLibraries {
  private static final String COMMONS = "org/apache/commons/";
  private static final Pattern NAMES =
      Pattern.compile(
          COMMONS + "|org/apache/flink/shaded/(guava|jackson|netty4/.*/ThreadLocalRandom$)");

  private EngineLibraries() {}

  public static boolean has(String internalName) {
    return NAMES.matcher(internalName).lookingAt();
  }

  /** Flink's own constants, which stay, may hold those of a library's enums and interfaces. */
  public static boolean mayBeReset(byte[] classFile) {
    return (new ClassReader(classFile).getAccess() & (Opcodes.ACC_ENUM | Opcodes.ACC_INTERFACE))
        == 0;
  }

  /** Whether the class tells its caller about the machine, and so must see the job's. */
  static boolean seesTheJobsMachine(String internalName) {
    return internalName.startsWith(COMMONS) || internalName.endsWith("/StandardSystemProperty");
  }
}
