package dev.tidemark.workload.probe;

import it.unimi.dsi.fastutil.HashCommon;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;
import org.objectweb.asm.commons.Method;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.LineNumberNode;
import org.objectweb.asm.tree.LookupSwitchInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TableSwitchInsnNode;

/** Has one method show {@link Probes} its operands. The method's own instructions all stay. */
final class MethodProber {
  private static final Type PROBES = Type.getType(Probes.class);
  private static final Type OBJECT = Type.getType(Object.class);
  private static final Method SEE = Method.getMethod("void see(Object[], String, Class, String)");
  private static final Method PASSES = Method.getMethod("void passes(int, Class)");

  private final ProbingLoader loader;
  private final Type owner;
  private final String file;
  private final MethodNode method;
  private int line;
  private int count;

  MethodProber(ProbingLoader loader, String owner, String file, MethodNode method) {
    this.loader = loader;
    this.owner = Type.getObjectType(owner);
    this.file = file;
    this.method = method;
  }

  void insertProbes() {
    boolean compared = false;
    for (AbstractInsnNode each : method.instructions.toArray()) {
      count++;
      if (each instanceof LineNumberNode start) {
        line = start.line;
      } else if (each instanceof MethodInsnNode call) {
        probeCall(call);
        compared = call.name.startsWith("compare") || call.name.equals("signum");
      } else if (each.getOpcode() >= 0 && loader.shown == ProbingLoader.Shown.NUMBERS) {
        probeArithmetic(each, compared);
        compared = each.getOpcode() >= Opcodes.LCMP && each.getOpcode() <= Opcodes.DCMPG;
      }
    }
  }

  /** An instruction goes by the name of a method that has the same boundaries. */
  private void probeArithmetic(AbstractInsnNode at, boolean afterComparison) {
    switch (at.getOpcode()) {
      case Opcodes.LCMP -> probe(at, "compare", "JJ");
      case Opcodes.FCMPL, Opcodes.FCMPG -> probe(at, "compare", "FF");
      case Opcodes.DCMPL, Opcodes.DCMPG -> probe(at, "compare", "DD");
      case Opcodes.IDIV, Opcodes.IREM -> probe(at, "floorDiv", "II");
      case Opcodes.LDIV, Opcodes.LREM -> probe(at, "floorDiv", "JJ");
      case Opcodes.D2I, Opcodes.D2L -> probe(at, "floor", "D");
      default -> {
        if (at.getOpcode() >= Opcodes.IF_ICMPEQ && at.getOpcode() <= Opcodes.IF_ICMPLE) {
          probe(at, "compare", "II");
        } else if (at.getOpcode() >= Opcodes.IFLT
            && at.getOpcode() <= Opcodes.IFLE
            && !afterComparison) {
          probe(at, "signum", "I");
        }
      }
    }
  }

  private void probeCall(MethodInsnNode call) {
    if (loader.copies(call.owner.replace('/', '.'))) {
      method.instructions.insertBefore(call, passing());
      method.instructions.insert(call, passing());
    } else if (loader.shown == ProbingLoader.Shown.FOREIGN_CALLS) {
      if (ForeignLimits.mayCompare(call)) {
        probe(call, ForeignLimits.nameOf(call), call.desc.substring(1, call.desc.indexOf(')')));
      }
    } else if (loader.ofTexts() && call.name.equals("hashCode")) {
      for (String label : loader.constants) {
        if (hasCase(call.getNext(), label.hashCode())) {
          AbstractInsnNode drop = new InsnNode(Opcodes.POP);
          method.instructions.insertBefore(call, new LdcInsnNode(label));
          method.instructions.insertBefore(call, drop);
          probe(drop, "equals", OBJECT.getDescriptor().repeat(2));
        }
      }
    } else if (Probes.watches(call.name, loader.ofTexts())) {
      String receiver = call.getOpcode() == Opcodes.INVOKESTATIC ? "" : OBJECT.getDescriptor();
      probe(call, call.name, receiver + call.desc.substring(1, call.desc.indexOf(')')));
    }
  }

  /** A switch on a text compares it only with the label that has its hash. */
  private static boolean hasCase(AbstractInsnNode next, int hash) {
    return (next instanceof LookupSwitchInsnNode sparse && sparse.keys.contains(hash))
        || (next instanceof TableSwitchInsnNode dense && hash >= dense.min && hash <= dense.max);
  }

  /** The operands wait in locals beyond the method's own, which no frame need know of. */
  private void probe(AbstractInsnNode at, String name, String descriptors) {
    Type[] operands = Type.getArgumentTypes("(" + descriptors + ")V");
    if (operands.length == 0) {
      return;
    }
    MethodNode added = new MethodNode();
    GeneratorAdapter code = new GeneratorAdapter(added, Opcodes.ACC_STATIC, name, "()V");
    for (int i = operands.length - 1; i >= 0; i--) {
      added.visitVarInsn(operands[i].getOpcode(Opcodes.ISTORE), method.maxLocals + 2 * i);
    }
    code.push(operands.length);
    code.newArray(OBJECT);
    for (int i = 0; i < operands.length; i++) {
      code.dup();
      code.push(i);
      added.visitVarInsn(operands[i].getOpcode(Opcodes.ILOAD), method.maxLocals + 2 * i);
      code.valueOf(operands[i]);
      code.arrayStore(OBJECT);
    }
    code.push(name);
    code.push(owner);
    code.push(instruction());
    code.invokeStatic(PROBES, SEE);
    for (int i = 0; i < operands.length; i++) {
      added.visitVarInsn(operands[i].getOpcode(Opcodes.ILOAD), method.maxLocals + 2 * i);
    }
    method.instructions.insertBefore(at, added.instructions);
  }

  private InsnList passing() {
    MethodNode added = new MethodNode();
    GeneratorAdapter code = new GeneratorAdapter(added, Opcodes.ACC_STATIC, method.name, "()V");
    code.push(HashCommon.murmurHash3(instruction().hashCode()));
    code.push(owner);
    code.invokeStatic(PROBES, PASSES);
    return added.instructions;
  }

  private String instruction() {
    return file + ":" + line + " " + owner.getInternalName() + "." + method.name + " " + count;
  }
}
