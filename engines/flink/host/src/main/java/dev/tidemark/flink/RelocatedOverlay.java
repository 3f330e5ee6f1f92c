package dev.tidemark.flink;

import dev.tidemark.determinism.load.ClassPath;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import java.util.zip.ZipOutputStream;
import org.apache.flink.shaded.asm9.org.objectweb.asm.ClassReader;
import org.apache.flink.shaded.asm9.org.objectweb.asm.ClassWriter;
import org.apache.flink.shaded.asm9.org.objectweb.asm.commons.ClassRemapper;
import org.apache.flink.shaded.asm9.org.objectweb.asm.commons.Remapper;

/**
 * A copy of the stand-ins for a job whose build has moved Kafka's client to a package of its own.
 */
final class RelocatedOverlay {
  private static final String KAFKA = "org/apache/kafka/";
  private static final String LANDMARK = "clients/producer/ProducerRecord.class";

  /** By package, for the life of the runner, whose folder they are in. */
  private static final Map<String, Path> COPIES = new HashMap<>();

  private RelocatedOverlay() {}

  /** Empty if the jar has the client in its usual package, or has none. */
  static Optional<String> clientsPackageIn(Path jar) {
    try (ClassPath entries = new ClassPath(List.of(jar))) {
      return entries.has(KAFKA + LANDMARK)
          ? Optional.empty()
          : entries.entriesCalled(LANDMARK.substring(LANDMARK.lastIndexOf('/') + 1)).stream()
              .filter(name -> name.endsWith("/" + LANDMARK))
              .map(name -> name.replace(LANDMARK, ""))
              .findFirst();
    }
  }

  static synchronized Path of(Path overlay, String target) throws IOException {
    Path known = COPIES.get(target);
    if (known != null) {
      return known;
    }
    Path copy = Files.createTempFile("overlay", ".jar");
    copy.toFile().deleteOnExit();
    try (ZipFile in = new ZipFile(overlay.toFile());
        ZipOutputStream out = new ZipOutputStream(Files.newOutputStream(copy))) {
      for (ZipEntry entry : Collections.list(in.entries())) {
        if (entry.getName().endsWith(".class")) {
          out.putNextEntry(new ZipEntry(entry.getName().replace(KAFKA, target)));
          out.write(relocate(in.getInputStream(entry).readAllBytes(), target));
        }
      }
    }
    COPIES.put(target, copy);
    return copy;
  }

  @SuppressWarnings("deprecation") // The ASM of Flink 1.20 has no other constructor.
  private static byte[] relocate(byte[] classFile, String target) {
    ClassWriter moved = new ClassWriter(0);
    Remapper names =
        new Remapper() {
          @Override
          public String map(String name) {
            return name.replace(KAFKA, target);
          }

          @Override
          public Object mapValue(Object value) {
            return value instanceof String text
                ? text.replace(KAFKA.replace('/', '.'), target.replace('/', '.'))
                : super.mapValue(value);
          }
        };
    new ClassReader(classFile).accept(new ClassRemapper(moved, names), 0);
    return moved.toByteArray();
  }
}
