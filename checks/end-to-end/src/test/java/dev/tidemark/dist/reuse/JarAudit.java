package dev.tidemark.dist.reuse;

import java.io.IOException;
import java.io.InputStream;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.ProtectionDomain;
import java.util.List;
import java.util.Map;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;

/**
 * An agent for a runner that sees every use of a jar from inside the JDK, whoever asks. It covers
 * the questions to a {@code ZipFile}, and the three ways to open a file without one.
 */
public final class JarAudit implements ClassFileTransformer {
  /** By name, since the JDK's loader must be the only one to load it. */
  private static final String HOOK = "dev/tidemark/dist/reuse/JarAuditHook";

  private static final Map<String, String> METHODS =
      Map.of(
          "java/util/zip/ZipFile",
          "getEntry|getInputStream|getComment|size|entries|stream|jarEntries|jarStream|entryNameStream",
          "java/io/FileInputStream",
          "open",
          "java/io/RandomAccessFile",
          "open",
          "sun/nio/fs/UnixFileSystemProvider",
          "newByteChannel|newFileChannel|newAsynchronousFileChannel");

  /**
   * One use of a jar.
   *
   * @param entry empty unless the method takes an entry or its name
   * @param caller the nearest class on the stack that is not the JDK's
   */
  record Use(String method, String entry, String caller) {}

  /** The options of a JVM that logs its uses of the files under {@code watched}. */
  static List<String> options(Path scratch, Path watched, Path log) throws IOException {
    Manifest manifest = new Manifest();
    manifest.getMainAttributes().putValue("Manifest-Version", "1.0");
    manifest.getMainAttributes().putValue("Premain-Class", JarAudit.class.getName());
    manifest.getMainAttributes().putValue("Can-Retransform-Classes", "true");
    Path jar = scratch.resolve("audit.jar");
    try (var out = new JarOutputStream(Files.newOutputStream(jar), manifest);
        InputStream hook = JarAudit.class.getResourceAsStream("/" + HOOK + ".class")) {
      out.putNextEntry(new JarEntry(HOOK + ".class"));
      hook.transferTo(out);
    }
    return List.of(
        "-Xbootclasspath/a:" + jar,
        "-javaagent:" + jar,
        "-Daudit.watched=" + watched,
        "-Daudit.log=" + log);
  }

  static List<Use> read(Path log) throws IOException {
    return Files.readAllLines(log).stream()
        .map(line -> line.split("\t", -1))
        .map(words -> new Use(words[0], words[1], words[2]))
        .toList();
  }

  public static void premain(String arguments, Instrumentation jvm) throws Exception {
    Class.forName(HOOK.replace('/', '.'), true, null);
    jvm.addTransformer(new JarAudit(), true);
    for (String name : METHODS.keySet()) {
      jvm.retransformClasses(Class.forName(name.replace('/', '.')));
    }
  }

  @Override
  public byte[] transform(
      ClassLoader loader, String type, Class<?> again, ProtectionDomain domain, byte[] classFile) {
    if (again == null || !METHODS.containsKey(type)) {
      return null;
    }
    ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
    ClassVisitor hooking =
        new ClassVisitor(Opcodes.ASM9, writer) {
          @Override
          public MethodVisitor visitMethod(
              int access, String name, String descriptor, String signature, String[] thrown) {
            MethodVisitor code = super.visitMethod(access, name, descriptor, signature, thrown);
            return name.matches(METHODS.get(type)) ? hooked(code, name, descriptor) : code;
          }
        };
    new ClassReader(classFile).accept(hooking, 0);
    return writer.toByteArray();
  }

  private static MethodVisitor hooked(MethodVisitor code, String name, String descriptor) {
    return new MethodVisitor(Opcodes.ASM9, code) {
      @Override
      public void visitCode() {
        super.visitCode();
        visitLdcInsn(name);
        visitVarInsn(Opcodes.ALOAD, 0);
        visitVarInsn(Opcodes.ALOAD, descriptor.startsWith("()") ? 0 : 1);
        visitMethodInsn(
            Opcodes.INVOKESTATIC,
            HOOK,
            "used",
            "(Ljava/lang/String;Ljava/lang/Object;Ljava/lang/Object;)V",
            false);
      }
    };
  }
}
