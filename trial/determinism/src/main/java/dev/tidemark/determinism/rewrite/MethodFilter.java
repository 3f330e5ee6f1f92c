package dev.tidemark.determinism.rewrite;

import java.util.BitSet;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Opcodes;

/**
 * Finds the methods whose code may need changing, so that the rest are copied unparsed. Parsing is
 * most of a first trial's cost, as it runs before anything is compiled.
 *
 * <p>Every byte of code is tried as an opcode, without working out where instructions begin. That
 * can select a method needlessly, but cannot miss one.
 */
final class MethodFilter {
  private static final int FIELD_TAG = 9;
  private static final int METHOD_TAG = 10;
  private static final int INTERFACE_METHOD_TAG = 11;
  private static final int HANDLE_TAG = 15;

  private final byte[] bytes;
  private final ClassReader reader;
  private final Redirects redirects;
  private final Plans plans;
  private final String className;
  private final char[] buffer;
  private final BitSet redirected = new BitSet();

  /** All such code counts its calls, and announces its uses of static fields. */
  private final boolean isJobsOwn;

  private boolean hasRedirectedHandle;

  private MethodFilter(byte[] bytes, ClassReader reader, Redirects redirects, Plans plans) {
    this.bytes = bytes;
    this.reader = reader;
    this.redirects = redirects;
    this.plans = plans;
    className = reader.getClassName();
    isJobsOwn =
        redirects == Redirects.PIPELINE
            && (plans.isOwn(className) || !KnownLibraries.hasInternalName(className));
    this.buffer = new char[reader.getMaxStringLength()];
  }

  /** The methods, by their position in the class file. The initialiser is always among them. */
  static BitSet select(byte[] bytes, ClassReader reader, Redirects redirects, Plans plans) {
    MethodFilter filter = new MethodFilter(bytes, reader, redirects, plans);
    filter.readConstantPool();
    return filter.readMethods();
  }

  static boolean isMethodTag(int tag) {
    return tag == METHOD_TAG || tag == INTERFACE_METHOD_TAG;
  }

  private void readConstantPool() {
    for (int item = 1; item < reader.getItemCount(); item++) {
      if (isMethodTag(tag(item))) {
        String name = member(item, 0);
        redirected.set(
            item,
            name.equals("forName")
                || (name.endsWith("Switch") && owner(item).equals(CallRewriter.SWITCHES))
                || (redirects.mayChange(name)
                    && redirects.of(owner(item), name, member(item, 2)) != null));
      }
    }
    for (int item = 1; !redirected.isEmpty() && item < reader.getItemCount(); item++) {
      hasRedirectedHandle |=
          tag(item) == HANDLE_TAG
              && redirected.get(reader.readUnsignedShort(reader.getItem(item) + 1));
    }
  }

  private BitSet readMethods() {
    BitSet selected = new BitSet();
    for (MethodCode method : MethodCode.allIn(reader)) {
      String name = method.name();
      selected.set(
          method.position(),
          isJobsOwn
              || name.equals("<clinit>")
              || isRecordsHash(name)
              || AppenderCall.is(className, name)
              || mayChange(method));
    }
    return selected;
  }

  private boolean isRecordsHash(String method) {
    return method.equals("hashCode") && "java/lang/Record".equals(reader.getSuperName());
  }

  private boolean mayChange(MethodCode method) {
    int end = method.end();
    for (int at = method.start(); at < end - 2; at++) {
      int opcode = bytes[at] & 0xFF;
      if (opcode >= Opcodes.GETSTATIC
          && opcode <= Opcodes.INVOKEDYNAMIC
          && mayChange(opcode, reader.readUnsignedShort(at + 1))) {
        return true;
      }
    }
    for (int i = 0; i < reader.readUnsignedShort(end); i++) {
      String caught = reader.readClass(end + 2 + 8 * i + 6, buffer);
      if (caught != null && HandlerWatcher.CATCH_EXHAUSTION.contains(caught)) {
        return true;
      }
    }
    return false;
  }

  private boolean mayChange(int opcode, int item) {
    if (opcode == Opcodes.INVOKEDYNAMIC) {
      return hasRedirectedHandle;
    }

    if (opcode > Opcodes.PUTSTATIC) {
      return redirected.get(item);
    }
    return tag(item) == FIELD_TAG
        && (member(item, 0).equals("in") || plans.resetOwner(owner(item), member(item, 0)) != null);
  }

  private int tag(int item) {
    int offset = item < reader.getItemCount() ? reader.getItem(item) : 0;
    return offset == 0 ? 0 : bytes[offset - 1];
  }

  private String owner(int item) {
    return reader.readClass(reader.getItem(item), buffer);
  }

  /** A field's or method's name, at offset 0, or its descriptor, at offset 2. */
  private String member(int item, int offset) {
    int nameAndType = reader.getItem(reader.readUnsignedShort(reader.getItem(item) + 2));
    return reader.readUTF8(nameAndType + offset, buffer);
  }
}
