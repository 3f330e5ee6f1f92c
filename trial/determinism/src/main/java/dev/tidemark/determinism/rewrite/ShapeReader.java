package dev.tidemark.determinism.rewrite;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.FieldVisitor;
import org.objectweb.asm.Handle;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/**
 * Reads a {@link Shape}. Purity is proved from a short list of what is known to be harmless, so a
 * mistake of omission costs only time: the class is reset when it need not be.
 */
final class ShapeReader extends ClassVisitor {
  private static final String SCALA_OBJECT = "MODULE$";
  private static final Pattern SCALA_VAL_SETTER = Pattern.compile(".*\\$_setter_\\$(.+)_\\$eq");
  private static final String CONCURRENT = "java/util/concurrent/";

  /** Besides the value types: times, and the failure that work leaves for its task to throw. */
  private static final Pattern IMMUTABLE =
      Pattern.compile("java/(time|math)/.*|java/.*(Exception|Throwable)");

  private static final String VAR_HANDLE = "java/lang/invoke/VarHandle";
  private static final Set<String> VALUE_TYPES =
      Set.of(
          "java/lang/Boolean",
          "java/lang/Byte",
          "java/lang/Character",
          "java/lang/Class",
          "java/lang/Double",
          "java/lang/Float",
          "java/lang/Integer",
          "java/lang/Long",
          "java/lang/Short",
          "java/lang/String",
          VAR_HANDLE);
  private static final Set<String> PURE_METHODS =
      Set.of(
          ("<init> append charAt desiredAssertionStatus getName getSimpleName length name ordinal"
                  + " replace substring toLowerCase toString toUpperCase valueOf")
              .split(" ", -1));

  /** A var handle is quick only while its field is final. These make ones that hold no state. */
  private static final Set<String> HANDLE_FACTORIES =
      Set.of(
          "arrayElementVarHandle",
          "byteArrayViewVarHandle",
          "byteBufferViewVarHandle",
          "findVarHandle",
          "lookup");

  private final Set<String> staticFields = new HashSet<>();
  private final List<Shape.StateField> state = new ArrayList<>();
  private final Set<String> dependencies = new HashSet<>();
  private final Set<String> annotationValues = new HashSet<>();
  private final Set<String> watched = new HashSet<>();
  private final Set<String> assignable = new HashSet<>();
  private final Map<String, Shape.InstanceField> instanceFields = new HashMap<>();
  private final Set<String> scalaVals = new HashSet<>();
  private final ClassReader reader;
  private final String name;
  private boolean pure = true;
  private boolean movable = true;
  private boolean finalizes;

  private ShapeReader(ClassReader reader) {
    super(Opcodes.ASM9);
    this.reader = reader;
    this.name = reader.getClassName();
  }

  static Shape read(byte[] classFile) {
    ClassReader reader = new ClassReader(classFile);
    ShapeReader shape = new ShapeReader(reader);
    reader.accept(shape, ClassReader.SKIP_DEBUG | ClassReader.SKIP_FRAMES);
    shape.dependencies.remove(shape.name);
    return new Shape(
        shape.name,
        shape.is(Opcodes.ACC_INTERFACE),
        Optional.ofNullable(reader.getSuperName()).orElse(""),
        List.of(reader.getInterfaces()),
        shape.staticFields,
        shape.state,
        shape.pure,
        shape.dependencies,
        shape.movable,
        shape.finalizes,
        shape.annotationValues,
        shape.shared(),
        shape.instanceFields);
  }

  private Shape.Shared shared() {
    if (staticFields.contains(SCALA_OBJECT)) {
      // Scala 2.12 assigns this in the object's constructor, and a trait's val is set by a setter.
      assignable.remove(SCALA_OBJECT);
      assignable.removeAll(scalaVals);
    } else if (!is(Opcodes.ACC_ENUM)) {
      watched.retainAll(staticFields);
      assignable.retainAll(staticFields);
    }
    return new Shape.Shared(
        watched,
        assignable,
        is(Opcodes.ACC_ENUM) && !"java/lang/Enum".equals(reader.getSuperName()));
  }

  private void noteSharing(int access, String field, Type type) {
    boolean isFinal = (access & Opcodes.ACC_FINAL) != 0;
    boolean isPlain = isValue(type) && !type.getInternalName().equals(VAR_HANDLE);
    if ((access & Opcodes.ACC_SYNTHETIC) == 0 && !(isFinal && isPlain)) {
      watched.add(field);
    }
    if (!isFinal) {
      assignable.add(field);
    }
    if ((access & Opcodes.ACC_STATIC) == 0) {
      instanceFields.put(field, kindOf(access, type));
    }
  }

  private Shape.InstanceField kindOf(int access, Type type) {
    String typeName = type.getInternalName();
    if (typeName.startsWith(CONCURRENT) && typeName.contains("Executor")) {
      return Shape.InstanceField.EXECUTOR;
    } else if ((access & Opcodes.ACC_SYNTHETIC) != 0) {
      return Shape.InstanceField.SAFE;
    } else if (!isValue(type)
        && !typeName.startsWith(CONCURRENT)
        && !IMMUTABLE.matcher(typeName).matches()) {
      return Shape.InstanceField.MUTABLE;
    }
    if ((access & Opcodes.ACC_VOLATILE) != 0) {
      return Shape.InstanceField.VOLATILE;
    }
    return (access & Opcodes.ACC_FINAL) == 0
        ? Shape.InstanceField.ASSIGNABLE
        : Shape.InstanceField.SAFE;
  }

