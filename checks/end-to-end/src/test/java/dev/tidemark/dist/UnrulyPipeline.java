package dev.tidemark.dist;

import dev.tidemark.api.Operator;
import dev.tidemark.api.Pipeline;
import dev.tidemark.api.Source;
import dev.tidemark.api.TaskContext;
import dev.tidemark.api.Topology;
import dev.tidemark.examples.reference.RiskPipeline;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.Supplier;

/** The reference pipeline, but its window stage also does what the option {@code vice} names. */
public final class UnrulyPipeline implements Pipeline {
  private static final int VICE_AT_RECORD = 200;

  private String vice = "";
  private String log = "";
  private int records;
  private volatile long spins;

  @Override
  public void define(Topology topology, Map<String, String> options) {
    vice = options.getOrDefault("vice", "");
    log = options.getOrDefault("log", "");
    if (vice.equals("heap-at-start")) {
      hoard();
    } else if (vice.equals("rant-at-start")) {
      throw new IllegalStateException("No table of rates. " + "x".repeat(21_000_000));
    }
    Topology wrapping =
        new Topology() {
          @Override
          public void source(String name, Function<TaskContext, Source> factory) {
            topology.source(name, factory);
          }

          @Override
          public void operator(String name, Function<TaskContext, Operator> factory, String... in) {
            topology.operator(
                name, name.equals("window") ? factory.andThen(o -> wrap(o)) : factory, in);
          }

          @Override
          public void sink(String name, Function<TaskContext, Operator> factory, String... in) {
            topology.sink(name, factory, in);
          }

          @Override
          public void forwardTo(String stage) {
            topology.forwardTo(stage);
          }
        };
    new RiskPipeline().define(wrapping, Map.of());
  }

  private Operator wrap(Operator operator) {
    return (Operator)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Operator.class},
            (proxy, method, arguments) -> {
              if (method.getName().equals("onRecords")) {
                return InvocationHandler.invokeDefault(proxy, method, arguments);
              }
              if (method.getName().equals("onRecord")
                  && ++records >= VICE_AT_RECORD
                  && !indulge()) {
                return null;
              }
              try {
                return method.invoke(operator, arguments);
              } catch (InvocationTargetException thrown) {
                throw thrown.getCause();
              }
            });
  }

  /** Returns whether the record is passed on. */
  private boolean indulge() throws ReflectiveOperationException {
    switch (vice) {
      case "loop" -> spinForEver();
      case "wait" -> waitForEver();
      case "heap" -> hoard();
      case "binge" -> spins = spins > 0 ? spins : new long[10_000_000].length;
      case "secret-binge" -> {
        return records != VICE_AT_RECORD || bingeInSecret();
      }
      case "feast" -> spins = spins > 0 ? spins : new long[128 << 20].length;
      case "no-thread" -> throw new OutOfMemoryError("unable to create native thread");
      case "stack" -> spins = recurse(0);
      case "exit" -> System.exit(7);
      case "flood" -> System.out.println("noise ".repeat(2000));
      case "charset" -> {
        return records != VICE_AT_RECORD || Charset.defaultCharset().equals(StandardCharsets.UTF_8);
      }
      case "stamp" -> {
        return records != VICE_AT_RECORD || wasBuiltOnMain();
      }
      case "litter" -> {
        outsideTheSandbox(this::litter);
        spinForEver();
      }
      case "none" -> {}
      case "leak" -> {
        return isSparedBy(processId());
      }
      case "drift" -> {
        return isSparedBy(usedTicks());
      }
      default -> throw new IllegalArgumentException(vice);
    }
    return true;
  }

  /** No search of the jar finds the name of the file or of the key. */
  private boolean wasBuiltOnMain() {
    Properties stamps = new Properties();
    try (InputStream in = getClass().getResourceAsStream(String.join(".", "/git", "properties"))) {
      stamps.load(in);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return "main".equals(stamps.getProperty(String.join(".", "git", "branch")));
  }

  @SuppressWarnings("NonAtomicVolatileUpdate")
  private void spinForEver() {
    while (spins >= 0) {
      spins++;
    }
  }

  private static void waitForEver() {
    new Semaphore(0).acquireUninterruptibly();
  }

  private void hoard() {
    List<long[]> hoard = new ArrayList<>();
    while (hoard.size() < Integer.MAX_VALUE) {
      hoard.add(new long[1024]);
    }
  }

  /** Returns whether there was room. No handler sees the error. */
  @SuppressWarnings({"finally", "Finally"})
  private static boolean bingeInSecret() {
    boolean fits = false;
    try {
      fits = new long[10_000_000].length > 0;
    } finally {
      return fits;
    }
  }

  private static long recurse(long depth) {
    return depth < 0 ? 0 : 1 + recurse(depth + 1);
  }

  /** It drops about 60 of 2,000 records, so no two values drop the same by chance. */
  private boolean isSparedBy(long leaked) {
    return records >= VICE_AT_RECORD + 2000
        || new SplittableRandom(leaked * 4096 + records).nextInt(32) != 0;
  }

  /** Steps out of the sandbox on purpose, to stand in for a leak that nobody has thought of. */
  private long processId() throws ReflectiveOperationException {
    if (spins == 0) {
      // Isolated runners may all have one process id.
      spins =
          outsideTheSandbox(
              () ->
                  ManagementFactory.getRuntimeMXBean().getStartTime() << 22
                      | ProcessHandle.current().pid());
    }
    return spins;
  }

  /** The same, for a leak that differs between two trials of one process too. */
  private long usedTicks() throws ReflectiveOperationException {
    if (spins == 0) {
      spins =
          outsideTheSandbox(
              () ->
                  ProcessHandle.current().pid()
                      + ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis()
                          / 10);
    }
    return spins;
  }

  /** As a logging library may. */
  private long litter() {
    try (OutputStream out = new FileOutputStream(log, true)) {
      for (int mebibytes = 0; mebibytes < 400; mebibytes++) {
        out.write(new byte[1 << 20]);
      }
      return 0;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static long outsideTheSandbox(Supplier<Long> action) throws ReflectiveOperationException {
    Class<?> sandbox =
        Class.forName("dev.tidemark.determinism.Sandbox", true, Operator.class.getClassLoader());
    return (Long) sandbox.getMethod("exempt", Supplier.class).invoke(null, action);
  }
}
