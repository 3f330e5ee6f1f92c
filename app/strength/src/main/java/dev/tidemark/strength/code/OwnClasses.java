package dev.tidemark.strength.code;

import dev.tidemark.determinism.OwnCode;
import dev.tidemark.spec.LoadedSpec;
import dev.tidemark.spec.Spec;
import dev.tidemark.spec.SpecJson;
import dev.tidemark.verdict.BadInputException;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.ProviderNotFoundException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipOutputStream;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.tree.ClassNode;

/**
 * The class files that a job's team wrote. Generated records are left out, as are the classes that
 * the spec names for its own use, such as a model or a codec, and their helpers.
 *
 * @param files by internal name
 */
public record OwnClasses(SortedMap<String, byte[]> files) {
  private static final Pattern GENERATED =
      Pattern.compile(
          "org/apache/avro/(specific/SpecificRecord|generic/GenericEnumSymbol)|com/google/protobuf/");

  /**
   * @param prefixes of the classes' names; with none, those of the entry point's organisation
   */
  public static OwnClasses of(LoadedSpec job, List<String> prefixes) throws IOException {
    return in(job.classPath(), job.spec(), prefixes);
  }

  /** The same in another build of the job. */
  public static OwnClasses in(List<Path> jars, Spec spec, List<String> prefixes)
      throws IOException {
    String entryPoint = spec.pipeline().entryPoint();
    OwnCode own = OwnCode.of(entryPoint);
    String json = SpecJson.write(spec);
    Predicate<String> wanted =
        name ->
            prefixes.isEmpty()
                ? name.startsWith(own.prefix()) && own.isOwn(name)
                : prefixes.stream().anyMatch(name::startsWith);
    SortedMap<String, byte[]> files = new TreeMap<>();
    for (Path jar : jars) {
      if (Files.isDirectory(jar)) {
        collect(jar, wanted, files);
      } else {
        try (FileSystem zip = FileSystems.newFileSystem(jar)) {
          collect(zip.getPath("/"), wanted, files);
        } catch (ZipException | ProviderNotFoundException e) {
          throw new BadInputException(jar + " is not a jar.", e);
        }
      }
    }
    Set<String> named =
        files.keySet().stream()
            .filter(name -> isNamedIn(json, name.replace('/', '.'), entryPoint))
            .collect(Collectors.toSet());
    files
        .keySet()
        .removeAll(new Uses(files).andWhatOnlyTheyUse(named, entryPoint.replace('.', '/')));
    List<String> generated =
        files.keySet().stream()
            .filter(name -> isGenerated(parse(Objects.requireNonNull(files.get(name)))))
            .toList();
    for (String name : generated) {
      files.remove(name);
      files.subMap(name + "$", name + "%").clear();
    }
    return new OwnClasses(files);
  }

  private static boolean isNamedIn(String json, String name, String entryPoint) {
    int nested = name.lastIndexOf('$');
    return !name.equals(entryPoint)
        && (json.contains('"' + name + '"')
            || (nested > 0 && isNamedIn(json, name.substring(0, nested), entryPoint)));
  }

  private static void collect(Path root, Predicate<String> wanted, Map<String, byte[]> files)
      throws IOException {
    try (Stream<Path> all = Files.walk(root)) {
      for (Path file : all.filter(each -> each.toString().endsWith(".class")).toList()) {
        String name = root.relativize(file).toString().replaceFirst("\\.class$", "");
        if (wanted.test(name.replace('/', '.')) && !files.containsKey(name)) {
          files.put(name, Files.readAllBytes(file));
        }
      }
    }
  }

  private static boolean isGenerated(ClassNode type) {
    return GENERATED.matcher(type.superName + type.interfaces).find()
        || type.fields.stream()
            .anyMatch(field -> field.desc.endsWith("Descriptors$FileDescriptor;"));
  }

  /** A copy that may be changed. */
  public static ClassNode parse(byte[] file) {
    ClassNode type = new ClassNode();
    new ClassReader(file).accept(type, 0);
    return type;
  }

  /**
   * The job with these files in the place of its own. They are written to a jar that goes first.
   */
  public static LoadedSpec replaced(LoadedSpec job, Map<String, byte[]> files, Path jar)
      throws IOException {
    try (ZipOutputStream out = new ZipOutputStream(Files.newOutputStream(jar))) {
      for (var file : files.entrySet()) {
        out.putNextEntry(new ZipEntry(file.getKey() + ".class"));
        out.write(file.getValue());
      }
    }
    return job.withFirstJar(jar);
  }
}
