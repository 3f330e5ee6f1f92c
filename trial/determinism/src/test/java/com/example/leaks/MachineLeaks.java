package com.example.leaks;

import java.lang.management.ManagementFactory;
import java.lang.ref.Cleaner;
import java.lang.ref.WeakReference;
import java.net.InetAddress;
import java.nio.charset.Charset;
import java.time.ZoneId;
import java.util.Locale;
import java.util.Map;
import java.util.TimeZone;
import java.util.WeakHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;

@SuppressWarnings("all")
public final class MachineLeaks {
  @Leak(gives = "4 268435456", withoutFlags = true)
  public static Object processorsAndMemory() {
    return Runtime.getRuntime().availableProcessors() + " " + Runtime.getRuntime().freeMemory();
  }

  @Leak(gives = "1,234.5 I UTC", withoutFlags = true)
  public static Object localeAndZone() {
    String seen = String.format("%,.1f %s %s", 1234.5, "i".toUpperCase(), ZoneId.systemDefault());
    Locale.setDefault(Locale.GERMANY);
    TimeZone.setDefault(TimeZone.getTimeZone("Asia/Tokyo"));
    return seen;
  }

  @Leak(gives = "UTF-8")
  public static Object charset() {
    return Charset.defaultCharset();
  }

  @Leak(gives = "null 7 tidemark null", withoutFlags = true)
  public static Object propertiesAndEnvironment() {
    String before = System.setProperty("leak", "7");
    return "%s %d %s %s"
        .formatted(
            before,
            Integer.getInteger("leak"),
            System.getProperty("user.name"),
            System.getenv("PATH"));
  }

  @Leak(withoutFlags = true)
  public static Object hostAndPid() throws Exception {
    return InetAddress.getLocalHost().getHostName()
        + ProcessHandle.current().pid()
        + ManagementFactory.getRuntimeMXBean().getName()
        + Thread.currentThread().getId();
  }

  @Leak(gives = "true")
  public static Object parallelSum() {
    double parallel =
        IntStream.range(1, 5000).parallel().mapToDouble(i -> 1.0 / i).reduce(0, Double::sum);
    return parallel == IntStream.range(1, 5000).mapToDouble(i -> 1.0 / i).reduce(0, Double::sum);
  }

  @Leak(gives = "true 1 false")
  public static Object collectorTiming() {
    WeakReference<Object> weak = new WeakReference<>(new Object());
    Map<Object, String> cache = new WeakHashMap<>();
    cache.put(new Object(), "value");
    AtomicBoolean cleaned = new AtomicBoolean();
    Cleaner.create().register(new Object(), () -> cleaned.set(true));
    new Object() {
      @Override
      protected void finalize() {
        cleaned.set(true);
      }
    };
    System.gc();
    return (weak.get() != null) + " " + cache.size() + " " + cleaned;
  }

  @Leak(gives = "0")
  public static Object hotExceptionMessage() {
    int withoutMessage = 0;
    for (int i = 0; i < 2000; i++) {
      try {
        length(null);
      } catch (NullPointerException e) {
        withoutMessage += e.getMessage() == null ? 1 : 0;
      }
    }
    return withoutMessage;
  }

  @Leak(gives = "true", withoutFlags = true)
  public static Object mathIntrinsics() {
    return IntStream.range(1, 2000)
        .allMatch(
            i ->
                Math.exp(i / 77.0) == StrictMath.exp(i / 77.0)
                    && Math.sin(i) == StrictMath.sin(i)
                    && Math.pow(i, 0.37) == StrictMath.pow(i, 0.37));
  }

  @Leak(gives = "202 jar:file:/pipeline/0.jar!/com/example/leaks/Leak.class", withoutFlags = true)
  public static Object classPathResource() throws Exception {
    return Leak.class.getResourceAsStream("Leak.class").read()
        + " "
        + Leak.class.getResource("Leak.class");
  }

  private static int length(String text) {
    return text.length();
  }
}
