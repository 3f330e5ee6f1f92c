package dev.tidemark.explain.place;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.spec.LoadedSpec;
import dev.tidemark.verdict.Section;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.IincInsnNode;
import org.objectweb.asm.tree.IntInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.LineNumberNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * The lines whose code differs between two builds of a job. It compares instructions, so a line
 * that has only moved has not changed. A line that is gone shows as the one that followed it.
 *
 * @param places such as {@code ExposureJob.java:154}
 */
public record ChangedLines(Set<String> places) {
  private static final int MOST_NAMED = 10;

  /**
   * @param ran by class, the only lines of Java that count
   */
  public static ChangedLines between(
      LoadedSpec before, LoadedSpec now, Map<String, List<Integer>> ran) throws IOException {
    Set<String> places = new LinkedHashSet<>();
    for (var type : ran.entrySet()) {
      byte[] own = fileOf(type.getKey(), now.jars());
      if (own != null) {
        places.addAll(inClass(fileOf(type.getKey(), before.jars()), own, type.getValue()));
      }
    }
    now.spec()
        .pipeline()
        .files()
        .forEach(
            (name, text) -> {
              String old = before.spec().pipeline().files().get(name);
              if (name.endsWith(".sql") && old != null) {
                String file = name.substring(name.lastIndexOf('/') + 1);
                changed(linesOf(old), linesOf(text)).forEach(line -> places.add(file + ":" + line));
              }
            });
    return new ChangedLines(places);
  }

  /** Marks the conclusion's lines that have changed, and adds those that it does not name. */
  public Section markedIn(Section conclusion, String green) {
    Set<String> others = new LinkedHashSet<>(places);
    List<String> lines = new ArrayList<>();
    for (String line : conclusion.lines()) {
      boolean hasChanged = others.remove(line.strip().split(",", 2)[0]);
      lines.add(hasChanged ? line + " CHANGED since the pass of " + green + "." : line);
    }
    if (!others.isEmpty()) {
      // The last line is the cure.
      lines.add(
          Math.max(0, lines.size() - 1),
          "The case %sruns these lines, which have changed since the pass of %s: %s%s."
              .formatted(
                  others.size() < places.size() ? "also " : "",
                  green,
                  others.stream().limit(MOST_NAMED).collect(Collectors.joining(", ")),
                  others.size() > MOST_NAMED
                      ? " and " + (others.size() - MOST_NAMED) + " more"
                      : ""));
    }
    return new Section(conclusion.title(), lines);
  }

  static List<String> inClass(byte @Nullable [] before, byte[] now, List<Integer> ran) {
    ClassNode type = read(now);
    List<MethodNode> old = before == null ? List.of() : read(before).methods;
    List<String> places = new ArrayList<>();
    for (MethodNode method : type.methods) {
      old.stream()
          .filter(each -> plain(each.name).equals(plain(method.name)))
          .map(each -> changed(linesOf(each), linesOf(method)))
          .reduce((one, other) -> one.size() <= other.size() ? one : other)
          .orElse(List.copyOf(linesOf(method).keySet()))
          .stream()
          .filter(ran::contains)
          .forEach(line -> places.add(type.sourceFile + ":" + line));
    }
    return places;
  }

  private static List<Integer> changed(Map<Integer, String> before, Map<Integer, String> now) {
    List<String> old = List.copyOf(before.values());
    List<Integer> changed = new ArrayList<>();
    int next = 0;
    boolean afterANewLine = false;
    for (var line : now.entrySet()) {
      int skipped = old.subList(next, old.size()).indexOf(line.getValue());
      // Lines that are skipped after a new one are those that it has replaced.
      if (skipped < 0 || (skipped > 0 && !afterANewLine)) {
        changed.add(line.getKey());
      }
      afterANewLine = skipped < 0;
      next += skipped + 1;
    }
    return changed;
  }

  private static Map<Integer, String> linesOf(String base64) {
    Map<Integer, String> byNumber = new LinkedHashMap<>();
    List<String> lines = new String(Base64.getDecoder().decode(base64), UTF_8).lines().toList();
    for (int line = 0; line < lines.size(); line++) {
      SqlText text = SqlText.of(lines.get(line));
      if (text.size() > 0) {
        byNumber.put(line + 1, String.join(" ", text.words(0, text.size())));
      }
    }
    return byNumber;
  }

  private static Map<Integer, String> linesOf(MethodNode method) {
    Map<Integer, String> byNumber = new LinkedHashMap<>();
    int line = 0;
    for (AbstractInsnNode at : method.instructions) {
      if (at instanceof LineNumberNode start) {
        line = start.line;
      } else if (at.getOpcode() >= 0) {
        byNumber.merge(
            line, at.getOpcode() + " " + plain(operandOf(at, method)) + ";", String::concat);
      }
    }
    return byNumber;
  }

  private static String operandOf(AbstractInsnNode at, MethodNode method) {
    if (at instanceof MethodInsnNode call) {
      return call.owner + call.name + call.desc;
    } else if (at instanceof FieldInsnNode field) {
      return field.owner + field.name;
    } else if (at instanceof LdcInsnNode constant) {
      return constant.cst.toString();
    } else if (at instanceof IntInsnNode small) {
      return "" + small.operand;
    } else if (at instanceof TypeInsnNode made) {
      return made.desc;
    } else if (at instanceof IincInsnNode step) {
      return "" + step.incr;
    } else if (at instanceof InvokeDynamicInsnNode lambda) {
      return List.of(lambda.bsmArgs).toString();
    } else if (at instanceof VarInsnNode variable && method.localVariables != null) {
      // A new variable moves the slots of all later ones.
      int place = method.instructions.indexOf(at);
      return method.localVariables.stream()
          .filter(each -> each.index == variable.var)
          .filter(each -> place <= method.instructions.indexOf(each.end))
          .map(each -> each.name)
          .findFirst()
          .orElse("");
    }
    return "";
  }

  /** The compiler numbers lambdas and anonymous classes in their order. */
  private static String plain(String name) {
    return name.replaceAll("(\\$[0-9a-f]+)+\\b", "");
  }

  private static ClassNode read(byte[] classFile) {
    ClassNode type = new ClassNode();
    new ClassReader(classFile).accept(type, ClassReader.SKIP_FRAMES);
    return type;
  }

  private static byte @Nullable [] fileOf(String className, List<Path> jars) throws IOException {
    for (Path jar : jars) {
      try (ZipFile zip = new ZipFile(jar.toFile())) {
        ZipEntry entry = zip.getEntry(className.replace('.', '/') + ".class");
        if (entry != null) {
          return zip.getInputStream(entry).readAllBytes();
        }
      }
    }
    return null;
  }
}
