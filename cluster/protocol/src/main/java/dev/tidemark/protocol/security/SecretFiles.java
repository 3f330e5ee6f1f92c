package dev.tidemark.protocol.security;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.exc.ValueInstantiationException;
import com.fasterxml.jackson.dataformat.yaml.YAMLGenerator;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import dev.tidemark.protocol.jar.Folders;
import dev.tidemark.verdict.BadInputException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reads and writes the YAML files that hold addresses and credentials. */
public final class SecretFiles {
  /** The version of every such file. */
  public static final int VERSION = 1;

  private static final int STICKY = 1 << 9;
  private static final int GROUP_AND_OTHERS = 0b111_111;
  private static final YAMLMapper YAML =
      YAMLMapper.builder()
          .enable(YAMLGenerator.Feature.LITERAL_BLOCK_STYLE)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .disable(YAMLGenerator.Feature.WRITE_DOC_START_MARKER)
          .defaultPropertyInclusion(JsonInclude.Value.ALL_NON_NULL)
          .build();

  private SecretFiles() {}

  public static <T> T read(Path file, Class<T> type) {
    try (InputStream in = Files.newInputStream(file);
        JsonParser parser = YAML.createParser(in)) {
      T value = parser.nextToken() == null ? null : YAML.readValue(parser, type);
      if (value == null) {
        throw new BadInputException(file + " is empty");
      }
      return value;
    } catch (NoSuchFileException e) {
      throw new BadInputException(file + " does not exist", e);
    } catch (JacksonException e) {
      throw new BadInputException(file + ": " + explain(e), e);
    } catch (IOException e) {
      throw new BadInputException(file + " cannot be read: " + e.getMessage(), e);
    }
  }

  /** The parser's own message quotes the file, which would put credentials into CI logs. */
  private static String explain(JacksonException e) {
    if (e instanceof ValueInstantiationException && e.getCause() != null) {
      return keyOf(e) + e.getCause().getMessage();
    }
    if (e instanceof UnrecognizedPropertyException unknown) {
      return "unknown key '%s'; the keys are %s"
          .formatted(unknown.getPropertyName(), unknown.getKnownPropertyIds());
    }
    int line = e.getLocation() == null ? 1 : Math.max(1, e.getLocation().getLineNr());
    if (String.valueOf(e.getOriginalMessage()).startsWith("Duplicate field")) {
      return "line " + line + " repeats a key";
    }
    if (e instanceof MismatchedInputException mismatch && !mismatch.getPath().isEmpty()) {
      return keyOf(e) + "line " + line + " must hold " + shapeOf(mismatch.getTargetType());
    }
    return "line %d is not valid YAML of 'key: value' lines. A copy must keep the file's line breaks and plain spaces, and add nothing around it"
        .formatted(line);
  }

  private static String shapeOf(@Nullable Class<?> type) {
    if (type == null || type.isRecord()) {
      return "'key: value' lines";
    }
    if (Collection.class.isAssignableFrom(type)) {
      return "a list, as in [a, b]";
    }
    return type == int.class || type == long.class
        ? "a whole number, and end there"
        : "one valid value";
  }

  /** Where in the file the trouble is, as in {@code grants.0: }. */
  private static String keyOf(JacksonException e) {
    return e instanceof JsonMappingException mapping && !mapping.getPath().isEmpty()
        ? mapping.getPath().stream()
            .map(step -> step.getFieldName() == null ? "" + step.getIndex() : step.getFieldName())
            .collect(Collectors.joining(".", "", ": "))
        : "";
  }

  /**
   * Makes a folder that only its owner can enter, or closes one that exists. A shared one such as
   * {@code /tmp}, or another user's volume, stays open, so make the folders in it this way too.
   */
  public static Path createFolder(Path folder) throws IOException {
    Set<PosixFilePermission> owners = PosixFilePermissions.fromString("rwx------");
    if (!Files.isDirectory(folder)) {
      Path parent = folder.toAbsolutePath().resolveSibling("");
      if (!Files.isDirectory(parent)) {
        Files.createDirectories(parent);
      }
      return Files.createDirectories(folder, PosixFilePermissions.asFileAttribute(owners));
    }
    int mode = (int) Files.getAttribute(folder, "unix:mode");
    if ((mode & STICKY) == 0 && (mode & GROUP_AND_OTHERS) != 0) {
      try {
        Files.setAttribute(folder, "unix:mode", mode & ~GROUP_AND_OTHERS);
      } catch (FileSystemException notOurs) {
        // Only its owner can close it.
      }
    }
    return folder;
  }

  /**
   * Makes an empty file that only its owner can read, to be filled and then moved to {@code file}.
   * It deletes what killed writers of that file left. Of two live writers, the earlier fails.
   */
  public static Path createPartial(Path file) throws IOException {
    Path folder = file.toAbsolutePath().resolveSibling("");
    String prefix = file.getFileName() + ".";
    Pattern leftover = Pattern.compile(Pattern.quote(prefix) + "\\d+\\.partial");
    // A drop folder for backups may be writable and not readable.
    if (Files.isReadable(folder)) {
      for (Path each : Folders.list(folder)) {
        if (leftover.matcher(String.valueOf(each.getFileName())).matches()) {
          Files.deleteIfExists(each);
        }
      }
    }
    return Files.createTempFile(folder, prefix, ".partial");
  }

  /** Replaces the file in one step. Only its owner can read it. */
  public static void write(Path file, Object value) {
    try {
      Path folder = Files.createDirectories(requireNonNull(file.toAbsolutePath().getParent()));
      Path partial = createPartial(file);
      Files.write(
          partial,
          YAML.writeValueAsBytes(value),
          StandardOpenOption.WRITE,
          StandardOpenOption.SYNC);
      Files.move(partial, file, StandardCopyOption.ATOMIC_MOVE);
      Folders.sync(folder);
    } catch (IOException e) {
      throw new BadInputException(file + " cannot be written: " + e, e);
    }
  }

  /** For the constructors of the files' records. */
  public static void require(int version, Map<String, Boolean> present) {
    new TreeMap<>(present)
        .forEach(
            (key, there) -> {
              if (!there) {
                throw new BadInputException("'" + key + "' is missing");
              }
            });
    if (version != VERSION) {
      throw new BadInputException("'version' is " + version + ", and must be " + VERSION);
    }
  }
}
