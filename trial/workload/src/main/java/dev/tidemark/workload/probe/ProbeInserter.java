package dev.tidemark.workload.probe;

import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Label;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.ClassRemapper;
import org.objectweb.asm.commons.SimpleRemapper;

/** Has a class compare its numbers by {@link Probes}. */
final class ProbeInserter extends ClassVisitor {
  /** The methods that compare, with the operands that a probe takes for each. */
  private static final Map<String, String> COMPARING =
      Map.of(
          "java/math/BigDecimal.compareTo(Ljava/math/BigDecimal;)I",
              "Ljava/math/BigDecimal;Ljava/math/BigDecimal;",
          "java/math/BigDecimal.signum()I", "Ljava/math/BigDecimal;",
          "java/lang/Long.compareTo(Ljava/lang/Long;)I", "Ljava/lang/Long;Ljava/lang/Long;",
          "java/lang/Long.compare(JJ)I", "JJ",
          "java/lang/Integer.compare(II)I", "II",
          "java/lang/Double.compare(DD)I", "DD");

  private String owner = "";
  private String file = "";
  private int count;

  private ProbeInserter(ClassWriter out) {
    super(Opcodes.ASM9, out);
  }

  static byte[] probed(byte[] classFile) {
    ClassWriter out = new ClassWriter(ClassWriter.COMPUTE_MAXS);
    var older =
        new SimpleRemapper(
            Opcodes.ASM9, "java/lang/MatchException", "java/lang/IllegalStateException");
    new ClassReader(classFile).accept(new ClassRemapper(new ProbeInserter(out), older), 0);
    return out.toByteArray();
  }

  /** A class for a later Java gives the same events on every runner. */
  @Override
  public void visit(
      int version, int access, String name, String signature, String parent, String[] interfaces) {
    owner = name;
    file = name.substring(name.lastIndexOf('/') + 1);
    super.visit(
        Math.min(version & 0xFFFF, Opcodes.V17), access, name, signature, parent, interfaces);
  }

  @Override
  public void visitSource(@Nullable String source, String debug) {
    file = Objects.requireNonNullElse(source, file);
  }

  @Override
  public MethodVisitor visitMethod(
      int access, String name, String descriptor, String signature, String[] exceptions) {
    return new MethodVisitor(
        api, super.visitMethod(access, name, descriptor, signature, exceptions)) {
      private int line;

      @Override
      public void visitLineNumber(int number, Label start) {
        line = number;
      }

      @Override
      public void visitInsn(int opcode) {
        switch (opcode) {
          case Opcodes.LCMP -> probe("JJ");
          case Opcodes.FCMPL, Opcodes.FCMPG, Opcodes.DCMPL, Opcodes.DCMPG -> {
            boolean less = opcode == Opcodes.FCMPL || opcode == Opcodes.DCMPL;
            super.visitInsn(less ? Opcodes.ICONST_M1 : Opcodes.ICONST_1);
            probe(opcode >= Opcodes.DCMPL ? "DDI" : "FFI");
          }
          default -> super.visitInsn(opcode);
        }
      }

      @Override
      public void visitJumpInsn(int opcode, Label target) {
        boolean ofInts = opcode >= Opcodes.IF_ICMPEQ && opcode <= Opcodes.IF_ICMPLE;
        if (ofInts) {
          probe("II");
        }
        super.visitJumpInsn(ofInts ? opcode - Opcodes.IF_ICMPEQ + Opcodes.IFEQ : opcode, target);
      }

      @Override
      public void visitMethodInsn(
          int opcode, String type, String method, String types, boolean onInterface) {
        String operands = COMPARING.get(type + "." + method + types);
        if (operands == null) {
          super.visitMethodInsn(opcode, type, method, types, onInterface);
        } else {
          probe(operands);
        }
      }

      private void probe(String operands) {
        super.visitLdcInsn(Type.getObjectType(owner));
        super.visitLdcInsn(file + ":" + line + " " + owner + " " + count++);
        super.visitMethodInsn(
            Opcodes.INVOKESTATIC,
            Type.getInternalName(Probes.class),
            "compare",
            "(" + operands + "Ljava/lang/Class;Ljava/lang/String;)I",
            false);
      }
    };
  }
}
