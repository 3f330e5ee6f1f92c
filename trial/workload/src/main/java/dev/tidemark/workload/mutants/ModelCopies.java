package dev.tidemark.workload.mutants;

import dev.tidemark.workload.probe.OwnClasses;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LineNumberNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * The mistakes that can be planted in a contract's models, and in the methods of their organisation
 * that they call.
 */
final class ModelCopies {
  /** In place of a mistake's number. */
  static final int NONE = -1;

  private record Method(String type, String name, String descriptor) {}

  private record Site(String name, String type, int method, int instruction) {}

  /** A class's file, with the mistake of some number or with none. */
  private record Copy(String type, int mistake) {}

  /** These hold none of a team's rules, as a library of fees or of holidays may. */
  private static final Pattern PLATFORM =
      Pattern.compile("\\[.*|(java|scala|kotlin|dev/tidemark/api)/.*");

  private static final Pattern TAKES_A_REGULAR_EXPRESSION =
      Pattern.compile(
          "java/lang/String\\.(matches|split|replaceAll|replaceFirst)"
              + "|java/util/regex/Pattern\\.(matches|matcher|split|splitAsStream|as\\w*Predicate)"
              + "|(scala/util/matching|kotlin/text)/Regex\\.[^<]*");

  final OwnClasses own;
  private final Set<String> withoutMutants = new TreeSet<>();
  private final RuleMutants.Taming taming;
  private final List<Site> sites = new ArrayList<>();
  private final Map<Copy, byte[]> files = new HashMap<>();

  ModelCopies(Collection<String> models, ClassLoader userCode, RuleMutants.Taming taming) {
    this.taming = taming;
    own = new OwnClasses(models);
    Deque<Method> open = new ArrayDeque<>();
    for (String model : models) {
      read(model, userCode).methods.stream()
          .map(method -> new Method(model, method.name, method.desc))
          .forEach(open::add);
    }
    Map<String, ClassNode> known = new HashMap<>();
    Set<Method> seen = new HashSet<>();
    while (!open.isEmpty()) {
      Method next = open.remove();
      if (own.has(next.type) && seen.add(next)) {
        visit(next, known.computeIfAbsent(next.type, type -> read(type, userCode)), open);
      }
    }
  }

  /** A class that the jars lack has no method, and a model that needs it throws. */
  private static ClassNode read(String type, ClassLoader userCode) {
    try {
      return OwnClasses.read(type, userCode);
    } catch (ClassNotFoundException absent) {
      return new ClassNode();
    }
  }

  private void visit(Method wanted, ClassNode type, Deque<Method> open) {
    for (int number = 0; number < type.methods.size(); number++) {
      MethodNode method = type.methods.get(number);
      if (method.name.equals(wanted.name) && method.desc.equals(wanted.descriptor)) {
        visit(wanted.type, type, number, open);
        return;
      }
    }
    if (type.superName != null) {
      open.add(new Method(type.superName.replace('/', '.'), wanted.name, wanted.descriptor));
    }
  }

  private void visit(String name, ClassNode type, int method, Deque<Method> open) {
    AbstractInsnNode[] code = type.methods.get(method).instructions.toArray();
    int line = 0;
    for (int place = 0; place < code.length; place++) {
      if (code[place] instanceof LineNumberNode start) {
        line = start.line;
      } else if (code[place] instanceof MethodInsnNode call) {
        open.add(new Method(call.owner.replace('/', '.'), call.name, call.desc));
        note(call.owner, call.name, OwnClasses.fileOf(type), line);
      } else if (code[place] instanceof InvokeDynamicInsnNode lambda) {
        for (Object argument : lambda.bsmArgs) {
          if (argument instanceof Handle body && body.getTag() >= Opcodes.H_INVOKEVIRTUAL) {
            open.add(new Method(body.getOwner().replace('/', '.'), body.getName(), body.getDesc()));
            note(body.getOwner(), body.getName(), OwnClasses.fileOf(type), line);
          }
        }
      }
      CodeMistakes.Mistake mistake = CodeMistakes.of(code[place]);
      if (mistake != null) {
        String where = OwnClasses.fileOf(type) + ":" + line;
        sites.add(new Site(mistake.words() + " in " + where, name, method, place));
      }
    }
  }

  private void note(String owner, String method, String file, int line) {
    String type = owner.replace('/', '.');
    if (TAKES_A_REGULAR_EXPRESSION.matcher(owner + "." + method).matches()) {
      withoutMutants.add("the regular expression in " + file + ":" + line);
    } else if (!own.has(type) && !PLATFORM.matcher(owner).matches()) {
      withoutMutants.add("what " + type + " computes for " + file);
    }
  }

  /** The libraries and the regular expressions that the models use. No mutant changes those. */
  Set<String> partsWithoutMutants() {
    return withoutMutants;
  }

  /** By their numbers. */
  List<String> names() {
    return sites.stream().map(Site::name).toList();
  }

  /** A class's file in the copy that has one mistake, or {@link #NONE}. */
  byte[] fileOf(String name, int mistake, ClassLoader userCode) throws ClassNotFoundException {
    Site site =
        mistake == NONE || !sites.get(mistake).type.equals(name) ? null : sites.get(mistake);
    Copy copy = new Copy(name, site == null ? NONE : mistake);
    byte[] file = files.get(copy);
    if (file == null) {
      ClassNode type = OwnClasses.read(name, userCode);
      if (site != null) {
        var code = type.methods.get(site.method).instructions;
        Objects.requireNonNull(CodeMistakes.of(code.get(site.instruction))).planting().accept(code);
      }
      type.methods.forEach(method -> ModelLoader.countStepsIn(type.name, method));
      ClassWriter out = new ClassWriter(ClassWriter.COMPUTE_MAXS);
      type.accept(out);
      file = taming.apply(userCode, out.toByteArray());
      files.put(copy, file);
    }
    return file;
  }
}
