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
 * same signature. One across classes is known only by the usual names of codecs and visitors.
 */
final class LibraryRecursions {
  private static final int METHOD_TAG = 10;
  private static final int INTERFACE_METHOD_TAG = 11;

  private static final Pattern WALKS =
      Pattern.compile(
          "(de)?serialize|read|write|(read|write)(Object|ClassAndObject|Message)|accept|deepCopy|toString");

  /** Their depth is that of a type, and not of a value. */
  private static final Pattern BOUNDED =
      Pattern.compile("dev/tidemark/|org/apache/kafka/|org/apache/flink/(?!.*shaded/)");

  private LibraryRecursions() {}

  static byte[] counted(byte[] classFile) {
    ClassReader reader = new ClassReader(classFile);
    Set<String> recursive =
        BOUNDED.matcher(reader.getClassName()).lookingAt()
            ? Set.of()
            : recursiveIn(classFile, reader);
    if (recursive.isEmpty()) {
      return classFile;
    }
    ClassWriter writer = new ClassWriter(reader, 0);
    reader.accept(
        new ClassVisitor(Opcodes.ASM9, writer) {
          @Override
          public MethodVisitor visitMethod(
              int access, String name, String descriptor, String signature, String[] exceptions) {
            MethodVisitor next = super.visitMethod(access, name, descriptor, signature, exceptions);
            return recursive.contains(name + descriptor)
                ? new CallCounter(next, "calledInLibrary")
                : next;
          }
        },
        0);
    return writer.toByteArray();
  }

  /** As in {@link MethodFilter}, every byte of code is tried as an opcode. */
  private static Set<String> recursiveIn(byte[] bytes, ClassReader reader) {
    char[] buffer = new char[reader.getMaxStringLength()];
    Map<String, Set<String>> callees = new HashMap<>();
    Set<String> recursive = new HashSet<>();
    for (MethodCode method : MethodCode.allIn(reader)) {
      Set<String> called = new HashSet<>();
      for (int at = method.start(); at < method.end() - 2; at++) {
        int opcode = bytes[at] & 0xFF;
        int item =
            opcode >= Opcodes.INVOKEVIRTUAL && opcode <= Opcodes.INVOKEINTERFACE
                ? reader.readUnsignedShort(at + 1)
                : 0;
        int offset = item < reader.getItemCount() ? reader.getItem(item) : 0;
        if (offset > 0
            && (bytes[offset - 1] == METHOD_TAG || bytes[offset - 1] == INTERFACE_METHOD_TAG)
            && (opcode != Opcodes.INVOKESPECIAL
                || reader.readClass(offset, buffer).equals(reader.getClassName()))) {
          int member = reader.getItem(reader.readUnsignedShort(offset + 2));
          called.add(reader.readUTF8(member, buffer) + reader.readUTF8(member + 2, buffer));
        }
      }
      callees.put(method.name() + method.descriptor(), called);
      if (!called.isEmpty() && WALKS.matcher(method.name()).matches()) {
        recursive.add(method.name() + method.descriptor());
      }
    }
    callees.keySet().stream()
        .filter(method -> reachesItself(method, callees))
        .forEach(recursive::add);
    return recursive;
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
