package dev.tidemark.determinism.rewrite;

import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.FrameNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Confluent's client looks a schema up twice for each record. Its cache notes every hit in a queue
 * and then counts that queue, which costs a third as much as decoding the record. A second hit in a
 * row on one entry does not change which entry was used longest ago, so it is no longer noted.
 */
final class RegistryCacheHits {
  /** How the name of the class ends, wherever a jar has moved it. */
  static final String CLASS = "/schemaregistry/utils/BoundedConcurrentHashMap$LRU";

  private static final String LAST_HIT = "tidemark$lastHit";
  private static final String OBJECT = "Ljava/lang/Object;";

  private RegistryCacheHits() {}

  static byte[] notedOnce(ClassReader reader) {
    ClassNode cache = new ClassNode();
    reader.accept(cache, 0);
    int access = Opcodes.ACC_PRIVATE | Opcodes.ACC_TRANSIENT | Opcodes.ACC_SYNTHETIC;
    cache.fields.add(new FieldNode(access, LAST_HIT, OBJECT, null, null));
    for (MethodNode method : cache.methods) {
      boolean isHit = method.name.equals("onEntryHit") && method.desc.endsWith(";)Z");
      if (isHit || method.name.equals("onEntryMiss")) {
        method.instructions.insert(remember(cache.name));
      }
      if (isHit) {
        method.instructions.insert(returnIfRemembered(cache.name));
      }
    }
    ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
    cache.accept(writer);
    return writer.toByteArray();
  }

  private static InsnList remember(String cache) {
    InsnList code = new InsnList();
    code.add(new VarInsnNode(Opcodes.ALOAD, 0));
    code.add(new VarInsnNode(Opcodes.ALOAD, 1));
    code.add(new FieldInsnNode(Opcodes.PUTFIELD, cache, LAST_HIT, OBJECT));
    return code;
  }

  private static InsnList returnIfRemembered(String cache) {
    LabelNode other = new LabelNode();
    InsnList code = new InsnList();
    code.add(new VarInsnNode(Opcodes.ALOAD, 0));
    code.add(new FieldInsnNode(Opcodes.GETFIELD, cache, LAST_HIT, OBJECT));
    code.add(new VarInsnNode(Opcodes.ALOAD, 1));
    code.add(new JumpInsnNode(Opcodes.IF_ACMPNE, other));
    code.add(new InsnNode(Opcodes.ICONST_0));
    code.add(new InsnNode(Opcodes.IRETURN));
    code.add(other);
    code.add(new FrameNode(Opcodes.F_SAME, 0, null, 0, null));
    return code;
  }
}
