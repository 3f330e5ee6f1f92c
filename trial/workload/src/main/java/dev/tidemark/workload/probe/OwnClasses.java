package dev.tidemark.workload.probe;

import java.io.IOException;
import java.io.InputStream;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.commons.ClassRemapper;
import org.objectweb.asm.commons.SimpleRemapper;
import org.objectweb.asm.tree.ClassNode;

/**
 * The classes of some models' organisations, such as {@code com.firm}. All others are libraries.
 */
public final class OwnClasses {
  private static final Pattern ORGANISATION = Pattern.compile("([^.]+\\.){0,2}");

  private final List<String> organisations;

  public OwnClasses(Collection<String> models) {
    organisations =
        models.stream()
            .map(model -> ORGANISATION.matcher(model).results().findFirst().orElseThrow().group())
            .toList();
  }

  public boolean has(String type) {
    return !type.startsWith("dev.tidemark.api.")
        && organisations.stream()
            .anyMatch(own -> own.isEmpty() ? !type.contains(".") : type.startsWith(own));
  }

  /** It is read as a class for Java 17, so that its copy does the same on every runner. */
  public static ClassNode read(String name, ClassLoader userCode) throws ClassNotFoundException {
    try (InputStream file = userCode.getResourceAsStream(name.replace('.', '/') + ".class")) {
      if (file == null) {
        throw new ClassNotFoundException(name);
      }
      ClassNode type = new ClassNode();
      var older =
          new SimpleRemapper(
              Opcodes.ASM9, "java/lang/MatchException", "java/lang/IllegalStateException");
      new ClassReader(file.readAllBytes()).accept(new ClassRemapper(type, older), 0);
      type.version = Math.min(type.version & 0xFFFF, Opcodes.V17);
      return type;
    } catch (IOException e) {
      throw new ClassNotFoundException(name, e);
    }
  }

  public static String fileOf(ClassNode type) {
    return Objects.requireNonNullElse(
        type.sourceFile, type.name.substring(type.name.lastIndexOf('/') + 1));
  }
}
