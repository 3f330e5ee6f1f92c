package dev.tidemark.guard;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.ObjectOutputStream;
import java.io.Serializable;
import java.lang.invoke.SerializedLambda;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Pattern;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.metrics.Metric;
import org.apache.flink.metrics.MetricGroup;
import org.apache.flink.metrics.groups.UnregisteredMetricsGroup;
import org.apache.flink.shaded.asm9.org.objectweb.asm.ClassReader;
import org.apache.flink.shaded.asm9.org.objectweb.asm.Handle;
import org.apache.flink.shaded.asm9.org.objectweb.asm.Opcodes;
import org.apache.flink.shaded.asm9.org.objectweb.asm.Type;
import org.apache.flink.shaded.asm9.org.objectweb.asm.tree.AbstractInsnNode;
import org.apache.flink.shaded.asm9.org.objectweb.asm.tree.ClassNode;
import org.apache.flink.shaded.asm9.org.objectweb.asm.tree.FieldInsnNode;
import org.apache.flink.shaded.asm9.org.objectweb.asm.tree.IntInsnNode;
import org.apache.flink.shaded.asm9.org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.apache.flink.shaded.asm9.org.objectweb.asm.tree.LdcInsnNode;
import org.apache.flink.shaded.asm9.org.objectweb.asm.tree.MethodInsnNode;
import org.apache.flink.shaded.asm9.org.objectweb.asm.tree.MethodNode;
import org.apache.flink.shaded.asm9.org.objectweb.asm.tree.VarInsnNode;
import org.jspecify.annotations.Nullable;

/**
 * A digest of how a strategy stamps events: its assigner's instructions, and the values that it
 * holds. It leaves out the names of classes, lambdas and getters, which change in any release.
 */
final class Stamps {
  private static final int CLASS_VERSION_BYTE = 7;
  private static final Pattern LIBRARIES =
      Pattern.compile("\\[|(java|scala|kotlin|org/apache|org/joda|com/google|com/fasterxml)/");
  private static final Pattern PLAIN_TYPES =
      Pattern.compile(
          ".|Ljava/(time/.*|math/.*|lang/(String|Long|Integer|Double|Boolean)|util/concurrent/TimeUnit);");

  private final ClassLoader loader;
  private final List<MethodInsnNode> virtualCalls = new ArrayList<>();
  private final Set<String> followed = new HashSet<>();
  private final Set<String> fieldsRead = new HashSet<>();
  private final ByteArrayOutputStream text = new ByteArrayOutputStream();

  private Stamps(ClassLoader loader) {
    this.loader = loader;
  }

  /** Null if the assigner cannot be made or read outside a task. */
  static @Nullable String of(WatermarkStrategy<?> strategy) {
    try {
      Object assigner = strategy.createTimestampAssigner(UnregisteredMetricsGroup::new);
      Stamps stamps = new Stamps(assigner.getClass().getClassLoader());
      if (assigner.getClass().isSynthetic()) {
        stamps.addLambda(assigner);
      } else {
        stamps.addObject(assigner);
      }
      return UUID.nameUUIDFromBytes(stamps.text.toByteArray()).toString();
    } catch (IOException
        | ReflectiveOperationException
        | RuntimeException
        | LinkageError unreadable) {
      return null;
    }
  }

  private void addLambda(Object assigner) throws IOException, ReflectiveOperationException {
    if (!(assigner instanceof Serializable)) {
      addLambdasBeside(assigner);
      return;
    }
    Method describe = assigner.getClass().getDeclaredMethod("writeReplace");
    describe.setAccessible(true);
    SerializedLambda lambda = (SerializedLambda) describe.invoke(assigner);
    addCall(lambda.getImplClass(), lambda.getImplMethodName(), lambda.getImplMethodSignature());
    addValues(assigner);
  }

  /** Only a serializable lambda names its method, so this takes each that could be the one. */
  private void addLambdasBeside(Object assigner) throws IOException, ReflectiveOperationException {
    String name = Type.getInternalName(assigner.getClass());
    for (MethodNode method : read(name.substring(0, name.indexOf("$$Lambda"))).methods) {
      for (AbstractInsnNode step : method.instructions) {
        if (step instanceof InvokeDynamicInsnNode
            && ((InvokeDynamicInsnNode) step).name.equals("extractTimestamp")) {
          addStep(step);
        }
      }
    }
    addValues(assigner);
  }

  private void addObject(Object assigner) throws IOException, ReflectiveOperationException {
    Method method = assigner.getClass().getMethod("extractTimestamp", Object.class, long.class);
    addCall(
        Type.getInternalName(method.getDeclaringClass()),
        method.getName(),
        Type.getMethodDescriptor(method));
    // Flink's own base classes are not read, so their calls to the job's code are not seen.
    for (String name : List.of("extractTimestamp", "extractAscendingTimestamp")) {
      addBody(Type.getInternalName(assigner.getClass()), name, "(Ljava/lang/Object;)J");
    }
    addOverrides(assigner);
    addValues(assigner);
  }

  /** What the calls so far would run on this object. Each may add further calls. */
  private void addOverrides(Object receiver) throws IOException, ReflectiveOperationException {
    String type = Type.getInternalName(receiver.getClass());
    for (int next = 0; next < virtualCalls.size(); next++) {
      addBody(type, virtualCalls.get(next).name, virtualCalls.get(next).desc);
    }
  }

