package dev.tidemark.determinism.rewrite;

import static dev.tidemark.determinism.rewrite.Redirects.HOOKS;

import dev.tidemark.determinism.hooks.StaticUses;
import java.util.LinkedHashSet;
import java.util.Set;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** Tells {@link StaticUses} of each use that a method makes of a field that may not be inert. */
final class UseAnnouncer extends MethodNode {
  /**
   * A call after each use could take a longer method past the 64 KiB that the JVM allows. Such a
   * method announces all its fields as it begins, whether or not it gets to them.
   */
  private static final int MOST_INSTRUCTIONS = 4_000;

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

  @Override
  public void visitEnd() {
    boolean isLong = instructions.size() > MOST_INSTRUCTIONS;
    Set<Integer> atEntry = new LinkedHashSet<>();
    for (AbstractInsnNode instruction : instructions.toArray()) {
      if (instruction instanceof FieldInsnNode use) {
        Shape declaring = plans.watchedOwner(use);
        if (declaring == null || initialises(declaring)) {
          continue;
        }
        int number = StaticUses.numberOf(declaring.name().replace('/', '.'), use.name);
        if (isLong) {
          atEntry.add(number);
        } else {
          instructions.insert(use, announcement(number));
        }
      }
    }
    atEntry.forEach(number -> instructions.insert(announcement(number)));
    accept(next);
  }

  /** The JVM lets no task see a class's fields before its initialiser is done. */
  private boolean initialises(Shape declaring) {
    return name.equals("<clinit>") && declaring.name().equals(className);
  }

  private static InsnList announcement(int number) {
    InsnList code = new InsnList();
    code.add(new LdcInsnNode(number));
    code.add(new MethodInsnNode(Opcodes.INVOKESTATIC, HOOKS + "StaticUses", "of", "(I)V", false));
    return code;
  }
}
