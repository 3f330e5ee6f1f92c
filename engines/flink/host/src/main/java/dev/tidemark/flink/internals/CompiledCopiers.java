package dev.tidemark.flink.internals;

import static org.apache.flink.core.memory.MemoryUtils.UNSAFE;
import static org.apache.flink.shaded.asm9.org.objectweb.asm.Opcodes.ACC_FINAL;
import static org.apache.flink.shaded.asm9.org.objectweb.asm.Opcodes.ACC_PRIVATE;
import static org.apache.flink.shaded.asm9.org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.apache.flink.shaded.asm9.org.objectweb.asm.Opcodes.V17;

import dev.tidemark.determinism.Sandbox;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.flink.core.memory.MemoryUtils;
import org.apache.flink.shaded.asm9.org.objectweb.asm.ClassWriter;
import org.apache.flink.shaded.asm9.org.objectweb.asm.Label;
import org.apache.flink.shaded.asm9.org.objectweb.asm.Type;
import org.apache.flink.shaded.asm9.org.objectweb.asm.commons.GeneratorAdapter;
import org.apache.flink.shaded.asm9.org.objectweb.asm.commons.Method;

/**
 * Writes a {@link Copier} for one class, as a person would by hand. The JVM can then make a copy in
 * a few instructions, with no reflection and no loop over fields.
 *
 * <pre>
 * public Object copy(Object from) {
 *   if (from == null || from.getClass() != Payment.class) return copiers[0].copy(from);
 *   Payment to = new Payment();
 *   to.cents = from.cents;
 *   to.items = from.items == null ? null : copiers[2].copy(from.items);
 *   return to;
 * }
 * </pre>
 *
 * <p>Fields may be private, so it goes by their offsets.
 */
@SuppressWarnings("removal")
final class CompiledCopiers {
  /** How a field's value gets into the copy. */
  enum Way {
    AS_IT_IS,
    COPIED,
    COPIED_UNLESS_NULL
  }

  record Part(Field field, Way way) {
    Type held() {
      return field.getType().isPrimitive() ? Type.getType(field.getType()) : OBJECT;
    }

    String accessor(String verb) {
      String kind = held().equals(OBJECT) ? "Object" : held().getClassName();
      return verb + Character.toUpperCase(kind.charAt(0)) + kind.substring(1);
    }
  }

  private static final Type OBJECT = Type.getType(Object.class);
  private static final Type COPIER = Type.getType(Copier.class);
  private static final Type COPIERS = Type.getType(Copier[].class);
  private static final Type LIST = Type.getType(ArrayList.class);
  private static final Type MEMORY = Type.getType(UNSAFE.getClass());
  private static final Method COPY = Method.getMethod("Object copy(Object)");
  private static final Method CONSTRUCTOR = Method.getMethod("void <init>()");

  /** The code lasts as long as the class that it copies. */
  private static final ClassValue<Map<List<Part>, Constructor<?>>> COMPILED =
      new ClassValue<>() {
        @Override
        protected Map<List<Part>, Constructor<?>> computeValue(Class<?> type) {
          return new ConcurrentHashMap<>();
        }
      };

