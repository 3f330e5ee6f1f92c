package dev.tidemark.determinism.runtime;

import java.io.IOException;
import java.lang.invoke.MethodHandleInfo;
import java.util.ArrayList;
import java.util.List;

/** Text that would tell which JDK this is, or what it has run before. */
public final class Names {
  private Names() {}

  /**
   * A stack without the JDK's frames, which differ between releases, and between cold and hot
   * reflection. Callers of {@code Thread.getStackTrace} count on its own frame being first.
   */
  public static StackTraceElement[] visible(StackTraceElement[] frames) {
    if (!Control.isControlled()) {
      return frames;
    }
    List<StackTraceElement> kept = new ArrayList<>(frames.length);
    for (StackTraceElement frame : frames) {
      String type = frame.getClassName();
      String method = frame.getMethodName();
      if (!isJdk(frame)) {
        kept.add(new StackTraceElement(type, method, frame.getFileName(), frame.getLineNumber()));
      } else if (type.equals("java.lang.Thread") && method.equals("getStackTrace")) {
        kept.add(new StackTraceElement(type, method, null, -1));
      }
    }
    return kept.toArray(new StackTraceElement[0]);
  }

  public static boolean isJdk(StackTraceElement frame) {
    return frame.getModuleName() != null || frame.getClassName().startsWith("jdk.internal.");
  }

  /** After its target, where the JDK would use a serial number and an address. */
  public static String ofLambda(Class<?> lambda, Class<?> host, MethodHandleInfo target) {
    long hash = target.getDeclaringClass().getName().hashCode();
    hash = World.mix(hash) + target.getName().hashCode();
    hash = World.mix(hash) + target.getMethodType().toMethodDescriptorString().hashCode();
    hash = World.mix(hash) + lambda.getInterfaces()[0].getName().hashCode();
    return host.getName().concat("$$Lambda/0x").concat(Long.toHexString(World.mix(hash)));
  }

  /** A loader has one proxy class for each list of interfaces, so this is unique within it. */
  public static long ofProxy(List<Class<?>> interfaces) {
    long hash = 0;
    for (Class<?> type : interfaces) {
      for (char letter : type.getName().toCharArray()) {
        hash = World.mix(hash + letter);
      }
    }
    return hash >>> 1;
  }

  /** As on JDK 17. Later ones add the real id. */
  public static String ofThread(Thread thread) {
    return "Thread[".concat(thread.getName()).concat(",5,main]");
  }

  /** The real number counts the pools of earlier trials. */
  public static int ofPool(int number) {
    return Control.isControlled() ? 1 : number;
  }

  public static String ofDouble(double value) {
    return Control.services().decimal(value);
  }

  public static String ofFloat(float value) {
    return Control.services().decimal(value);
  }

  /** Control is suspended, so that the service can leave hard cases to the JDK's own parser. */
  public static double toDouble(String text) {
    Control.suspend();
    try {
      return Control.services().parseDouble(text);
    } finally {
      Control.resume();
    }
  }

  public static void append(String text, Appendable builder) throws IOException {
    builder.append(text);
  }
}
