package dev.tidemark.determinism.rewrite;

import static dev.tidemark.determinism.rewrite.Redirects.HOOKS;

import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.CodeSizeEvaluator;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/** Shows {@code SharedCalls} each object whose library's method the job's code is about to call. */
final class ReceiverAnnouncer extends MethodNode {
  static final String HOOK = HOOKS + "SharedCalls";

  /** The JVM allows a method 64 KiB, and the other visitors need room too. */
  private static final int MOST_BYTES = 48_000;

  private static final int MOST_SUPERCLASSES = 64;

  private static final int EXTRA_STACK_SLOTS = 2;

  private final MethodVisitor next;
  private final Plans plans;

  ReceiverAnnouncer(MethodVisitor next, Plans plans, int access, String name, String descriptor) {
    super(Opcodes.ASM9, access, name, descriptor, null, null);
    this.next = next;
    this.plans = plans;
  }

  @Override
  public void visitEnd() {
    CodeSizeEvaluator size = new CodeSizeEvaluator(null);
    instructions.accept(size);
    int firstSpare = maxLocals;
    int ownStack = maxStack;
    for (AbstractInsnNode instruction : instructions.toArray()) {
      if (instruction instanceof MethodInsnNode call && (reflects(call) || mayBeOnShared(call))) {
        Type[] above = Type.getArgumentTypes(reflects(call) ? "([Ljava/lang/Object;)V" : call.desc);
        MethodNode added = announcement(above, firstSpare);
        added.instructions.accept(size);
        if (size.getMaxSize() <= MOST_BYTES) {
          // The quick compiler sizes a frame by this, so other methods keep theirs.
          maxStack = ownStack + EXTRA_STACK_SLOTS;
          maxLocals = Math.max(maxLocals, added.maxLocals);
          instructions.insertBefore(call, added.instructions);
        }
      }
    }
    accept(next);
  }

  /** The receiver of such a call is its first argument. */
  private static boolean reflects(MethodInsnNode call) {
    return call.owner.equals("java/lang/reflect/Method") && call.name.equals("invoke");
  }

  /**
   * The classes of {@code java.lang} and {@code java.time} have no setters that a snapshot sees.
   */
  private boolean mayBeOnShared(MethodInsnNode call) {
    return call.getOpcode() != Opcodes.INVOKESTATIC
        && !call.name.equals("<init>")
        && !call.owner.startsWith("[")
        && !call.owner.startsWith("java/lang/")
        && !call.owner.startsWith("java/time/")
        && isOrExtendsLibrarys(call.owner);
  }

  private boolean isOrExtendsLibrarys(String className) {
    String name = className;
    for (int depth = 0; depth < MOST_SUPERCLASSES && plans.isOwn(name); depth++) {
      Shape shape = plans.shape(name);
      if (shape == null) {
        return true;
      }
      name = shape.superName();
    }
    return !name.startsWith("java/lang/");
  }

  /** The receiver lies under the arguments, which wait in spare variables if they are many. */
  private static MethodNode announcement(Type[] arguments, int firstSpare) {
    MethodNode code = new MethodNode(Opcodes.ASM9);
    int slots = 0;
    for (Type argument : arguments) {
      slots += argument.getSize();
    }
    boolean setsAside = slots > 2;
    CallRewriter.copyToTop(code, setsAside ? 0 : slots);
    code.visitMethodInsn(Opcodes.INVOKESTATIC, HOOK, "before", "(Ljava/lang/Object;)V", false);
    for (int at = 0, local = firstSpare; setsAside && at < arguments.length; at++) {
      code.instructions.insert(new VarInsnNode(arguments[at].getOpcode(Opcodes.ISTORE), local));
      code.visitVarInsn(arguments[at].getOpcode(Opcodes.ILOAD), local);
      local += arguments[at].getSize();
      code.maxLocals = local;
    }
    return code;
  }
}