  private final Class<?> type;
  private final Type self;
  private final ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_FRAMES);

  private CompiledCopiers(Class<?> type) {
    this.type = type;
    self = Type.getObjectType(COPIER.getInternalName() + "Of" + type.getName().replace('.', '_'));
  }

  /**
   * @param type a public class with a public constructor that takes nothing
   * @param copiers one for null and for other classes, and then one for each part
   */
  static Copier of(Class<?> type, List<Part> parts, List<Copier> copiers) {
    // Only a JVM's first trial compiles, so that must draw nothing from the seed.
    return Sandbox.exempt(
        () -> {
          Constructor<?> compiled =
              COMPILED
                  .get(type)
                  .computeIfAbsent(parts, first -> new CompiledCopiers(type).compile(parts));
          return (Copier) Copiers.newInstance(compiled, (Object) copiers.toArray(Copier[]::new));
        });
  }

  private Constructor<?> compile(List<Part> parts) {
    String[] interfaces = {COPIER.getInternalName()};
    writer.visit(
        V17, ACC_PUBLIC | ACC_FINAL, self.getInternalName(), null, "java/lang/Object", interfaces);
    writer.visitField(ACC_PRIVATE | ACC_FINAL, "copiers", COPIERS.getDescriptor(), null, null);
    writeConstructor();
    writeCopy(parts);
    writeCopyEach();
    return new Loader(type).define(writer.toByteArray()).getConstructors()[0];
  }

  private GeneratorAdapter begin(Method method) {
    return new GeneratorAdapter(ACC_PUBLIC, method, null, null, writer);
  }

  private void writeConstructor() {
    GeneratorAdapter code = begin(new Method("<init>", Type.VOID_TYPE, new Type[] {COPIERS}));
    code.loadThis();
    code.invokeConstructor(OBJECT, CONSTRUCTOR);
    code.loadThis();
    code.loadArg(0);
    code.putField(self, "copiers", COPIERS);
    code.returnValue();
    code.endMethod();
  }

  private void writeCopy(List<Part> parts) {
    GeneratorAdapter code = begin(COPY);
    Type copied = Type.getType(type);
    Label other = code.newLabel();
    code.loadArg(0);
    code.ifNull(other);
    code.loadArg(0);
    code.invokeVirtual(OBJECT, Method.getMethod("Class getClass()"));
    code.push(copied);
    code.ifCmp(OBJECT, GeneratorAdapter.NE, other);

    code.newInstance(copied);
    code.dup();
    code.invokeConstructor(copied, CONSTRUCTOR);
    int to = code.newLocal(OBJECT);
    code.storeLocal(to);
    for (int i = 0; i < parts.size(); i++) {
      writePart(code, parts.get(i), to, i + 1);
    }
    code.loadLocal(to);
    code.returnValue();

    code.mark(other);
    code.loadArg(0);
    copyTheTop(code, 0);
    code.returnValue();
    code.endMethod();
  }

  private void writePart(GeneratorAdapter code, Part part, int to, int copier) {
    code.getStatic(Type.getType(MemoryUtils.class), "UNSAFE", MEMORY);
    code.loadLocal(to);
    code.push(UNSAFE.objectFieldOffset(part.field));
    read(code, part);
    Label done = code.newLabel();
    if (part.way == Way.COPIED_UNLESS_NULL) {
      code.dup();
      code.ifNull(done);
    }
    if (part.way != Way.AS_IT_IS) {
      copyTheTop(code, copier);
    }
    code.mark(done);
    Type[] arguments = {OBJECT, Type.LONG_TYPE, part.held()};
    code.invokeVirtual(MEMORY, new Method(part.accessor("put"), Type.VOID_TYPE, arguments));
  }

  private void read(GeneratorAdapter code, Part part) {
    code.getStatic(Type.getType(MemoryUtils.class), "UNSAFE", MEMORY);
    code.loadArg(0);
    code.checkCast(Type.getType(type));
    code.push(UNSAFE.objectFieldOffset(part.field));
    Type[] arguments = {OBJECT, Type.LONG_TYPE};
    code.invokeVirtual(MEMORY, new Method(part.accessor("get"), part.held(), arguments));
  }

  /** Replaces the value on top of the stack with its copy. */
  private void copyTheTop(GeneratorAdapter code, int copier) {
    code.loadThis();
    code.getField(self, "copiers", COPIERS);
    code.push(copier);
    code.arrayLoad(COPIER);
    code.swap();
    code.invokeInterface(COPIER, COPY);
  }

  /** As {@link Copier#copyEach}, but a loop of the class's own can have the copy inlined. */
  private void writeCopyEach() {
    GeneratorAdapter code = begin(Method.getMethod("void copyEach(java.util.ArrayList)"));
    int index = code.newLocal(Type.INT_TYPE);
    code.push(0);
    code.storeLocal(index);
    Label end = code.newLabel();
    Label next = code.mark();
    code.loadLocal(index);
    code.loadArg(0);
    code.invokeVirtual(LIST, Method.getMethod("int size()"));
    code.ifICmp(GeneratorAdapter.GE, end);

    code.loadArg(0);
    code.loadLocal(index);
    code.loadThis();
    code.loadArg(0);
    code.loadLocal(index);
    code.invokeVirtual(LIST, Method.getMethod("Object get(int)"));
    code.invokeVirtual(self, COPY);
    code.invokeVirtual(LIST, Method.getMethod("Object set(int, Object)"));
    code.pop();
    code.iinc(index, 1);
    code.goTo(next);

    code.mark(end);
    code.returnValue();
    code.endMethod();
  }

  /** Sees the host's classes, and the one that is copied. */
  private static final class Loader extends ClassLoader {
    private final Class<?> copied;

    Loader(Class<?> copied) {
      super(Copier.class.getClassLoader());
      this.copied = copied;
    }

    @Override
    protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
      return name.equals(copied.getName()) ? copied : super.loadClass(name, resolve);
    }

    Class<?> define(byte[] classFile) {
      return defineClass(null, classFile, 0, classFile.length);
    }
  }
}
