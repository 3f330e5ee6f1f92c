package dev.tidemark.determinism.rewrite;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;

/**
 * Has a library's methods count their calls if they may recurse on a job's data. One such method in
 * a cycle is enough. A cycle within a class is found, also through other objects' methods of the
 * same signature. One across classes is expected under the usual names of codecs and visitors. Any
 * other method that calls one outside the JDK could be in one too, and is counted more coarsely.
 */
public final class LibraryRecursions {
  private static final int METHOD_TAG = 10;
  private static final int INTERFACE_METHOD_TAG = 11;

  /** A larger method may have no room for one more call. */
  private static final int MOST_BYTES = 60_000;

  private static final Pattern WALKS =
      Pattern.compile(
          "(de)?serialize|read|write|(read|write)(Object|ClassAndObject|Message)|accept|deepCopy|toString");

  /** Their depth is that of a type, and not of a value. */
  private static final Pattern BOUNDED =
      Pattern.compile(
          "dev\\.tidemark\\.|org\\.apache\\.kafka\\.|org\\.apache\\.flink\\.(?!.*shaded\\.)");

  private LibraryRecursions() {}

  /** Of an engine's own libraries, only those to which a job hands its data. */
  public static boolean mayHaveCounters(String className, boolean isInJobsJars) {
    boolean takesData =
        isInJobsJars
            ? KnownLibraries.has(className) && !Plans.isLogging(className)
            : EngineLibraries.has(className.replace('.', '/'))
                || className.startsWith("com.esotericsoftware.kryo.");
    return takesData && !BOUNDED.matcher(className).lookingAt();
  }

  public static byte[] counted(byte[] classFile) {
    ClassReader reader = new ClassReader(classFile);
    Map<String, String> hooks = hooksIn(classFile, reader);
    if (hooks.isEmpty()) {
      return classFile;
    }
    ClassWriter writer = new ClassWriter(reader, 0);
    reader.accept(
        new ClassVisitor(Opcodes.ASM9, writer) {
          @Override
          public MethodVisitor visitMethod(
              int access, String name, String descriptor, String signature, String[] exceptions) {
            MethodVisitor next = super.visitMethod(access, name, descriptor, signature, exceptions);
            String hook = hooks.get(name + descriptor);
            return hook == null ? next : new CallCounter(next, hook);
          }
        },
        0);
    return writer.toByteArray();
  }

  /** As in {@link MethodFilter}, every byte of code is tried as an opcode. */
  private static Map<String, String> hooksIn(byte[] bytes, ClassReader reader) {
    char[] buffer = new char[reader.getMaxStringLength()];
    String className = reader.getClassName();
    Map<String, Set<String>> callees = new HashMap<>();
    Map<String, String> hooks = new HashMap<>();
    for (MethodCode method : MethodCode.allIn(reader)) {
      Set<String> called = new HashSet<>();
      boolean callsOut = false;
      for (int at = method.start(); at < method.end() - 2; at++) {
        int opcode = bytes[at] & 0xFF;
        int item =
            opcode >= Opcodes.INVOKEVIRTUAL && opcode <= Opcodes.INVOKEINTERFACE
                ? reader.readUnsignedShort(at + 1)
                : 0;
        int offset = item < reader.getItemCount() ? reader.getItem(item) : 0;
        if (offset > 0
            && (bytes[offset - 1] == METHOD_TAG || bytes[offset - 1] == INTERFACE_METHOD_TAG)) {
          String owner = reader.readClass(offset, buffer);
          if (opcode != Opcodes.INVOKESPECIAL || owner.equals(className)) {
            int member = reader.getItem(reader.readUnsignedShort(offset + 2));
            called.add(reader.readUTF8(member, buffer) + reader.readUTF8(member + 2, buffer));
          }
          callsOut |= opcode == Opcodes.INVOKEINTERFACE || !owner.startsWith("java/");
        }
      }
      if (callsOut
          && !method.name().equals("<clinit>")
          && method.end() - method.start() < MOST_BYTES) {
        hooks.put(method.name() + method.descriptor(), "calledElsewhere");
      }
      callees.put(method.name() + method.descriptor(), called);
      if (!called.isEmpty() && WALKS.matcher(method.name()).matches()) {
        hooks.put(method.name() + method.descriptor(), "calledInLibrary");
      }
    }
    callees.keySet().stream()
        .filter(method -> reachesItself(method, callees))
        .forEach(method -> hooks.put(method, "calledInLibrary"));
    return hooks;
  }

  private static boolean reachesItself(String method, Map<String, Set<String>> callees) {
    Set<String> reached = new HashSet<>();
    Deque<String> next = new ArrayDeque<>(callees.getOrDefault(method, Set.of()));
    while (!next.isEmpty()) {
      String callee = next.remove();
      if (reached.add(callee)) {
        next.addAll(callees.getOrDefault(callee, Set.of()));
      }
    }
    return reached.contains(method);
  }
}
