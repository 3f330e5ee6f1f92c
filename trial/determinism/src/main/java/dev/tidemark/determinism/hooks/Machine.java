package dev.tidemark.determinism.hooks;

import dev.tidemark.determinism.runtime.Action;
import dev.tidemark.determinism.runtime.Control;
import dev.tidemark.determinism.runtime.Dice;
import dev.tidemark.determinism.runtime.Gate;
import dev.tidemark.determinism.runtime.SuppliedFiles;
import dev.tidemark.determinism.runtime.World;
import java.io.Console;
import java.io.InputStream;
import java.lang.management.RuntimeMXBean;
import java.net.InetAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.util.random.RandomGenerator;
import java.util.random.RandomGeneratorFactory;
import org.jspecify.annotations.Nullable;

/** The one machine on which every trial seems to run. Its ids change at each restart. */
public final class Machine {
  private static final int PROCESSORS = 4;
  private static final long MEMORY_BYTES = 512L << 20;

  private Machine() {}

  public static int availableProcessors(Runtime runtime) {
    return Control.isControlled() ? PROCESSORS : runtime.availableProcessors();
  }

  /** A cluster's process has none. Scala's library asks as it starts. */
  public static @Nullable Console console() {
    return Control.isControlled() ? null : System.console();
  }

  public static long maxMemory(Runtime runtime) {
    return Control.isControlled() ? MEMORY_BYTES : runtime.maxMemory();
  }

  public static long totalMemory(Runtime runtime) {
    return Control.isControlled() ? MEMORY_BYTES : runtime.totalMemory();
  }

  public static long freeMemory(Runtime runtime) {
    return Control.isControlled() ? MEMORY_BYTES / 2 : runtime.freeMemory();
  }

  /** As the system properties say. */
  public static Runtime.Version version() {
    return Control.isControlled() ? Runtime.Version.parse("17") : Runtime.version();
  }

  /** The working folder is the root. */
  public static Path toAbsolutePath(Path path) {
    return Control.isControlled() && path.getFileSystem() == FileSystems.getDefault()
        ? Path.of("/").resolve(path)
        : path.toAbsolutePath();
  }

  /** The JDK asks the disk whether the path is a folder. */
  public static URI toUri(Path path) {
    if (SuppliedFiles.has(path)) {
      return URI.create("file://" + path.toFile().toURI().getRawPath());
    }
    Gate.usesFile(path);
    return path.toUri();
  }

  /** A simulated process is killed, never shut down, so its hooks would not run. */
  public static void addShutdownHook(Runtime runtime, Thread hook) {
    if (!Control.isControlled()) {
      runtime.addShutdownHook(hook);
    }
  }

  public static InetAddress getLocalHost() throws UnknownHostException {
    return Control.isControlled()
        ? InetAddress.getByAddress(hostName(), new byte[] {127, 0, 0, 1})
        : InetAddress.getLocalHost();
  }

  /** No name service is asked. */
  public static String getCanonicalHostName(InetAddress address) {
    return Control.isControlled() ? address.getHostName() : address.getCanonicalHostName();
  }

  public static long pid(ProcessHandle process) {
    return Control.isControlled() ? id(0) : process.pid();
  }

  public static long getPid(RuntimeMXBean runtime) {
    return Control.isControlled() ? id(0) : runtime.getPid();
  }

  public static String getName(RuntimeMXBean runtime) {
    return Control.isControlled() ? id(0) + "@" + hostName() : runtime.getName();
  }

  public static long getId(Thread thread) {
    return Control.isControlled() ? id(1) : thread.getId();
  }

  /** Needed only without the patch, which gates every thread's start. */
  public static void start(Thread thread) {
    if (Gate.permits(Action.START_THREAD)) {
      thread.start();
    }
  }

  /** Libraries such as Scala's take hold of standard input without reading it. */
  public static InputStream in() {
    return Control.isControlled() ? new RefusedInput() : System.in;
  }

  public static RandomGenerator getDefault() {
    return create(defaultFactory());
  }

  public static RandomGenerator of(String algorithm) {
    return create(factoryOf(algorithm));
  }

  public static RandomGeneratorFactory<RandomGenerator> defaultFactory() {
    return factoryOf("L32X64MixRandom");
  }

  /** JDK 17 finds its generators once, through the context loader, and a sandbox hides them. */
  public static RandomGeneratorFactory<RandomGenerator> factoryOf(String algorithm) {
    Thread thread = Thread.currentThread();
    ClassLoader context = thread.getContextClassLoader();
    thread.setContextClassLoader(ClassLoader.getSystemClassLoader());
    try {
      return RandomGeneratorFactory.of(algorithm);
    } finally {
      thread.setContextClassLoader(context);
    }
  }

  public static RandomGenerator create(RandomGeneratorFactory<?> factory) {
    return Control.isControlled() && !factory.isStochastic()
        ? factory.create(Dice.seedOr(0))
        : factory.create();
  }

  private static String hostName() {
    return "host-" + id(2);
  }

  private static long id(int which) {
    World world = Control.world();
    return world == null ? 1 : 2 + ((world.salt() >>> (16 * which)) & 0xFFFF);
  }

  @SuppressWarnings("InputStreamSlowMultibyteRead")
  private static final class RefusedInput extends InputStream {
    @Override
    public int read() {
      Gate.permits(Action.READ_CONSOLE);
      return -1;
    }

    @Override
    public int available() {
      Gate.permits(Action.READ_CONSOLE);
      return 0;
    }
  }

  /** Avro asks Snappy for this as it lists its codecs. A true answer would unpack native code. */
  public static String getNativeLibraryVersion() {
    return "1.1.10";
  }
}
