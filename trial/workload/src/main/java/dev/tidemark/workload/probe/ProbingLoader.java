package dev.tidemark.workload.probe;

import dev.tidemark.api.contract.SequentialModel;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Constructor;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.commons.ClassRemapper;
import org.objectweb.asm.commons.SimpleRemapper;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** Loads the classes of a model's organisation again, with {@link Probes}. Libraries are shared. */
public final class ProbingLoader extends ClassLoader {
  private static final Pattern ORGANISATION = Pattern.compile("([^.]+\\.){0,2}");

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
  private final String organisation;
  private @Nullable Constructor<? extends SequentialModel> constructor;

  public ProbingLoader(String model, ClassLoader userCode, Shown shown) {
    super(userCode);
    this.model = model;
    this.shown = shown;
    foreign = new ForeignLimits(userCode);
    organisation = ORGANISATION.matcher(model).results().findFirst().orElseThrow().group();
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
    boolean own = organisation.isEmpty() ? !type.contains(".") : type.startsWith(organisation);
    return own && !type.startsWith("dev.tidemark.api.");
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
    try (InputStream file = getParent().getResourceAsStream(name.replace('.', '/') + ".class")) {
      if (file == null) {
        throw new ClassNotFoundException(name);
      }
      byte[] code = probed(file.readAllBytes());
      return defineClass(name, code, 0, code.length);
    } catch (IOException e) {
      throw new ClassNotFoundException(name, e);
    }
  }

  /** A class for a later Java gives the same events on every runner. */
  private byte[] probed(byte[] classFile) {
    ClassNode type = new ClassNode();
    var older =
        new SimpleRemapper(
            Opcodes.ASM9, "java/lang/MatchException", "java/lang/IllegalStateException");
    new ClassReader(classFile).accept(new ClassRemapper(type, older), 0);
    type.version = Math.min(type.version & 0xFFFF, Opcodes.V17);
    String file =
        Objects.requireNonNullElse(
            type.sourceFile, type.name.substring(type.name.lastIndexOf('/') + 1));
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
