package dev.tidemark.determinism.rewrite;

import dev.tidemark.determinism.runtime.Action;
import dev.tidemark.determinism.runtime.Control;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The JDK calls that are changed where they are made, and how. These are the calls that the JDK
 * must go on answering truthfully for itself, and, in a JVM without the patch, the commonest of
 * those that the patch would have caught.
 */
final class Redirects {
  static final String HOOKS = "dev/tidemark/determinism/hooks/";
  static final String RUNTIME = "dev/tidemark/determinism/runtime/";
  static final String ASKED_HASHES = RUNTIME + "AskedHashes";

  /** For an engine's classes, and for logging. */
  static final Redirects TRUSTED = new Redirects(false);

  static final Redirects PIPELINE = new Redirects(true);

  private static final String SYSTEM = "java/lang/System";
  private static final String THREAD = "java/lang/Thread";
  private static final String JVM = "java/lang/Runtime";
  private static final String LOOKUP = "java/lang/invoke/MethodHandles$Lookup";

  sealed interface Change {}

  /** Calls this static method instead, with the receiver, if any, as its first argument. */
  record Replace(String owner, String name) implements Change {}

  /** Leaves out a static call that asks a server a question, and answers no. */
  record Decline() implements Change {}

  /** Asks the gate first. */
  record Ask(Action action) implements Change {}

  /** Initialises the class or field that lies under {@code slotsAbove} slots of the stack. */
  record Initialise(int slotsAbove) implements Change {}

  /** Lets the hook initialise, or stand in for, the field that is about to be read. */
  record ReadField() implements Change {}

  /** Changes the static state of the JDK or an engine, which is saved first. */
  record Save() implements Change {}

  /** Leaves something behind that only a new class loader loses. */
  record Spoil(String reason) implements Change {}

  /** Asks {@code AskedHashes} for the receiver's hash. */
  record AskHash() implements Change {}

  /** Asks {@code TaskManagers} for the time, in the name of the calling class. */
  record AskTime() implements Change {}

  /** Is refused in a pool's work, where it would race with its task. */
  record OnTask() implements Change {}

  /** First calls this static method, which takes nothing. */
  record Tell(String owner, String name) implements Change {}

  /** First shows this static method the receiver of a call that has one argument. */
  record Show(String owner, String name) implements Change {}

  /**
   * For a constructor with one argument. The hook's {@code before} exchanges the argument, and its
   * {@code after} is shown the new object and the original argument.
   */
  record Surround(String hook) implements Change {}

  private final boolean asksHashes;
  private final Map<String, Change> changes = new HashMap<>();
  private final Set<String> methodNames = new HashSet<>();

  private Redirects(boolean pipeline) {
    asksHashes = pipeline && Control.isPatched();
    timeAndMachine();
    reflection();
    if (Control.isPatched()) {
      replace(SYSTEM, "identityHashCode", RUNTIME + "Hashes");
    } else {
      withoutPatch();
    }
    if (pipeline) {
      pipelineOnly();
      inspection();
      globalState();
      logging();
      results();
    }
    if (asksHashes) {
      put(SYSTEM, "nanoTime", new AskTime());
      replace(SYSTEM, "identityHashCode", ASKED_HASHES);
      replace("java/util/Objects", "hash hashCode(Ljava/lang/Object;)I", ASKED_HASHES);
      replace("java/util/Arrays", "deepHashCode hashCode([Ljava/lang/Object;)I", ASKED_HASHES);
    }
  }

