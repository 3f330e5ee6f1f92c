package dev.tidemark.explain.trace;

import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/** The methods and fields that one class could have named in the place of another of their type. */
final class Members {
  private static final int MOST = 12;

  /** These log, box, check or reach outside the trial, and decide no row. */
  private static final Pattern PLUMBING =
      Pattern.compile(
          "org/slf4j/.*|org/apache/(log|commons/log).*|java/(io|net|nio|util/logging)/.*|\\[.*"
              + "|java/lang/(System|Runtime|Thread|Class|Object|StringBuilder|Process\\w*)\\..*"
              + "|java/util/(Objects|Iterator)\\..*|kotlin/jvm/.*|scala/runtime/.*"
              + "|java/lang/\\w+\\.(valueOf|\\w+Value)|.*\\.(<init>|hashCode|toString|values)");

  /** Opposites have nothing in common by their letters. */
  private static final List<List<String>> PAIRS =
      List.of(
          List.of("min", "max"),
          List.of("add", "subtract"),
          List.of("plus", "minus"),
          List.of("multiply", "divide"),
          List.of("floor", "ceil"),
          List.of("abs", "negate", "negateExact"),
          List.of("get", "remove"));

  private final String user;
  private final Function<String, byte @Nullable []> files;
  private final Map<String, ClassNode> known = new HashMap<>();

  /**
   * @param user the internal name of the class whose code names them
   */
  Members(String user, Function<String, byte @Nullable []> files) {
    this.user = user;
    this.files = files;
  }

  static boolean computes(MethodInsnNode call) {
    return call.getOpcode() != Opcodes.INVOKESPECIAL
        && !PLUMBING.matcher(call.owner + "." + call.name).matches();
  }

  static int rarityAt(int place) {
    return place == 0 ? 1 : place < 3 ? 2 : 3;
  }

  /** The likeliest first. */
  List<String> methodsLike(MethodInsnNode call) {
    boolean isStatic = call.getOpcode() == Opcodes.INVOKESTATIC;
    return nearest(
        call.name,
        read(call.owner).methods.stream()
            .filter(each -> each.desc.equals(call.desc) && fits(each.access, call.owner, isStatic))
            .map(each -> each.name)
            .filter(name -> !PLUMBING.matcher(call.owner + "." + name).matches())
            .filter(name -> !name.startsWith("<")));
  }

  /** The likeliest first. A final field can only be read. */
  List<String> fieldsLike(FieldInsnNode field) {
    int opcode = field.getOpcode();
    boolean isStatic = opcode == Opcodes.GETSTATIC || opcode == Opcodes.PUTSTATIC;
    boolean reads = opcode == Opcodes.GETSTATIC || opcode == Opcodes.GETFIELD;
    if (PLUMBING.matcher(field.owner + "." + field.name).matches()) {
      return List.of();
    }
    return nearest(
        field.name,
        read(field.owner).fields.stream()
            .filter(each -> each.desc.equals(field.desc))
            .filter(each -> fits(each.access, field.owner, isStatic))
            .filter(each -> reads || (each.access & Opcodes.ACC_FINAL) == 0)
            .map(each -> each.name));
  }

  private boolean fits(int access, String owner, boolean isStatic) {
    boolean visible =
        (access & Opcodes.ACC_PUBLIC) != 0
            || owner.equals(user)
            || ((access & Opcodes.ACC_PRIVATE) == 0 && packageOf(owner).equals(packageOf(user)));
    return visible
        && (access & Opcodes.ACC_SYNTHETIC) == 0
        && ((access & Opcodes.ACC_STATIC) != 0) == isStatic;
  }

  private static String packageOf(String type) {
    return type.substring(0, type.lastIndexOf('/') + 1);
  }

  private static List<String> nearest(String name, Stream<String> others) {
    return others
        .filter(other -> !other.equals(name))
        .sorted(Comparator.comparingInt(other -> -likeness(name, other)))
        .limit(MOST)
        .toList();
  }

  private static int likeness(String one, String other) {
    if (PAIRS.stream().anyMatch(pair -> pair.contains(one) && pair.contains(other))) {
      return Integer.MAX_VALUE;
    }
    return sharedStart(one, other) + sharedStart(reversed(one), reversed(other));
  }

  private static int sharedStart(String one, String other) {
    return Arrays.mismatch(one.toCharArray(), other.toCharArray());
  }

  private static String reversed(String text) {
    return new StringBuilder(text).reverse().toString();
  }

  /** A class that cannot be read has no members. */
  private ClassNode read(String type) {
    return known.computeIfAbsent(
        type,
        name -> {
          ClassNode node = new ClassNode();
          byte[] file = files.apply(name);
          try {
            if (file != null) {
              new ClassReader(file).accept(node, ClassReader.SKIP_CODE);
            }
            return node;
          } catch (IllegalArgumentException ofANewerJava) {
            return new ClassNode();
          }
        });
  }
}
