package dev.tidemark.determinism.files;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Handle;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * The code of a sink that writes files and reaches nothing else, as its calls show. Each call is
 * written {@code owner.name(descriptor)}. One that is on none of the lists rules the sink out.
 *
 * @param classes the names of the sink's class and of the job's own classes that it calls
 * @param makesJson whether it calls a JSON library, or holds a text that has a JSON field's name
 * @param paths the absolute ones among its texts
 * @param demands the places at which it throws unless a path exists
 */
public record FileSinkCode(
    Set<String> classes, boolean makesJson, Set<Path> paths, Set<String> demands) {
  private static final Pattern PATH = Pattern.compile("/[ -~]+");

  private static final Pattern WRITES =
      Pattern.compile(
          "java/nio/file/Files\\.(write|writeString|newBufferedWriter|newOutputStream)\\("
              + "|java/io/(FileWriter|FileOutputStream|PrintWriter|PrintStream)"
              + "\\.<init>\\(Ljava/(lang/String|io/File);");

  private static final Pattern OTHER_FILE_CALLS =
      Pattern.compile(
          "java/nio/file/Files\\.(exists|notExists|isRegularFile|isDirectory|createDirectories"
              + "|move|delete|deleteIfExists)\\("
              + "|java/io/File\\.(<init>|exists|isFile|isDirectory|mkdirs|renameTo|delete|toPath"
              + "|getName|getPath|getParent|getParentFile|toString)\\("
              + "|java/nio/file/Paths?\\.(?!toRealPath|register|getFileSystem|toAbsolutePath)"
              + "|java/io/(FileWriter|FileOutputStream)\\.(write|append|flush|close)\\(");

  private static final Pattern JSON_LIBRARY =
      Pattern.compile(
          "([\\w/]+/)?com/(fasterxml/jackson|google/gson)/|org/apache/flink/formats/json/");

  private static final Pattern HARMLESS =
      Pattern.compile(
          "\\[|java/(lang/(?!Thread\\.|Process|Runtime\\.|reflect/)|math/|text/|time/"
              + "|util/(?!Timer|concurrent/\\w*(Executor|Future))|nio/(ByteBuffer|charset/)"
              + "|security/MessageDigest|io/(?!File|RandomAccessFile))"
              + "|org/slf4j/|org/apache/flink/(?!core/fs/|connector/|streaming/connectors/)");

  private static final Pattern JSON_FIELD = Pattern.compile("\" ?:");

  /** Empty if the sink writes no file, or may do something that the trial's disk cannot show. */
  public static Optional<FileSinkCode> of(Class<?> sink, Predicate<String> isOwn) {
    if (!isOwn.test(sink.getName())) {
      return Optional.empty();
    }
    Set<String> classes = new HashSet<>(Set.of(sink.getName()));
    Deque<String> unread = new ArrayDeque<>(classes);
    Set<String> texts = new HashSet<>();
    Set<String> demands = new HashSet<>();
    boolean writes = false;
    boolean json = false;
    while (!unread.isEmpty()) {
      Optional<ClassNode> type = read(unread.remove(), sink.getClassLoader());
      if (type.isEmpty()) {
        return Optional.empty();
      }
      demands.addAll(Demands.in(type.get()));
      for (MethodNode method : type.get().methods) {
        for (AbstractInsnNode instruction : method.instructions) {
          for (Object operand : operands(instruction)) {
            if (operand instanceof String text) {
              texts.add(text);
              json |= JSON_FIELD.matcher(text).find();
            }
            if (!(operand instanceof Handle target)) {
              continue;
            }
            String owner = target.getOwner().replace('/', '.');
            String call = target.getOwner() + "." + target.getName() + target.getDesc();
            if (is(WRITES, call)) {
              writes = true;
            } else if (is(JSON_LIBRARY, call)) {
              json = true;
            } else if (!is(OTHER_FILE_CALLS, call) && !is(HARMLESS, call)) {
              if (!isOwn.test(owner)) {
                return Optional.empty();
              }
              if (classes.add(owner)) {
                unread.add(owner);
              }
            }
          }
        }
      }
    }
    return writes
        ? Optional.of(new FileSinkCode(classes, json, Set.of(), demands).naming(texts))
        : Optional.empty();
  }

  /** With the paths among these texts too. */
  public FileSinkCode naming(Set<String> texts) {
    Set<Path> all = new HashSet<>(paths);
    texts.stream().filter(PATH.asMatchPredicate()).forEach(text -> all.add(Path.of(text)));
    return new FileSinkCode(classes, makesJson, all, demands);
  }

  /** An instruction's constants, with each method that it calls or refers to as a handle. */
  private static List<Object> operands(AbstractInsnNode instruction) {
    if (instruction instanceof MethodInsnNode call) {
      return List.of(new Handle(0, call.owner, call.name, call.desc, call.itf));
    }
    if (instruction instanceof InvokeDynamicInsnNode dynamic) {
      return Arrays.asList(dynamic.bsmArgs);
    }
    return instruction instanceof LdcInsnNode constant ? List.of(constant.cst) : List.of();
  }

  private static boolean is(Pattern calls, String call) {
    return calls.matcher(call).lookingAt();
  }

  /** A lambda has no class file. */
  private static Optional<ClassNode> read(String name, ClassLoader loader) {
    try (InputStream in = loader.getResourceAsStream(name.replace('.', '/') + ".class")) {
      if (in == null) {
        return Optional.empty();
      }
      ClassNode type = new ClassNode();
      new ClassReader(in).accept(type, ClassReader.SKIP_FRAMES);
      return Optional.of(type);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot read the class " + name, e);
    }
  }
}