  private void results() {
    // Nothing else tells which of its open files a row of Iceberg's sink goes to.
    put(
        "org/apache/iceberg/io/DataWriter",
        "write(Ljava/lang/Object;)V",
        new Show("dev/tidemark/flink/iceberg/IcebergBinding", "writesRow"));
    // Nothing else reaches a task's own copy of the JDBC sink, whose batches a long trial changes.
    put(
        "org/apache/flink/connector/jdbc/internal/JdbcOutputFormat",
        "writeRecord(Ljava/lang/Object;)V",
        new Show("dev/tidemark/flink/jdbc/JdbcBinding", "writesRecord"));
    // Its sink is replaced, but cannot be built without this answer.
    put("org/apache/doris/flink/rest/RestService", "isUniqueKeyType", new Decline());
    OnTask onTask = new OnTask();
    String functions = "org/apache/flink/streaming/api/functions/";
    Tell reads = new Tell("dev/tidemark/flink/bind/RunningTask", "readsItsWatermark");
    put("org/apache/flink/streaming/api/TimerService", "currentWatermark", reads);
    for (String context : List.of("Context", "ReadOnlyContext")) {
      put(functions + "co/BroadcastProcessFunction$" + context, "currentWatermark", reads);
      put(functions + "co/BaseBroadcastProcessFunction$" + context, "currentWatermark", reads);
    }
    put("org/apache/flink/util/Collector", "collect", onTask);
    put("org/apache/flink/streaming/api/operators/Output", "collect", onTask);

    for (String function : "Process KeyedProcess co/CoProcess co/KeyedCoProcess".split(" ", -1)) {
      put(functions + function + "Function$Context", "output", onTask);
      put(functions + function + "Function$OnTimerContext", "output", onTask);
    }
    for (String kind : "Value List Map Reducing Aggregating Broadcast".split(" ", -1)) {
      String state = "org/apache/flink/api/common/state/" + kind + "State";
      put(state, "add addAll clear put putAll remove update", onTask);
    }
    put("org/apache/kafka/clients/producer/KafkaProducer", "send", onTask);
    put("org/apache/kafka/clients/producer/Producer", "send", onTask);
    put(
        "dev/tidemark/store/StoreClient",
        "abort append commit commitAndPut commitIf compareAndSet delete prepare put row write",
        onTask);
  }

  private void timeAndMachine() {
    replace(THREAD, "sleep", HOOKS + "Waits");
    replace("java/util/concurrent/TimeUnit", "sleep timedWait", HOOKS + "Waits");
    put("java/lang/Object", "wait()V wait(J)V wait(JI)V", new Replace(HOOKS + "Waits", "waitOn"));
    replace(JVM, "availableProcessors maxMemory totalMemory freeMemory", HOOKS + "Machine");
    String flink = "org/apache/flink/streaming/api/environment/StreamExecutionEnvironment";
    put(flink, "createLocalEnvironmentWithWebUI", new Replace(flink, "getExecutionEnvironment"));
    put("java/util/TimeZone", "getDefault", new Replace(HOOKS + "ProcessZone", "ofProcess"));
    replace("java/net/InetAddress", "getLocalHost getCanonicalHostName", HOOKS + "Machine");
    // An engine reads single properties for itself, and hands whole sets to the pipeline.
    replace(SYSTEM, "getProperties getenv", HOOKS + "Settings");
    replace("java/lang/Math", StrictCalls.INEXACT, "java/lang/StrictMath");
    replace("java/lang/Math", "pow", HOOKS + "Powers");
  }

  private void reflection() {
    put(
        "java/lang/Class",
        "forName(Ljava/lang/String;ZLjava/lang/ClassLoader;)Ljava/lang/Class;",
        new Replace(HOOKS + "Statics", "forName"));
    String field = "java/lang/reflect/Field";
    for (String type : "Boolean Byte Char Short Int Float Long Double ".split(" ", -1)) {
      put(field, "get" + type, new ReadField());
      put(field, "set" + type, new Initialise(type.matches("Long|Double") ? 3 : 2));
    }
    replace(
        LOOKUP, "findStaticGetter findStaticSetter findStaticVarHandle", HOOKS + "FieldHandles");
    put(
        LOOKUP,
        "unreflectGetter unreflectSetter unreflectVarHandle ensureInitialized",
        new Initialise(0));
    put("sun/misc/Unsafe", "staticFieldBase allocateInstance", new Initialise(0));
  }