  private void addValues(Object assigner) throws IOException, ReflectiveOperationException {
    for (Class<?> type = assigner.getClass(); type != null; type = type.getSuperclass()) {
      for (Field field : type.getDeclaredFields()) {
        if ((field.getModifiers() & (Modifier.STATIC | Modifier.TRANSIENT)) == 0
            && (type.isSynthetic() || fieldsRead.contains(field.getName()))) {
          addValue(Fields.field(assigner, field.getName()));
        }
      }
    }
  }

  private void addValue(@Nullable Object value) throws IOException, ReflectiveOperationException {
    if (value == null || value instanceof DateTimeFormatter) {
      addText(value);
    } else if (value instanceof Serializable && value.getClass().isSynthetic()) {
      addLambda(value);
    } else if (!(value instanceof Metric || value instanceof MetricGroup)) {
      if (value.getClass().getClassLoader() != null) {
        addOverrides(value);
      }
      try (ObjectOutputStream out = new ObjectOutputStream(text)) {
        out.writeObject(value);
      }
    }
  }

  /** A formatter's own text lacks its zone, and may hold the identity hash of a part. */
  private void addText(@Nullable Object value) {
    add(
        value instanceof DateTimeFormatter
            ? value.toString().replaceAll("@[0-9a-f]+", "") + ((DateTimeFormatter) value).getZone()
            : String.valueOf(value));
  }

  /** A method's instructions the first time, or else its name. A library's always goes by name. */
  private void addCall(String owner, String name, String signature)
      throws IOException, ReflectiveOperationException {
    if (!addBody(owner, name, signature)) {
      add(name);
    }
  }

  /** Adds the method that a class has or inherits. False if it has none, or was asked before. */
  private boolean addBody(String owner, String name, String signature)
      throws IOException, ReflectiveOperationException {
    if (LIBRARIES.matcher(owner).lookingAt() || !followed.add(owner + "." + name + signature)) {
      return false;
    }
    ClassNode type = read(owner);
    for (MethodNode method : type.methods) {
      if (method.name.equals(name)
          && method.desc.equals(signature)
          && method.instructions.size() > 0) {
        for (AbstractInsnNode step : method.instructions) {
          addStep(step);
        }
        return true;
      }
    }
    boolean found = addBody(type.superName, name, signature);
    for (String parent : type.interfaces) {
      found = found || addBody(parent, name, signature);
    }
    return found;
  }

  private void addStep(AbstractInsnNode step) throws IOException, ReflectiveOperationException {
    int code = step.getOpcode();
    if (step instanceof MethodInsnNode) {
      MethodInsnNode call = (MethodInsnNode) step;
      if (code == Opcodes.INVOKEVIRTUAL || code == Opcodes.INVOKEINTERFACE) {
        virtualCalls.add(call);
      }
      addCall(call.owner, call.name, call.desc);
    } else if (step instanceof InvokeDynamicInsnNode) {
      for (Object argument : ((InvokeDynamicInsnNode) step).bsmArgs) {
        if (argument instanceof Handle) {
          Handle body = (Handle) argument;
          addCall(body.getOwner(), body.getName(), body.getDesc());
        } else if (argument instanceof String) {
          add(argument);
        }
      }
    } else if (step instanceof FieldInsnNode) {
      addField((FieldInsnNode) step);
    } else if (step instanceof LdcInsnNode) {
      add(((LdcInsnNode) step).cst);
    } else if (step instanceof IntInsnNode) {
      add(((IntInsnNode) step).operand);
    } else if (code > 0
        && !(step instanceof VarInsnNode)
        && code != Opcodes.CHECKCAST
        && (code < Opcodes.IRETURN || code > Opcodes.RETURN)) {
      add("#" + code);
    }
  }

  /** The compiler inlines literal numbers and texts, but not computed ones, durations or zones. */
  private void addField(FieldInsnNode use) throws ReflectiveOperationException {
    fieldsRead.add(use.name);
    add(use.name);
    if (use.getOpcode() == Opcodes.GETSTATIC && PLAIN_TYPES.matcher(use.desc).matches()) {
      addConstant(loader.loadClass(use.owner.replace('/', '.')), use);
    }
  }

  /** A number that is not final is more likely a count than a setting. */
  private void addConstant(Class<?> owner, FieldInsnNode use) throws IllegalAccessException {
    for (Field field : owner.getDeclaredFields()) {
      if (field.getName().equals(use.name)) {
        if ((Modifier.isFinal(field.getModifiers()) || use.desc.startsWith("Ljava/time/"))
            && field.trySetAccessible()) {
          addText(field.get(null));
        }
        return;
      }
    }
    for (Class<?> parent : owner.getInterfaces()) {
      addConstant(parent, use);
    }
    if (owner.getSuperclass() != null) {
      addConstant(owner.getSuperclass(), use);
    }
  }

  private void add(Object word) {
    text.writeBytes((word + " ").getBytes(UTF_8));
  }

  private ClassNode read(String owner) throws IOException {
    try (InputStream file = loader.getResourceAsStream(owner + ".class")) {
      if (file == null) {
        throw new IOException(owner + " has no class file");
      }
      byte[] bytes = file.readAllBytes();
      // Flink's ASM refuses a newer Java's number, though the instructions are the same.
      bytes[CLASS_VERSION_BYTE] = (byte) Opcodes.V11;
      ClassNode type = new ClassNode();
      new ClassReader(bytes).accept(type, ClassReader.SKIP_DEBUG | ClassReader.SKIP_FRAMES);
      return type;
    }
  }
}
