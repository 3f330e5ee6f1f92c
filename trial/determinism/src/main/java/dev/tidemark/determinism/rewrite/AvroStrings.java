package dev.tidemark.determinism.rewrite;

import static dev.tidemark.determinism.rewrite.Redirects.HOOKS;

import org.objectweb.asm.Label;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * For each string that it reads, Avro finds the string's class by the identity hash of its schema,
 * which is dear in a trial. A reader's cache now knows its first few schemas without a hash.
 */
final class AvroStrings {
  static final String CLASS = "/avro/generic/GenericDatumReader$ReaderCache";

  private static final String OBJECT = "Ljava/lang/Object;";
  private static final String ARRAY = "[" + OBJECT;
  private static final String ANSWERS = HOOKS + "KnownAnswers";

  private AvroStrings() {}

  static void remember(ClassNode cache) {
    for (MethodNode method : cache.methods) {
      if (method.name.equals("getStringClass")
          && method.desc.matches("\\(L[^;]*;\\)Ljava/lang/Class;")
          && RepeatedLookUps.isStraight(method)) {
        remember(cache, method);
      }
    }
  }

  private static void remember(ClassNode cache, MethodNode method) {
    FieldNode known = RepeatedLookUps.addField(cache, "Classes", Type.getType(ARRAY));

    MethodNode after = new MethodNode();
    after.visitInsn(Opcodes.DUP);
    RepeatedLookUps.load(after, 0, cache, known);
    after.visitVarInsn(Opcodes.ALOAD, 1);
    after.visitMethodInsn(
        Opcodes.INVOKESTATIC, ANSWERS, "with", "(" + OBJECT + ARRAY + OBJECT + ")" + ARRAY, false);
    after.visitVarInsn(Opcodes.ALOAD, 0);
    after.visitInsn(Opcodes.SWAP);
    after.visitFieldInsn(Opcodes.PUTFIELD, cache.name, known.name, known.desc);
    RepeatedLookUps.beforeTheReturn(method, after);

    MethodNode before = new MethodNode();
    Label unknown = new Label();
    RepeatedLookUps.load(before, 0, cache, known);
    before.visitVarInsn(Opcodes.ALOAD, 1);
    before.visitMethodInsn(
        Opcodes.INVOKESTATIC, ANSWERS, "find", "(" + ARRAY + OBJECT + ")" + OBJECT, false);
    before.visitInsn(Opcodes.DUP);
    before.visitJumpInsn(Opcodes.IFNULL, unknown);
    before.visitTypeInsn(Opcodes.CHECKCAST, "java/lang/Class");
    before.visitInsn(Opcodes.ARETURN);
    RepeatedLookUps.landWith(before, Type.getType(OBJECT), unknown);
    before.visitInsn(Opcodes.POP);
    method.instructions.insert(before.instructions);
  }
}
