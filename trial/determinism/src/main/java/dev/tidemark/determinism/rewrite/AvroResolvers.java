package dev.tidemark.determinism.rewrite;

import java.util.Optional;
import org.objectweb.asm.Label;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Flink gives Avro's reader both its schemas again before each record. The reader then drops its
 * resolver, and finds the same one through two weak maps. Now a schema that it has already changes
 * nothing. Avro's fast reader is still dropped, since only one of the two setters does that.
 */
final class AvroResolvers {
  static final String CLASS = "/avro/generic/GenericDatumReader";

  private AvroResolvers() {}

  static void keep(ClassNode reader) {
    Optional<FieldNode> actual = field(reader, "actual");
    Optional<FieldNode> expected = field(reader, "expected");
    if (actual.isEmpty() || expected.isEmpty() || field(reader, "creatorResolver").isEmpty()) {
      return;
    }
    for (MethodNode method : reader.methods) {
      boolean setsActual = method.name.equals("setSchema");
      if (!setsActual && !method.name.equals("setExpected")) {
        continue;
      }
      MethodNode code = new MethodNode();
      Label changes = new Label();
      RepeatedLookUps.load(code, 0, reader, setsActual ? actual.get() : expected.get());
      code.visitVarInsn(Opcodes.ALOAD, 1);
      code.visitJumpInsn(Opcodes.IF_ACMPNE, changes);
      // The first setter also fills in a missing reader's schema.
      RepeatedLookUps.load(code, 0, reader, expected.get());
      code.visitJumpInsn(Opcodes.IFNULL, changes);
      field(reader, "fastDatumReader")
          .ifPresent(
              fast -> {
                RepeatedLookUps.load(code, 0, reader, fast);
                code.visitJumpInsn(Opcodes.IFNONNULL, changes);
              });
      code.visitInsn(Opcodes.RETURN);
      RepeatedLookUps.land(code, changes);
      method.instructions.insert(code.instructions);
    }
  }

  private static Optional<FieldNode> field(ClassNode type, String name) {
    return type.fields.stream().filter(field -> field.name.equals(name)).findFirst();
  }
}
