package dev.tidemark.workload.mutants;

import dev.tidemark.api.contract.SequentialModel;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Loads a contract's models with one mistake. A mistake may make a loop endless, so the copies
 * count their calls and their loops' turns, and stop at a bound.
 */
public final class ModelLoader extends ClassLoader {
  /** The copy has not ended within its steps. It is an error, so that a model does not catch it. */
  static final class OutOfSteps extends Error {
    private static final long serialVersionUID = 1;
  }

  /** The sandbox makes the copies call these. */
  private static final String HOOKS = "dev.tidemark.determinism.";

  private final ModelCopies copies;
  private final int mistake;
  private long mostSteps;
  private long steps;

  ModelLoader(ModelCopies copies, int mistake, ClassLoader userCode) {
    super(userCode);
    this.copies = copies;
    this.mistake = mistake;
  }

  /** The copies call it. */
  public static void step(Class<?> caller) {
    ModelLoader loader = (ModelLoader) caller.getClassLoader();
    if (++loader.steps > loader.mostSteps) {
      throw new OutOfSteps();
    }
  }

  /** Begins the count for another run. */
  void allow(long most) {
    steps = 0;
    mostSteps = most;
  }

  long steps() {
    return steps;
  }

  static void countStepsIn(String owner, MethodNode method) {
    InsnList code = method.instructions;
    for (AbstractInsnNode each : code.toArray()) {
      if (each instanceof JumpInsnNode jump && code.indexOf(jump.label) < code.indexOf(jump)) {
        code.insertBefore(jump, stepIn(owner));
      }
    }
    if (code.size() > 0) {
      code.insert(stepIn(owner));
    }
  }

  private static InsnList stepIn(String owner) {
    InsnList call = new InsnList();
    call.add(new LdcInsnNode(Type.getObjectType(owner)));
    call.add(
        new MethodInsnNode(
            Opcodes.INVOKESTATIC,
            Type.getInternalName(ModelLoader.class),
            "step",
            "(Ljava/lang/Class;)V"));
    return call;
  }

  SequentialModel newModel(String type) {
    try {
      return loadClass(type).asSubclass(SequentialModel.class).getConstructor().newInstance();
    } catch (ReflectiveOperationException thrown) {
      throw new ModelRun.Broken();
    }
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    if (name.equals(ModelLoader.class.getName())) {
      return ModelLoader.class;
    } else if (!copies.own.has(name) || name.startsWith(HOOKS)) {
      return super.loadClass(name, resolve);
    }
    Class<?> loaded = findLoadedClass(name);
    if (loaded != null) {
      return loaded;
    }
    byte[] file = copies.fileOf(name, mistake, getParent());
    return defineClass(name, file, 0, file.length);
  }
}
