package dev.tidemark.determinism.rewrite;

import static dev.tidemark.determinism.rewrite.Redirects.HOOKS;

import dev.tidemark.determinism.hooks.EmptyBuckets;
import java.util.Arrays;
import java.util.List;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.IincInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * A SQL window's buffer empties its 131,072 buckets, one by one, at each watermark that flushes it.
 * This has it copy a page of {@link EmptyBuckets} at a time. Other code than Flink's is left alone.
 */
final class BucketResetVisitor {
  static final String CLASS = "org/apache/flink/table/runtime/util/collections/binary/BytesMap";

  private BucketResetVisitor() {}

  static byte[] rewrite(ClassReader reader) {
    ClassNode map = new ClassNode();
    reader.accept(map, 0);
    map.methods.stream()
        .filter(method -> method.name.equals("resetBucketSegments"))
        .forEach(BucketResetVisitor::copyPages);
    ClassWriter writer = new ClassWriter(0);
    map.accept(writer);
    return writer.toByteArray();
  }

  private static void copyPages(MethodNode reset) {
    List<AbstractInsnNode> code =
        Arrays.stream(reset.instructions.toArray()).filter(each -> each.getOpcode() >= 0).toList();
    for (int at = 0; at + 2 < code.size(); at++) {
      if (code.get(at) instanceof LdcInsnNode mark
          && mark.cst.equals(EmptyBuckets.MARK)
          && code.get(at + 1) instanceof MethodInsnNode put
          && put.name.equals("putInt")
          && code.get(at + 2) instanceof IincInsnNode step
          && step.incr == EmptyBuckets.BUCKET_BYTES) {
        reset.instructions.set(
            mark, new MethodInsnNode(Opcodes.INVOKESTATIC, HOOKS + "EmptyBuckets", "page", "()[B"));
        put.name = "put";
        put.desc = "(I[B)V";
        step.incr = EmptyBuckets.PAGE_BYTES;
      }
    }
  }
}
