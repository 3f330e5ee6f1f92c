package dev.tidemark.determinism.rewrite;

import static dev.tidemark.determinism.rewrite.Redirects.HOOKS;

import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Announces a method's uses of the fields that threads may share: those that may not be inert to
 * {@code StaticUses}, and those of a function to {@code HolderUses}.
 */
final class UseAnnouncer extends MethodNode {
  /**
   * A call after each use could take a longer method past the 64 KiB that the JVM allows. Such a
   * method announces all its fields as it begins, whether or not it gets to them.
   */
  private static final int MOST_INSTRUCTIONS = 4_000;

  private static final int EXTRA_STACK_SLOTS = 2;

  private final MethodVisitor next;
  private final Plans plans;
  private final String className;

  UseAnnouncer(
      MethodVisitor next,
      Plans plans,
      String className,
      int access,
      String name,
      String descriptor) {
    super(Opcodes.ASM9, access, name, descriptor, null, null);
    this.next = next;
    this.plans = plans;
    this.className = className;
  }

  /** Whether a call to this class is an announcement, and so none of the job's own. */
  static boolean callsInto(String owner) {
    return owner.equals(HOOKS + "StaticUses")
        || owner.equals(HOOKS + "HolderUses")
        || owner.equals(ReceiverAnnouncer.HOOK);
  }

  @Override
  public void visitEnd() {
    boolean isLong = instructions.size() > MOST_INSTRUCTIONS;
    Set<Call> atEntry = new LinkedHashSet<>();
    for (AbstractInsnNode instruction : instructions.toArray()) {
      Call call = instruction instanceof FieldInsnNode use ? callFor(use) : null;
      if (call != null && isLong) {
        atEntry.add(call);
      } else if (call != null && call.takesOwner()) {
        instructions.insertBefore(instruction, copyOfOwner((FieldInsnNode) instruction));
        instructions.insertBefore(instruction, call.code());
      } else if (call != null) {
        instructions.insert(instruction, call.code());
      }
    }
    for (Call call : atEntry) {
      instructions.insert(call.code());
      if (call.takesOwner()) {
        instructions.insert(new InsnNode(Opcodes.ACONST_NULL));
      }
    }
    maxStack += EXTRA_STACK_SLOTS;
    accept(next);
  }

  /** Puts the field's object on top of the stack, past a value that is about to be assigned. */
  private static InsnList copyOfOwner(FieldInsnNode use) {
    int[] opcodes;
    if (use.getOpcode() == Opcodes.GETFIELD) {
      opcodes = new int[] {Opcodes.DUP};
    } else if (Type.getType(use.desc).getSize() == 1) {
      opcodes = new int[] {Opcodes.DUP2, Opcodes.POP};
    } else {
      opcodes = new int[] {Opcodes.DUP2_X1, Opcodes.POP2, Opcodes.DUP_X2};
    }
    InsnList code = new InsnList();
    for (int opcode : opcodes) {
      code.add(new InsnNode(opcode));
    }
    return code;
  }

  /** No other thread sees a class or an object while its own initialiser runs. */
  private @Nullable Call callFor(FieldInsnNode use) {
    Shape declaring = plans.watchedOwner(use);
    if (declaring != null) {
      return name.equals("<clinit>") && declaring.name().equals(className)
          ? null
          : new Call(
              "StaticUses",
              "of",
              NumberedField.numberOf(declaring.name().replace('/', '.'), use.name));
    }
    Shape holder =
        name.equals("<init>") && use.owner.equals(className) ? null : plans.holderOf(use);
    Shape.InstanceField kind = holder == null ? null : holder.instanceFields().get(use.name);
    if (holder == null || kind == Shape.InstanceField.SAFE) {
      return null;
    }
    String hook = kind == Shape.InstanceField.VOLATILE ? "publishes" : "mayChange";
    boolean onlyReads = kind != Shape.InstanceField.MUTABLE && use.getOpcode() == Opcodes.GETFIELD;
    String field = holder.name().substring(holder.name().lastIndexOf('/') + 1) + "." + use.name;
    return new Call("HolderUses", onlyReads ? "reads" : hook, field);
  }

  private record Call(String hook, String method, Object argument) {
    boolean takesOwner() {
      return argument instanceof String;
    }

    InsnList code() {
      String descriptor = takesOwner() ? "(Ljava/lang/Object;Ljava/lang/String;)V" : "(I)V";
      InsnList code = new InsnList();
      code.add(new LdcInsnNode(argument));
      code.add(new MethodInsnNode(Opcodes.INVOKESTATIC, HOOKS + hook, method, descriptor, false));
      return code;
    }
  }
}
