package dev.tidemark.trial;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.tidemark.determinism.load.PartialJars;
import dev.tidemark.verdict.UnreadableJar;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;

/**
 * Finds the classes of Flink's that a job and its connectors name. Reading all of a fat jar would
 * take a second, and its other libraries say nothing. A class that an earlier commit had too is not
 * read again, so a worker need not even fetch it.
 */
final class NamedFlinkClasses {
  private static final int MOST_REMEMBERED = 20_000;
  private static final Pattern FLINK_CLASS =
      Pattern.compile("org/apache/(iceberg/)?flink/[\\w/$]+");
  private static final List<String> CONNECTORS =
      List.of(
          "org/apache/flink/connector/",
          "org/apache/flink/streaming/connectors/",
          "org/apache/beam/runners/flink/");

  private record ClassFile(String name, long size, long crc) {}

  private final Map<ClassFile, List<String>> remembered = new HashMap<>();

  /** As the names of class files. */
  Set<String> in(List<Path> jars, String entryPoint) throws IOException {
    return in(jars, Stream.concat(Stream.of(ownFolder(entryPoint)), CONNECTORS.stream()).toList());
  }

  /**
   * Every connector names the Table API's types, but only a job that plans names this one.
   * Iceberg's sinks and Parquet's writer of table rows need those types without a plan.
   */
  boolean nameTableEnvironment(List<Path> jars, String entryPoint) throws IOException {
    return in(jars, List.of(ownFolder(entryPoint))).stream()
        .anyMatch(
            name ->
                name.matches(
                    ".*(TableEnvironment|ParquetRowDataBuilder).class|org/apache/iceberg/.*"));
  }

  static String ownFolder(String entryPoint) {
    List<String> parts = List.of(entryPoint.split("\\.", -1));
    return String.join("/", parts.subList(0, Math.min(2, parts.size() - 1)));
  }

  private Set<String> in(List<Path> jars, List<String> folders) throws IOException {
    Set<String> named = new HashSet<>();
    Predicate<String> wanted =
        name -> name.endsWith(".class") && folders.stream().anyMatch(name::startsWith);
    for (Path classes : jars.stream().filter(Files::isDirectory).toList()) {
      try (Stream<Path> files = Files.walk(classes)) {
        for (Path file : files.toList()) {
          if (wanted.test(classes.relativize(file).toString().replace(File.separatorChar, '/'))) {
            named.addAll(namedBy(Files.readAllBytes(file)));
          }
        }
      }
    }
    for (Path jar : jars.stream().filter(Files::isRegularFile).toList()) {
      try (ZipFile zip = new ZipFile(jar.toFile())) {
        // By name, as Java finds them: a fat jar may hold a name twice.
        for (String name : zip.stream().map(ZipEntry::getName).filter(wanted).toList()) {
          named.addAll(namedBy(zip, zip.getEntry(name)));
        }
      } catch (ZipException e) {
        throw UnreadableJar.refusal(jar, e);
      }
    }
    return named;
  }

  private List<String> namedBy(ZipFile zip, ZipEntry entry) throws IOException {
    ClassFile file = new ClassFile(entry.getName(), entry.getSize(), entry.getCrc());
    List<String> names = remembered.get(file);
    if (names == null) {
      names = namedBy(PartialJars.read(zip, entry));
      if (remembered.size() == MOST_REMEMBERED) {
        remembered.clear();
      }
      remembered.put(file, names);
    }
    return names;
  }

  private static List<String> namedBy(byte[] classFile) {
    return FLINK_CLASS
        .matcher(new String(classFile, ISO_8859_1))
        .results()
        .map(match -> (match.group() + ".class").intern())
        .distinct()
        .toList();
  }
}
