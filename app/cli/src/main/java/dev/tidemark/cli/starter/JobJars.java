package dev.tidemark.cli.starter;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.tidemark.verdict.BadInputException;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Modifier;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.jar.Attributes;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.jar.Manifest;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.tree.ClassNode;

/** Reads a job's jars, and loads none of their classes. */
final class JobJars implements AutoCloseable {
  private static final int MOST_LISTED = 20;

  private static final Pattern POM =
      Pattern.compile("META-INF/maven/(?!org\\.apache\\.)([^/]+)/([^/]+)/pom\\.xml");
  private static final Pattern FLINK_VERSION = Pattern.compile("<flink\\.version>([12]\\.\\d+)");

  private final List<JarFile> jars = new ArrayList<>();

  JobJars(List<Path> files) {
    for (Path jar : files) {
      try {
        jars.add(new JarFile(jar.toFile(), false));
      } catch (IOException e) {
        String why = Files.exists(jar) ? e.getMessage() : "there is no such file";
        throw new BadInputException("Cannot read " + jar + " as a jar: " + why + ".", e);
      }
    }
  }

  Optional<byte[]> file(String name) {
    return jars.stream()
        .filter(jar -> jar.getEntry(name) != null)
        .findFirst()
        .map(jar -> read(jar, name));
  }

  Optional<ClassNode> type(String name) {
    return file(name.replace('.', '/') + ".class").flatMap(JobJars::parse);
  }

  /**
   * That of the first jar's manifest, where Flink's client prefers {@code program-class} too, or
   * else its only job.
   */
  String mainClass() throws IOException {
    JarFile first = jars.get(0);
    Attributes manifest =
        Objects.requireNonNullElse(first.getManifest(), new Manifest()).getMainAttributes();
    return Stream.of("program-class", "Main-Class")
        .map(manifest::getValue)
        .filter(name -> name != null && type(name).isPresent())
        .findFirst()
        .orElseGet(() -> onlyJobIn(first));
  }

  /**
   * As the first jar's own POM has it. The jar also holds those of its libraries, which may have
   * been built for any release. Its own is of the job's group, or has the name of the jar.
   */
  Optional<String> flinkVersion(String entryPoint) {
    JarFile first = jars.get(0);
    String file = String.valueOf(Path.of(first.getName()).getFileName());
    Set<String> versions =
        first.stream()
            .map(JarEntry::getName)
            .filter(name -> isOwnPom(name, entryPoint, file))
            .flatMap(
                name ->
                    FLINK_VERSION
                        .matcher(
                            new String(read(first, name), ISO_8859_1)
                                .replaceAll("(?s)<!--.*?-->", ""))
                        .results())
            .map(found -> found.group(1))
            .collect(Collectors.toSet());
    return versions.stream().findFirst().filter(any -> versions.size() == 1);
  }

  private static boolean isOwnPom(String entry, String entryPoint, String file) {
    Matcher pom = POM.matcher(entry);
    return pom.matches()
        && (entryPoint.startsWith(pom.group(1) + ".")
            || file.matches(Pattern.quote(pom.group(2)) + "([-.].*)"));
  }

  private static String onlyJobIn(JarFile jar) {
    List<String> jobs =
        jar.stream()
            .map(JarEntry::getName)
            .filter(
                name ->
                    name.endsWith(".class")
                        && !name.matches("org/apache/flink/(?!.*(example|training|playground)).*"))
            .map(name -> read(jar, name))
            .filter(
                bytes ->
                    new String(bytes, ISO_8859_1)
                        .matches("(?s).*org/apache/flink/[\\w/]*Environment.*"))
            .flatMap(bytes -> parse(bytes).stream())
            .filter(
                type ->
                    type.methods.stream()
                        .anyMatch(
                            method ->
                                method.name.equals("main") && Modifier.isStatic(method.access)))
            .map(type -> type.name.replace('/', '.'))
            .sorted()
            .toList();
    if (jobs.size() != 1) {
      throw new BadInputException(
          jar.getName()
              + " names no main class. Give --entry-point CLASS."
              + jobs.stream()
                  .limit(MOST_LISTED)
                  .map(name -> "\n  " + name)
                  .collect(Collectors.joining()));
    }
    return jobs.get(0);
  }

  private static Optional<ClassNode> parse(byte[] classFile) {
    try {
      ClassNode type = new ClassNode();
      new ClassReader(classFile).accept(type, ClassReader.SKIP_DEBUG | ClassReader.SKIP_FRAMES);
      return Optional.of(type);
    } catch (IllegalArgumentException | IndexOutOfBoundsException leftToTheRunner) {
      return Optional.empty();
    }
  }

  private static byte[] read(JarFile jar, String name) {
    try (InputStream in = jar.getInputStream(jar.getEntry(name))) {
      return in.readAllBytes();
    } catch (IOException e) {
      throw new BadInputException("Cannot read " + name + " in " + jar.getName() + ": " + e, e);
    }
  }

  @Override
  public void close() throws IOException {
    for (JarFile jar : jars) {
      jar.close();
    }
  }
}