  private void pipelineOnly() {
    replace("org/xerial/snappy/Snappy", "getNativeLibraryVersion", HOOKS + "Machine");
    replace(
        "java/net/URL",
        "openStream openConnection()Ljava/net/URLConnection;",
        "dev/tidemark/determinism/load/JarUrls");
    String manifestLines = "dev/tidemark/determinism/load/ManifestLines";
    replace("java/util/jar/Manifest", "read(Ljava/io/InputStream;)V", manifestLines);
    put("java/util/jar/Manifest", "<init>(Ljava/io/InputStream;)V", new Surround(manifestLines));
    for (String type : List.of("ThreadLocal", "InheritableThreadLocal")) {
      replace("java/lang/" + type, "get set remove", HOOKS + "TaskLocals");
    }
    put(THREAD, "yield onSpinWait", new Replace(HOOKS + "Waits", "spin"));
    replace(THREAD, "join()V", HOOKS + "Submission");
    replace("java/util/concurrent/CountDownLatch", "await()V", HOOKS + "Submission");
    put("java/lang/Object", "wait()V", new Replace(HOOKS + "Submission", "waitOn"));
    String settings = HOOKS + "Settings";
    replace(SYSTEM, "getProperty setProperty clearProperty setProperties", settings);
    replace("java/lang/Boolean", "getBoolean", settings);
    replace("java/lang/Integer", "getInteger", settings);
    replace("java/lang/Long", "getLong", settings);
    String machine = HOOKS + "Machine";
    replace(JVM, "addShutdownHook", machine);
    replace("java/lang/ProcessHandle", "pid", machine);
    put(THREAD, "getId threadId", new Replace(machine, "getId"));
    replace("java/util/random/RandomGenerator", "getDefault of", machine);
    String factory = "java/util/random/RandomGeneratorFactory";
    replace(factory, "create()Ljava/util/random/RandomGenerator;", machine);
    put(factory, "of", new Replace(machine, "factoryOf"));
    put(factory, "getDefault", new Replace(machine, "defaultFactory"));
    replace(JVM, "version", machine);
    replace("java/nio/file/Path", "toAbsolutePath toUri", machine);
    replace("java/lang/StackWalker", "walk forEach", HOOKS + "Stacks");
    replace(SYSTEM, "console", HOOKS + "Machine");
    put(SYSTEM, "inheritedChannel", new Ask(Action.READ_CONSOLE));
  }

  private void inspection() {
    Ask ask = new Ask(Action.INSPECT_JVM);
    put(THREAD, "activeCount enumerate getAllStackTraces", ask);
    put("java/lang/ThreadGroup", "activeCount activeGroupCount enumerate", ask);
    put("java/lang/ProcessHandle", "allProcesses children descendants info of parent", ask);
    String runtimeBean = "java/lang/management/RuntimeMXBean";
    replace(
        runtimeBean, "getInputArguments getVmName getVmVendor getVmVersion", HOOKS + "Management");
    replace(
        "java/lang/management/ManagementFactory", "getPlatformMBeanServer", HOOKS + "Management");
    replace(runtimeBean, "getPid getName", HOOKS + "Machine");
    put(
        runtimeBean,
        "getBootClassPath getClassPath getLibraryPath getSpecVersion getStartTime"
            + " getSystemProperties getUptime",
        ask);
    put(
        "java/lang/management/ManagementFactory",
        "getClassLoadingMXBean getCompilationMXBean getGarbageCollectorMXBeans getMemoryMXBean"
            + " getMemoryPoolMXBeans getOperatingSystemMXBean"
            + " getPlatformMXBean getPlatformMXBeans getThreadMXBean getMemoryManagerMXBeans",
        ask);
  }

