package dev.tidemark.workload.code;

import dev.tidemark.workload.probe.OwnClasses;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TypeInsnNode;

/**
 * Shows that a restart of the job takes nothing from an instance of a model. A restart resets the
 * static fields of all the user's code, and changes the hashes of enums and classes. So the model,
 * and every class that it leads to, may have only primitives and literals in static fields, and may
 * use only the JDK's plain values and collections. Anything else is taken to be harmed.
 */
final class SelfContained {
  private static final int MOST_CLASSES = 200;

  private static final Pattern HARMLESS =
      Pattern.compile(
          """
          dev/tidemark/api/contract/.*
          |java/lang/(Object|Record|String|StringBuilder|CharSequence|Math|StrictMath|Number|Boolean
            |Byte|Short|Character|Integer|Long|Float|Double|Comparable|Iterable|Throwable
            |\\w*Exception|\\w*Error)
          |java/math/\\w+
          |java/time/(Duration|Instant)
          |java/util/(function/\\w+|stream/(\\w*Stream|Collectors?)
            |(Collections?|Arrays|Objects|Comparator|StringJoiner|Optional\\w*|\\w*Statistics)
            |\\w*(List|Set|Map|Queue|Deque|Iterator|Exception)(\\$\\w*Entry)?)
          """,
          Pattern.COMMENTS);

  private final Set<String> seen = new HashSet<>();
  private final Deque<String> unread = new ArrayDeque<>();

  private SelfContained() {}

  static boolean is(String model, ClassLoader loader) {
    SelfContained search = new SelfContained();
    search.reach(Type.getObjectType(model.replace('.', '/')));
    try {
      while (!search.unread.isEmpty()) {
        String next = search.unread.remove();
        if (next.startsWith("java/")
            || search.seen.size() > MOST_CLASSES
            || !search.visit(OwnClasses.read(next, loader))) {
          return false;
        }
      }
      return true;
    } catch (ClassNotFoundException | IllegalArgumentException unreadable) {
      return false;
    }
  }

  private boolean visit(ClassNode type) {
    reach(Type.getObjectType(type.superName));
    type.interfaces.forEach(each -> reach(Type.getObjectType(each)));
    for (FieldNode field : type.fields) {
      reach(Type.getType(field.desc));
      if ((field.access & Opcodes.ACC_STATIC) != 0 && !staysTheSame(field)) {
        return false;
      }
    }
    for (MethodNode method : type.methods) {
      reach(Type.getMethodType(method.desc));
      method.instructions.forEach(this::visit);
    }
    return true;
  }

  /** An object that is made again is no longer {@code ==} to the old one. A literal is. */
  private static boolean staysTheSame(FieldNode field) {
    return (field.access & Opcodes.ACC_FINAL) != 0
        && (field.value != null || Type.getType(field.desc).getSort() < Type.ARRAY);
  }

  private void visit(AbstractInsnNode instruction) {
    if (instruction instanceof MethodInsnNode call) {
      reach(call.owner, call.desc);
    } else if (instruction instanceof FieldInsnNode use) {
      reach(use.owner, use.desc);
    } else if (instruction instanceof TypeInsnNode use) {
      reach(Type.getObjectType(use.desc));
    } else if (instruction instanceof LdcInsnNode load
        && !(load.cst instanceof String || load.cst instanceof Number)) {
      reach(Type.getType(Class.class));
    } else if (instruction instanceof InvokeDynamicInsnNode site) {
      reach(Type.getMethodType(site.desc));
      if (!site.bsm.getOwner().startsWith("java/")) {
        reach(site.bsm.getOwner(), site.bsm.getDesc());
      }
      for (Object argument : site.bsmArgs) {
        if (argument instanceof Handle member) {
          reach(member.getOwner(), member.getDesc());
        }
      }
    }
  }

  private void reach(String owner, String descriptor) {
    reach(Type.getObjectType(owner));
    reach(Type.getType(descriptor));
  }

  private void reach(Type type) {
    if (type.getSort() == Type.METHOD) {
      reach(type.getReturnType());
      for (Type argument : type.getArgumentTypes()) {
        reach(argument);
      }
    } else if (type.getSort() == Type.ARRAY) {
      reach(type.getElementType());
    } else if (type.getSort() == Type.OBJECT
        && !HARMLESS.matcher(type.getInternalName()).matches()
        && seen.add(type.getInternalName())) {
      unread.add(type.getInternalName());
    }
  }
}
