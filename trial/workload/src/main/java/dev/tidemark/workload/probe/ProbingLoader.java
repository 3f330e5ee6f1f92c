package dev.tidemark.workload.probe;

import dev.tidemark.api.contract.SequentialModel;
import java.lang.reflect.Constructor;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** Loads the classes of a model's organisation again, with {@link Probes}. Libraries are shared. */
public final class ProbingLoader extends ClassLoader {

  /** What its copies show. */
  public enum Shown {
    NUMBERS,
    TEXTS,
    FOREIGN_CALLS
  }

  final Shown shown;
  final ForeignLimits foreign;

  /** The texts that the classes so far spell, and the items of those that are lists. */
  final Set<String> constants = new TreeSet<>(Set.of(""));

  @Nullable Watcher watcher;
  int callers;

  private final String model;
  private final OwnClasses own;
  private @Nullable Constructor<? extends SequentialModel> constructor;

  public ProbingLoader(String model, ClassLoader userCode, Shown shown) {
    super(userCode);
    this.model = model;
    this.shown = shown;
    foreign = new ForeignLimits(userCode);
    own = new OwnClasses(List.of(model));
  }

  /** Comes before a call of the model. Null has nobody watch it. */
  public void showTo(@Nullable Watcher next) {
    watcher = next;
    callers = 0;
  }

  boolean ofTexts() {
    return shown == Shown.TEXTS;
  }

  boolean copies(String type) {
    return own.has(type);
  }

  public SequentialModel newModel() throws ReflectiveOperationException {
    if (constructor == null) {
      constructor = loadClass(model).asSubclass(SequentialModel.class).getConstructor();
    }
    return constructor.newInstance();
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    if (name.equals(Probes.class.getName())) {
      return Probes.class;
    }
    if (!copies(name)) {
      return super.loadClass(name, resolve);
    }
    Class<?> loaded = findLoadedClass(name);
    return loaded != null ? loaded : copyOf(name);
  }

  private Class<?> copyOf(String name) throws ClassNotFoundException {
    byte[] code = probed(OwnClasses.read(name, getParent()));
    return defineClass(name, code, 0, code.length);
  }

  private byte[] probed(ClassNode type) {
    String file = OwnClasses.fileOf(type);
    foreign.readOwn(type);
    MethodReferences.spellOut(type, this);
    for (MethodNode method : type.methods) {
      for (AbstractInsnNode each : method.instructions) {
        if (ofTexts()
            && each instanceof LdcInsnNode constant
            && constant.cst instanceof String text) {
          constants.add(text);
          constants.addAll(List.of(text.split("[,;| ]+")));
        }
      }
      new MethodProber(this, type.name, file, method).insertProbes();
    }
    ClassWriter out = new ClassWriter(ClassWriter.COMPUTE_MAXS);
    type.accept(out);
    return out.toByteArray();
  }
}
