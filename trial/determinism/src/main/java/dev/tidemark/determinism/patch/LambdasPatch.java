package dev.tidemark.determinism.patch;

import static dev.tidemark.determinism.patch.Code.calls;
import static dev.tidemark.determinism.patch.Code.op;
import static dev.tidemark.determinism.patch.Code.self;

import dev.tidemark.determinism.runtime.LambdaFactories;
import java.util.Map;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.commons.ClassRemapper;
import org.objectweb.asm.commons.Remapper;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/**
 * The JDK makes each object of a capturing lambda through a handle to its constructor. Until the
 * optimising compiler has come, that is a native call, and took 4% of a small trial. A static
 * method that says {@code new} is not. The quick compiler of later JDKs needs no such help.
 */
final class LambdasPatch {
  private static final String LAMBDAS = "java/lang/invoke/InnerClassLambdaMetafactory";
  private static final String FACTORIES = "dev/tidemark/determinism/runtime/LambdaFactories";
  private static final String JDKS = "jdk/internal/";
  private static final String WRITER = "L" + JDKS + "org/objectweb/asm/ClassWriter;";
  private static final String STRING = "Ljava/lang/String;";
  private static final String TYPE = "Ljava/lang/invoke/MethodType;";
  private static final int PATCHED_JDK = 17;

  private LambdasPatch() {}

  /**
   * @param runtime the classes that the patch adds, by file name
   */
  static void apply(JdkClasses jdk, Map<String, byte[]> runtime) {
    if (Runtime.version().feature() != PATCHED_JDK) {
      return;
    }
    runtime.computeIfPresent(FACTORIES + ".class", (name, bytes) -> withJdksAsm(bytes));
    String adds = "(" + WRITER + STRING + TYPE + ")V";
    for (JdkClasses.Site at :
        jdk.sites(LAMBDAS, "generateInnerClass", calls("generateConstructor"))) {
      at.after(
          Code.of(
              self(),
              field("cw", WRITER),
              self(),
              field("lambdaClassName", STRING),
              self(),
              field("factoryType", TYPE),
              new MethodInsnNode(Opcodes.INVOKESTATIC, FACTORIES, "addTo", adds)));
    }
    String finds = "(Ljava/lang/Class;" + STRING + TYPE + ")Ljava/lang/invoke/MethodHandle;";
    for (JdkClasses.Site at : jdk.sites(LAMBDAS, "buildCallSite", calls("findConstructor"))) {
      at.before(
          Code.of(
              op(Opcodes.POP),
              new LdcInsnNode(LambdaFactories.METHOD),
              self(),
              field("factoryType", TYPE)));
      at.replace(
          new MethodInsnNode(
              Opcodes.INVOKEVIRTUAL, "java/lang/invoke/MethodHandles$Lookup", "findStatic", finds));
    }
  }

  private static FieldInsnNode field(String name, String descriptor) {
    return new FieldInsnNode(Opcodes.GETFIELD, LAMBDAS, name, descriptor);
  }

  private static byte[] withJdksAsm(byte[] classFile) {
    ClassWriter writer = new ClassWriter(0);
    new ClassReader(classFile).accept(new ClassRemapper(writer, new ToJdksAsm()), 0);
    return writer.toByteArray();
  }

  private static final class ToJdksAsm extends Remapper {
    ToJdksAsm() {
      super(Opcodes.ASM9);
    }

    @Override
    public String map(String name) {
      return name.startsWith("org/objectweb/asm/") ? JDKS + name : name;
    }
  }
}
