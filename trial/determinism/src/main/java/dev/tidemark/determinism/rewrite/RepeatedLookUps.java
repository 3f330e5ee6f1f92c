package dev.tidemark.determinism.rewrite;

import java.util.function.Consumer;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Label;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.FrameNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * The common formats look the same schema or type up for each record, in caches that cost as much
 * as a field does. These changes make them remember their last answer, which the cache would give
 * again. A class that does not look as expected is left as it is.
 */
final class RepeatedLookUps {
  private RepeatedLookUps() {}

  /** Classes are known by how their names end, wherever a jar has moved them. */
  static byte[] spared(byte[] classFile) {
    ClassReader reader = new ClassReader(classFile);
    String name = reader.getClassName();
    if (name.endsWith(RegistryCacheHits.CLASS)) {
      return RegistryCacheHits.notedOnce(reader);
    } else if (name.endsWith(RegistryAnswers.CLASS)) {
      return changed(reader, RegistryAnswers::remember);
    } else if (name.endsWith(AvroResolvers.CLASS)) {
      return changed(reader, AvroResolvers::keep);
    } else if (name.endsWith(AvroStrings.CLASS)) {
      return changed(reader, AvroStrings::remember);
    } else if (name.endsWith(JacksonTypes.CLASS)) {
      return changed(reader, JacksonTypes::remember);
    }
    return classFile;
  }

  private static byte[] changed(ClassReader reader, Consumer<ClassNode> change) {
    ClassNode type = new ClassNode();
    reader.accept(type, 0);
    change.accept(type);
    ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
    type.accept(writer);
    return writer.toByteArray();
  }

  /** The check of static fields knows such a field for a cache by its name. */
  static FieldNode addField(ClassNode type, String name, Type kind) {
    int access = Opcodes.ACC_PRIVATE | Opcodes.ACC_TRANSIENT | Opcodes.ACC_SYNTHETIC;
    FieldNode field =
        new FieldNode(access, "tidemark$last" + name, kind.getDescriptor(), null, null);
    type.fields.add(field);
    return field;
  }

  /** Pushes a field of the object that is in this local variable. */
  static void load(MethodVisitor code, int local, ClassNode type, FieldNode field) {
    code.visitVarInsn(Opcodes.ALOAD, local);
    code.visitFieldInsn(Opcodes.GETFIELD, type.name, field.name, field.desc);
  }

  /** A place to jump to, with an empty stack and only the parameters as variables. */
  static void land(MethodVisitor code, Label label) {
    code.visitLabel(label);
    code.visitFrame(Opcodes.F_SAME, 0, null, 0, null);
    // The method's own first instruction may have a frame too.
    code.visitInsn(Opcodes.NOP);
  }

  /** The same, with one value on the stack. */
  static void landWith(MethodVisitor code, Type onTheStack, Label label) {
    code.visitLabel(label);
    code.visitFrame(Opcodes.F_SAME1, 0, null, 1, new Object[] {onTheStack.getInternalName()});
  }

  /** Whether a method of one argument has no branch, and still has the argument at its return. */
  static boolean isStraight(MethodNode method) {
    int returns = 0;
    for (AbstractInsnNode each : method.instructions) {
      if (each instanceof FrameNode
          || (each instanceof VarInsnNode use
              && use.getOpcode() == Opcodes.ASTORE
              && use.var <= 1)) {
        return false;
      }
      returns += each.getOpcode() == Opcodes.ARETURN ? 1 : 0;
    }
    return returns == 1;
  }

  /** Of a method that {@link #isStraight}. */
  static void beforeTheReturn(MethodNode method, MethodNode code) {
    for (AbstractInsnNode each : method.instructions.toArray()) {
      if (each.getOpcode() == Opcodes.ARETURN) {
        method.instructions.insertBefore(each, code.instructions);
      }
    }
  }
}
