package dev.tidemark.determinism.rewrite;

import java.util.List;
import org.objectweb.asm.Label;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Flink asks Confluent's client for the schema or the id of each record, and the client hashes the
 * whole schema to find the id. Flink's coder now remembers the last answer, if the client is the
 * one that caches its answers for good.
 */
final class RegistryAnswers {
  static final String CLASS = "/ConfluentSchemaRegistryCoder";

  private static final String CLIENT = "SchemaRegistryClient";

  private RegistryAnswers() {}

  static void remember(ClassNode coder) {
    for (MethodNode method : List.copyOf(coder.methods)) {
      for (AbstractInsnNode each : method.instructions.toArray()) {
        if (each instanceof MethodInsnNode call
            && (method.access & Opcodes.ACC_STATIC) == 0
            && asksTheClient(call)) {
          MethodNode asking = remembering(coder, call);
          coder.methods.add(asking);
          method.instructions.insertBefore(call, new VarInsnNode(Opcodes.ALOAD, 0));
          method.instructions.set(
              call, new MethodInsnNode(Opcodes.INVOKESTATIC, coder.name, asking.name, asking.desc));
        }
      }
    }
  }

  /** A coder has one subject, so the last argument is the whole question. */
  private static boolean asksTheClient(MethodInsnNode call) {
    return call.owner.endsWith("/" + CLIENT)
        && ((call.name.equals("getById") && call.desc.matches("\\(I\\)L[^;]*;"))
            || (call.name.equals("register")
                && call.desc.matches("\\(Ljava/lang/String;L[^;]*/Schema;\\)I")));
  }

  /** A static method that takes the client, the call's arguments and the coder. */
  private static MethodNode remembering(ClassNode coder, MethodInsnNode call) {
    Type[] arguments = Type.getArgumentTypes(call.desc);
    Type asked = arguments[arguments.length - 1];
    Type answered = Type.getReturnType(call.desc);
    String name = call.name + coder.methods.size();
    FieldNode known = RepeatedLookUps.addField(coder, name + "Known", Type.BOOLEAN_TYPE);
    FieldNode question = RepeatedLookUps.addField(coder, name + "Question", asked);
    FieldNode answer = RepeatedLookUps.addField(coder, name + "Answer", answered);
    int self = arguments.length + 1;
    MethodNode code =
        new MethodNode(
            Opcodes.ACC_PRIVATE | Opcodes.ACC_STATIC | Opcodes.ACC_SYNTHETIC,
            "tidemark$" + name,
            "(L" + call.owner + ";" + call.desc.substring(1).replace(")", "L" + coder.name + ";)"),
            null,
            null);
    Label ask = new Label();
    Label done = new Label();
    RepeatedLookUps.load(code, self, coder, known);
    code.visitJumpInsn(Opcodes.IFEQ, ask);
    RepeatedLookUps.load(code, self, coder, question);
    code.visitVarInsn(asked.getOpcode(Opcodes.ILOAD), self - 1);
    code.visitJumpInsn(asked.getSort() == Type.INT ? Opcodes.IF_ICMPEQ : Opcodes.IF_ACMPEQ, done);

    RepeatedLookUps.land(code, ask);
    code.visitVarInsn(Opcodes.ALOAD, self);
    code.visitVarInsn(Opcodes.ALOAD, 0);
    for (int i = 0; i < arguments.length; i++) {
      code.visitVarInsn(arguments[i].getOpcode(Opcodes.ILOAD), i + 1);
    }
    code.visitMethodInsn(call.getOpcode(), call.owner, call.name, call.desc, call.itf);
    code.visitFieldInsn(Opcodes.PUTFIELD, coder.name, answer.name, answer.desc);
    code.visitVarInsn(Opcodes.ALOAD, self);
    code.visitVarInsn(asked.getOpcode(Opcodes.ILOAD), self - 1);
    code.visitFieldInsn(Opcodes.PUTFIELD, coder.name, question.name, question.desc);
    code.visitVarInsn(Opcodes.ALOAD, self);
    pushWhetherItCaches(code, call.owner);
    code.visitFieldInsn(Opcodes.PUTFIELD, coder.name, known.name, known.desc);

    RepeatedLookUps.land(code, done);
    RepeatedLookUps.load(code, self, coder, answer);
    code.visitInsn(answered.getOpcode(Opcodes.IRETURN));
    return code;
  }

  /** A subclass may answer as it likes, so it goes by the client's very class. */
  private static void pushWhetherItCaches(MethodVisitor code, String client) {
    String folder = client.substring(0, client.length() - CLIENT.length());
    code.visitLdcInsn(folder.replace('/', '.') + "Cached" + CLIENT);
    code.visitVarInsn(Opcodes.ALOAD, 0);
    code.visitMethodInsn(
        Opcodes.INVOKEVIRTUAL, "java/lang/Object", "getClass", "()Ljava/lang/Class;", false);
    code.visitMethodInsn(
        Opcodes.INVOKEVIRTUAL, "java/lang/Class", "getName", "()Ljava/lang/String;", false);
    code.visitMethodInsn(
        Opcodes.INVOKEVIRTUAL, "java/lang/String", "equals", "(Ljava/lang/Object;)Z", false);
  }
}