  private void globalState() {
    Save save = new Save();
    for (String type : "Authenticator CookieHandler ProxySelector ResponseCache".split(" ", -1)) {
      put("java/net/" + type, "setDefault", save);
    }
    put("java/beans/Introspector", "getBeanInfo setBeanInfoSearchPath", save);
    put("java/beans/PropertyEditorManager", "setEditorSearchPath", save);
    replace("java/beans/PropertyEditorManager", "registerEditor", HOOKS + "Globals");
    put("java/lang/ThreadGroup", "setMaxPriority", save);
    put("java/net/URLConnection", "setDefaultAllowUserInteraction setDefaultUseCaches", save);
    put("java/security/Provider", "clear put putAll putIfAbsent remove replace setProperty", save);
    put("javax/imageio/ImageIO", "setUseCache", save);
    put("javax/management/MBeanServerFactory", "createMBeanServer", save);
    for (String kind : List.of("", "Console", "Stream")) {
      put("java/util/logging/" + kind + "Handler", "setFilter setFormatter setLevel", save);
    }
    put("java/net/HttpURLConnection", "setFollowRedirects", save);
    put("java/security/Security", "addProvider insertProviderAt removeProvider", save);
    put(
        "java/sql/DriverManager",
        "drivers getConnection getDriver getDrivers registerDriver setLoginTimeout setLogWriter",
        save);
    put("java/rmi/server/UID", "<init>()V", save);
    put("java/util/logging/LogRecord", "<init>", save);
    put("java/util/ResourceBundle", "getBundle", save);
    put(
        "java/util/logging/Logger",
        "addHandler removeHandler setFilter setLevel setUseParentHandlers",
        save);
    put("java/util/logging/LogManager", "readConfiguration reset updateConfiguration", save);
    put(
        "javax/net/ssl/HttpsURLConnection",
        "setDefaultHostnameVerifier setDefaultSSLSocketFactory",
        save);
    put("javax/net/ssl/SSLContext", "setDefault", save);
    put("javax/security/auth/login/Configuration", "setConfiguration", save);
    put(SYSTEM, "setIn", save);
    put(THREAD, "setDefaultUncaughtExceptionHandler", save);
    put(
        "java/security/Security",
        "getProperty",
        new Replace(HOOKS + "Settings", "getSecurityProperty"));
    put(
        "java/security/Security",
        "setProperty",
        new Replace(HOOKS + "Settings", "setSecurityProperty"));

    // All of Flink's that a job can reach, by a scan of its jars for writes to static fields.
    String flink = "org/apache/flink/";
    put(flink + "api/common/io/FileInputFormat", "registerInflaterInputStreamFactory", save);
    put(flink + "api/java/typeutils/TypeExtractor", "registerFactory", save);
    put(flink + "configuration/GlobalConfiguration", "setStandardYaml", save);
    put(flink + "core/fs/FileSystem", "initialize", save);
    put(
        flink + "streaming/api/environment/StreamExecutionEnvironment",
        "setDefaultLocalParallelism",
        save);
    put(flink + "api/java/ExecutionEnvironment", "setDefaultLocalParallelism", save);
    put("com/esotericsoftware/minlog/Log", "set setLogger NONE ERROR WARN INFO DEBUG TRACE", save);

    Ask forGood = new Ask(Action.CHANGE_JVM);
    put("java/io/ObjectInputFilter$Config", "setSerialFilter setSerialFilterFactory", forGood);
    put("java/net/URL", "setURLStreamHandlerFactory", forGood);
    put("java/net/URLConnection", "setContentHandlerFactory setFileNameMap", forGood);
    put("java/security/Policy", "setPolicy", forGood);
    put("java/time/zone/ZoneRulesProvider", "registerProvider", forGood);
    put(SYSTEM, "setSecurityManager", forGood);

    put(LOOKUP, "defineClass", new Spoil("it defines classes as it runs"));
  }