  private boolean is(int flag) {
    return (reader.getAccess() & flag) != 0;
  }

  @Override
  public @Nullable FieldVisitor visitField(
      int access, String field, String descriptor, String signature, @Nullable Object value) {
    noteSharing(access, field, Type.getType(descriptor));
    boolean isFinal = (access & Opcodes.ACC_FINAL) != 0;
    if ((access & Opcodes.ACC_STATIC) != 0) {
      staticFields.add(field);
      if (isFinal && value != null) {
        return null;
      }
      state.add(new Shape.StateField(field, descriptor, Optional.ofNullable(value)));
      movable &=
          !(isFinal
              && (field.equals("serialPersistentFields") || field.equals("serialVersionUID")));
    } else if (!is(Opcodes.ACC_ENUM)) {
      return null;
    }
    // The compiler's own arrays, an enum's values and a switch's table, never escape.
    boolean compilersOwn = (access & Opcodes.ACC_SYNTHETIC) != 0 && field.startsWith("$");
    pure &= isFinal && (compilersOwn || isValue(Type.getType(descriptor)));
    return null;
  }

  private boolean isValue(Type type) {
    return switch (type.getSort()) {
      case Type.ARRAY -> false;
      case Type.OBJECT ->
          VALUE_TYPES.contains(type.getInternalName())
              || (is(Opcodes.ACC_ENUM) && type.getInternalName().equals(name));
      default -> true;
    };
  }

  @Override
  public @Nullable MethodVisitor visitMethod(
      int access, String method, String descriptor, String signature, String[] exceptions) {
    if (is(Opcodes.ACC_ANNOTATION)) {
      Type type = Type.getReturnType(descriptor);
      annotationValues.add(
          (type.getSort() == Type.ARRAY ? type.getElementType() : type).getInternalName());
    }
    if (method.endsWith("_$eq")) {
      SCALA_VAL_SETTER.matcher(method).results().forEach(val -> scalaVals.add(val.group(1)));
    }
    finalizes |= method.equals("finalize");
    boolean initialises =
        method.equals("<clinit>") || (is(Opcodes.ACC_ENUM) && buildsConstants(method));
    return pure && initialises ? new Purity() : null;
  }

  private static boolean buildsConstants(String method) {
    return method.equals("<init>") || method.equals("$values");
  }

  private final class Purity extends MethodVisitor {
    Purity() {
      super(Opcodes.ASM9);
    }

    @Override
    public void visitFieldInsn(int opcode, String owner, String field, String descriptor) {
      if (owner.equals(name)) {
        return;
      }
      // Another class's own constants, such as an enum's or Locale.ROOT.
      pure &= opcode == Opcodes.GETSTATIC && descriptor.equals("L" + owner + ";");
      dependencies.add(owner);
    }

    @Override
    public void visitMethodInsn(
        int opcode, String owner, String method, String descriptor, boolean isInterface) {
      boolean withinEnum =
          is(Opcodes.ACC_ENUM) && (owner.equals(name) || owner.startsWith(name + "$"));
      if (VALUE_TYPES.contains(owner) || owner.equals("java/lang/StringBuilder")) {
        // With no locale given, a change of case follows the seed's.
        pure &=
            PURE_METHODS.contains(method)
                && !(method.endsWith("Case") && descriptor.startsWith("()"));
      } else if (owner.startsWith("java/lang/invoke/MethodHandles")) {
        pure &= HANDLE_FACTORIES.contains(method);
      } else if (owner.startsWith("java/lang/") && owner.endsWith("Error")) {
        pure &= method.equals("<init>");
      } else if (owner.equals("kotlin/enums/EnumEntriesKt")) {
        pure &= is(Opcodes.ACC_ENUM);
      } else if (withinEnum && buildsConstants(method)) {
        dependencies.add(owner);
        // A constant with a body is an anonymous subclass. Any other nested class is unknown code.
        pure &= owner.equals(name) || Character.isDigit(owner.charAt(name.length() + 1));
      } else if (is(Opcodes.ACC_ENUM) && owner.equals(reader.getSuperName())) {
        pure &= PURE_METHODS.contains(method);
      } else {
        String called = method + descriptor;
        pure &=
            opcode == Opcodes.INVOKESTATIC
                ? called.equals("values()[L" + owner + ";")
                : called.equals("ordinal()I") || called.equals("name()Ljava/lang/String;");
        dependencies.add(owner);
      }
    }

    @Override
    public void visitInvokeDynamicInsn(
        String method, String descriptor, Handle bootstrap, Object... arguments) {
      pure &= bootstrap.getOwner().equals("java/lang/invoke/StringConcatFactory");
    }
  }
}
