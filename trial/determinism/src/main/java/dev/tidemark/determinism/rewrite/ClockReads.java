package dev.tidemark.determinism.rewrite;

import static dev.tidemark.determinism.rewrite.Redirects.HOOKS;

import org.objectweb.asm.ClassReader;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;

/**
 * Lets time pass between the clock reads of a job's own code. A library's reads move nothing, since
 * their number may depend on what it has cached.
 */
final class ClockReads extends MethodVisitor {
  ClockReads(MethodVisitor next) {
    super(Opcodes.ASM9, next);
  }

  @Override
  public void visitMethodInsn(
      int opcode, String owner, String name, String descriptor, boolean isInterface) {
    boolean asksFlink =
        descriptor.equals("()J")
            && (name.equals("currentProcessingTime") || name.equals("getCurrentProcessingTime"));
    if (asksFlink || asksTheJdk(owner, name, descriptor)) {
      call("beforeMillis", "()V");
    } else if (owner.equals("java/lang/System") && name.equals("nanoTime")) {
      call("beforeNanos", "()V");
    } else if (name.equals("getAsLong")) {
      // As in System::currentTimeMillis.
      call("keepOrder", "()V");
    }
    super.visitMethodInsn(opcode, owner, name, descriptor, isInterface);
    if (asksFlink) {
      call("processingTime", "(J)J");
    }
  }

  /**
   * Whether a library's class calls the JDK for the time of day, or a clock of the library's. The
   * objects of Flink's connectors belong to one task each, and keep that task's clock.
   */
  static boolean areInLibraryClass(ClassReader file) {
    char[] buffer = new char[file.getMaxStringLength()];
    for (int item = 1; item < file.getItemCount(); item++) {
      int at = file.getItem(item);
      if (at > 0 && MethodFilter.isMethodTag(file.readByte(at - 1))) {
        String owner = file.readClass(at, buffer);
        int nameAndType = file.getItem(file.readUnsignedShort(at + 2));
        String descriptor = file.readUTF8(nameAndType + 2, buffer);
        if (asksTheJdk(owner, file.readUTF8(nameAndType, buffer), descriptor)
            || (descriptor.equals("()J") && (owner.contains("Clock") || owner.contains("Time")))) {
          return !file.getClassName().startsWith("org/apache/flink/");
        }
      }
    }
    return false;
  }

  private static boolean asksTheJdk(String owner, String name, String descriptor) {
    return switch (owner) {
      case "java/lang/System" -> name.equals("currentTimeMillis");
      case "java/time/Clock" -> name.equals("millis") || name.equals("instant");
      case "java/util/Calendar" -> name.equals("getInstance");
      case "java/util/Date" -> name.equals("<init>") && descriptor.equals("()V");
      default ->
          name.equals("now")
              && (owner.startsWith("java/time/") || owner.startsWith("org/joda/time/"));
    };
  }

  private void call(String hook, String descriptor) {
    super.visitMethodInsn(Opcodes.INVOKESTATIC, HOOKS + "TaskManagers", hook, descriptor, false);
  }
}
