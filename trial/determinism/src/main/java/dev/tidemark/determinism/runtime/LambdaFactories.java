package dev.tidemark.determinism.runtime;

import java.lang.invoke.MethodType;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/**
 * Gives the class behind a lambda a static method that makes its objects. The patch renames this
 * class's references to ASM to the JDK's own copy.
 */
public final class LambdaFactories {
  public static final String METHOD = "get$Lambda";

  private LambdaFactories() {}

  public static void addTo(ClassWriter lambda, String className, MethodType factory) {
    if (factory.parameterCount() == 0) {
      return;
    }
    String descriptor = factory.toMethodDescriptorString();
    int access = Opcodes.ACC_PRIVATE | Opcodes.ACC_STATIC | Opcodes.ACC_SYNTHETIC;
    MethodVisitor code = lambda.visitMethod(access, METHOD, descriptor, null, null);
    code.visitCode();
    code.visitTypeInsn(Opcodes.NEW, className);
    code.visitInsn(Opcodes.DUP);
    int slot = 0;
    for (Type captured : Type.getArgumentTypes(descriptor)) {
      code.visitVarInsn(captured.getOpcode(Opcodes.ILOAD), slot);
      slot += captured.getSize();
    }
    String constructor = factory.changeReturnType(void.class).toMethodDescriptorString();
    code.visitMethodInsn(Opcodes.INVOKESPECIAL, className, "<init>", constructor, false);
    code.visitInsn(Opcodes.ARETURN);
    code.visitMaxs(slot + 2, slot);
    code.visitEnd();
  }
}
