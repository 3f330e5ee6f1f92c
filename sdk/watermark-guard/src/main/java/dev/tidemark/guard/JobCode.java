package dev.tidemark.guard;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.flink.shaded.asm9.org.objectweb.asm.ClassReader;
import org.apache.flink.shaded.asm9.org.objectweb.asm.Opcodes;
import org.apache.flink.shaded.asm9.org.objectweb.asm.Type;
import org.apache.flink.shaded.asm9.org.objectweb.asm.tree.ClassNode;
import org.apache.flink.shaded.asm9.org.objectweb.asm.tree.MethodNode;
import org.jspecify.annotations.Nullable;

/** The job's own classes, read from their files. Well-known libraries are left unread. */
final class JobCode {
  private static final int CLASS_VERSION_BYTE = 7;
  private static final Pattern LIBRARIES =
      Pattern.compile(
          "\\[|(javax?|jdk|sun|scala|kotlin|org/(apache|joda|slf4j)|com/(google|fasterxml)|io/confluent"
              + "|com/(alibaba/fastjson2?|jayway/jsonpath)|net/(bytebuddy|minidev)|org/(jsoup|yaml))/");

  /**
   * The types through which a library calls the job while it decodes. Records are not among them.
   */
  private static final Pattern HOOKS =
      Pattern.compile(
          "java\\.util\\.function\\..*|.*(Deserializer|Converter|Adapter|AdapterFactory|Module|ThreadLocal|CacheLoader)");

  private final Map<String, Map<String, List<MethodNode>>> methodsByName = new HashMap<>();
  private final Set<ClassLoader> loaders = new LinkedHashSet<>();
  private final Map<String, List<ClassNode>> lineages = new HashMap<>();

  static boolean isLibrary(Class<?> type) {
    return type.getClassLoader() == null
        || LIBRARIES.matcher(Type.getInternalName(type)).lookingAt();
  }

  /** The name by which this class, and those that it uses, can be asked for from now on. */
  String nameOf(Class<?> type) {
    if (type.getClassLoader() != null) {
      loaders.add(type.getClassLoader());
    }
    return Type.getInternalName(type);
  }

  /** A class and then its parents, as far as they are the job's. */
  List<ClassNode> lineage(String name) {
    List<ClassNode> lineage = lineages.get(name);
    if (lineage == null) {
      lineage = new ArrayList<>();
      ClassNode type = LIBRARIES.matcher(name).lookingAt() ? null : read(name);
      if (type != null) {
        lineage.add(type);
        lineage.addAll(lineage(type.superName));
        for (String parent : type.interfaces) {
          lineage.addAll(lineage(parent));
        }
      }
      lineages.put(name, lineage);
    }
    return lineage;
  }

  /** Those with a body that a class has or inherits, its own first. */
  Stream<MethodNode> methods(String owner) {
    return lineage(owner).stream()
        .flatMap(type -> type.methods.stream())
        .filter(method -> method.instructions.size() > 0);
  }

  Optional<MethodNode> method(String owner, String name, String signature) {
    var named =
        methodsByName.computeIfAbsent(
            owner, any -> methods(owner).collect(Collectors.groupingBy(method -> method.name)));
    for (MethodNode method : named.getOrDefault(name, List.of())) {
      if (method.desc.equals(signature)) {
        return Optional.of(method);
      }
    }
    return Optional.empty();
  }

  /** What a library calls if it is given this class, or an object of it. */
  Stream<MethodNode> hooks(String owner) {
    if (lineage(owner).isEmpty()) {
      return Stream.empty();
    }
    Set<String> names =
        load(owner).stream()
            .flatMap(JobCode::withParents)
            .filter(
                type ->
                    lineage(Type.getInternalName(type)).isEmpty()
                        && HOOKS.matcher(type.getName()).matches())
            .flatMap(type -> Stream.of(type.getDeclaredMethods()))
            .map(Method::getName)
            .collect(Collectors.toSet());
    return methods(owner)
        .filter(method -> names.contains(method.name))
        .sorted(Comparator.comparing(method -> method.name));
  }

  private static Stream<Class<?>> withParents(Class<?> type) {
    return Stream.concat(
        Stream.of(type),
        Stream.<Class<?>>concat(
                Stream.ofNullable(type.getSuperclass()), Stream.of(type.getInterfaces()))
            .flatMap(JobCode::withParents));
  }

  /** Null for a class that is absent, as a library's optional parts are. */
  private @Nullable ClassNode read(String name) {
    for (ClassLoader loader : loaders) {
      try (InputStream file = loader.getResourceAsStream(name + ".class")) {
        if (file != null) {
          byte[] bytes = file.readAllBytes();
          // Flink's ASM refuses a newer Java's number, though the instructions are the same.
          bytes[CLASS_VERSION_BYTE] = (byte) Opcodes.V11;
          ClassNode type = new ClassNode();
          new ClassReader(bytes).accept(type, ClassReader.SKIP_DEBUG | ClassReader.SKIP_FRAMES);
          return type;
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return null;
  }

  boolean isA(String type, String parent) {
    return load(parent).flatMap(wanted -> load(type).filter(wanted::isAssignableFrom)).isPresent();
  }

  /** Does not initialize the class. */
  Optional<Class<?>> load(String name) {
    return loaders.stream().flatMap(loader -> load(name, loader).stream()).findFirst();
  }

  private static Optional<Class<?>> load(String name, ClassLoader loader) {
    try {
      return Optional.of(Class.forName(name.replace('/', '.'), false, loader));
    } catch (ClassNotFoundException | NoClassDefFoundError absent) {
      return Optional.empty();
    }
  }
}