  /** Logging is not reset, so what it keeps is put back, or else it is loaded afresh. */
  private void logging() {
    String log4j = "org/apache/logging/log4j/";
    put("org/slf4j/MarkerFactory", "getIMarkerFactory getMarker", new Save());
    put(log4j + "MarkerManager", "clear getMarker", new Save());
    put(log4j + "Level", "forName", new Save());
    Spoil spoil = new Spoil("it configures its logging as it runs");
    String setters =
        "addAppender addFilter detachAppender removeAllAppenders removeAppender setAdditive setAdditivity setLevel";
    for (String owner :
        List.of(
            "ch/qos/logback/classic/Logger",
            "org/apache/log4j/Category",
            "org/apache/log4j/Logger",
            log4j + "core/Logger",
            log4j + "core/config/LoggerConfig")) {
      put(owner, setters, spoil);
    }
    for (String kind : List.of("Basic", "Property", "xml/DOM")) {
      put(
          "org/apache/log4j/" + kind + "Configurator",
          "configure doConfigure resetConfiguration",
          spoil);
    }
    for (String owner : List.of("LogManager", "Hierarchy", "spi/LoggerRepository")) {
      put("org/apache/log4j/" + owner, "resetConfiguration setThreshold shutdown", spoil);
    }
    put(log4j + "core/config/Configuration", "addAppender addFilter addLogger removeLogger", spoil);
    put(
        log4j + "core/LoggerContext",
        "reconfigure setConfigLocation setConfiguration updateLoggers",
        spoil);
    put(
        log4j + "core/config/Configurator",
        "initialize reconfigure setAllLevels setLevel setRootLevel",
        spoil);
  }

  private void withoutPatch() {
    replace(SYSTEM, "currentTimeMillis nanoTime", RUNTIME + "Clocks");
    replace("java/time/Instant", "now()Ljava/time/Instant;", RUNTIME + "Clocks");
    for (String type : new String[] {"Collection", "List", "Set"}) {
      replace("java/util/" + type, "parallelStream", HOOKS + "Streams");
    }
    replace("java/lang/Math", "random", RUNTIME + "Dice");
    replace("java/util/UUID", "randomUUID", RUNTIME + "Dice");
    put(THREAD, "start", new Replace(HOOKS + "Machine", "start"));
    put(SYSTEM, "exit", new Ask(Action.EXIT));
    put(JVM, "exit halt", new Ask(Action.EXIT));
    put(JVM, "exec", new Ask(Action.START_PROCESS));
    put("java/lang/ProcessBuilder", "start", new Ask(Action.START_PROCESS));
    put(SYSTEM, "load loadLibrary", new Ask(Action.LOAD_NATIVE_CODE));
    put("java/util/Random", "<init>()V", new Replace(RUNTIME + "Dice", "seedOr"));
  }

  private void replace(String owner, String methods, String target) {
    for (String method : methods.split(" ", -1)) {
      put(owner, method, new Replace(target, nameOf(method)));
    }
  }

  /** A method named without its descriptor stands for all of its overloads. */
  private void put(String owner, String methods, Change change) {
    for (String method : methods.split(" ", -1)) {
      changes.put(owner + "." + method, change);
      methodNames.add(nameOf(method));
    }
  }

  private static String nameOf(String method) {
    int descriptor = method.indexOf('(');
    return descriptor < 0 ? method : method.substring(0, descriptor);
  }

  @Nullable Change of(String owner, String name, String descriptor) {
    if (!mayChange(name)) {
      return null;
    }
    if (asksHashes && name.equals("hashCode") && descriptor.equals("()I")) {
      return owner.equals("java/lang/String") ? null : new AskHash();
    }
    String method = owner + "." + name;
    Change change = changes.get(method);
    return change != null ? change : changes.get(method + descriptor);
  }

  boolean asksHashes() {
    return asksHashes;
  }

  boolean mayChange(String methodName) {
    return methodNames.contains(methodName);
  }
}
