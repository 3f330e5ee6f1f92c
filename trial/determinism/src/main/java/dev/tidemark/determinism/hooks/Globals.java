package dev.tidemark.determinism.hooks;

import dev.tidemark.determinism.runtime.Control;
import java.beans.Introspector;
import java.beans.PropertyEditorManager;
import java.net.Authenticator;
import java.net.CookieHandler;
import java.net.HttpURLConnection;
import java.net.ProxySelector;
import java.net.ResponseCache;
import java.net.URLConnection;
import java.rmi.server.UID;
import java.security.NoSuchAlgorithmException;
import java.security.Provider;
import java.security.Security;
import java.sql.DriverManager;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.ResourceBundle;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.logging.Level;
import java.util.logging.LogRecord;
import java.util.stream.Stream;
import javax.imageio.ImageIO;
import javax.management.MBeanServer;
import javax.management.MBeanServerFactory;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.security.auth.login.Configuration;
import org.jspecify.annotations.Nullable;

/**
 * The static state of the JDK and of an engine that a pipeline can change. Before the first change
 * to each part, that part is saved, and it is put back when the simulated process ends.
 */
public final class Globals {
  private static final String LOGGERS = "java/util/logging/Logger";
  private static final Map<String, Runnable> UNDO = new LinkedHashMap<>();
  private static @Nullable ClassLoader driversOf;

  private Globals() {}

  /** Called before a method of {@code owner}, an internal name, that changes static state. */
  public static synchronized void beforeChange(String owner) {
    if (owner.equals("java/util/logging/LogManager")) {
      beforeChange(LOGGERS);
    }
    String part = owner.matches("java/util/logging/.*Handler") ? LOGGERS : owner;
    if (Control.isControlled() && !UNDO.containsKey(part)) {
      Control.suspend();
      try {
        UNDO.put(
            part,
            part.startsWith("java")
                ? save(part.substring(part.lastIndexOf('/') + 1))
                : StaticFields.save(part.replace('/', '.')));
      } finally {
        Control.resume();
      }
    }
    if (part.equals("java/sql/DriverManager") && Control.isControlled()) {
      findDriversOf(Thread.currentThread().getContextClassLoader());
    }
  }

  /**
   * The JDK looks for drivers once, but each release of a job has a process, and drivers, of its
   * own. The harness may have made it look before any of them.
   */
  private static void findDriversOf(ClassLoader release) {
    if (driversOf != release) {
      JdkFields.setFalse(DriverManager.class, "driversInitialized");
    }
    driversOf = release;
  }

  /** Undoes every change since the last reset, the latest part first. */
  public static synchronized void reset() {
    new ArrayDeque<>(UNDO.values()).descendingIterator().forEachRemaining(Runnable::run);
    UNDO.clear();
  }

  /** Stands for the method of that name in {@link PropertyEditorManager}. */
  public static synchronized void registerEditor(Class<?> type, @Nullable Class<?> editor) {
    if (Control.isControlled()) {
      UNDO.put("editor of " + type, () -> PropertyEditorManager.registerEditor(type, null));
    }
    PropertyEditorManager.registerEditor(type, editor);
  }

  private static Runnable save(String owner) {
    return switch (owner) {
      case "Authenticator" -> restore(Authenticator.getDefault(), Authenticator::setDefault);
      case "Configuration" -> () -> Configuration.setConfiguration(null);
      case "CookieHandler" -> restore(CookieHandler.getDefault(), CookieHandler::setDefault);
      case "DriverManager" ->
          all(
              Globals::forgetDrivers,
              restore(DriverManager.getLoginTimeout(), DriverManager::setLoginTimeout),
              restore(DriverManager.getLogWriter(), DriverManager::setLogWriter));
      case "HttpURLConnection" ->
          restore(HttpURLConnection.getFollowRedirects(), HttpURLConnection::setFollowRedirects);
      case "HttpsURLConnection" -> saveHttps();
      case "ImageIO" -> restore(ImageIO.getUseCache(), ImageIO::setUseCache);
      case "Introspector" ->
          all(
              Introspector::flushCaches,
              restore(Introspector.getBeanInfoSearchPath(), Introspector::setBeanInfoSearchPath));
      case "LogManager" -> JavaLogging::rereadProperties;
      case "LogRecord" -> rewindLogRecords();
      case "Logger" -> all(rewindLogRecords(), JavaLogging.saveLoggers());
      case "MBeanServerFactory" ->
          restore(MBeanServerFactory.findMBeanServer(null), Globals::keepOnlyServers);
      case "PropertyEditorManager" ->
          restore(
              PropertyEditorManager.getEditorSearchPath(),
              PropertyEditorManager::setEditorSearchPath);
      case "Provider" ->
          all(
              Stream.of(Security.getProviders())
                  .map(Globals::saveEntries)
                  .toArray(Runnable[]::new));
      case "ProxySelector" -> restore(ProxySelector.getDefault(), ProxySelector::setDefault);
      case "ResourceBundle" -> Globals::forgetBundles;
      case "ResponseCache" -> restore(ResponseCache.getDefault(), ResponseCache::setDefault);
      case "SSLContext" -> restore(defaultSslContext(), SSLContext::setDefault);
      case "Security" -> restore(Security.getProviders(), Globals::setProviders);
      case "System" -> restore(System.in, System::setIn);
      case "Thread" ->
          restore(
              Thread.getDefaultUncaughtExceptionHandler(),
              Thread::setDefaultUncaughtExceptionHandler);
      case "ThreadGroup" -> {
        ThreadGroup group = Thread.currentThread().getThreadGroup();
        yield restore(group.getMaxPriority(), group::setMaxPriority);
      }
      case "UID" -> rewindUids();
      case "URLConnection" ->
          all(
              Globals::forgetCachingByProtocol,
              restore(
                  URLConnection.getDefaultAllowUserInteraction(),
                  URLConnection::setDefaultAllowUserInteraction));
      default -> throw new IllegalArgumentException("No way to save the state of " + owner);
    };
  }

  private static <T extends @Nullable Object> Runnable restore(T value, Consumer<T> setter) {
    return () -> setter.accept(value);
  }

  private static Runnable all(Runnable... steps) {
    return () -> List.of(steps).forEach(Runnable::run);
  }

  /** A counter is rewound before its first use, so there is nothing to undo. */
  private static Runnable rewindLogRecords() {
    var unused = new LogRecord(Level.OFF, "initialises its class");
    if (JdkFields.read(LogRecord.class, "globalSequenceNumber") instanceof AtomicLong count) {
      count.set(0);
    }
    return () -> {};
  }

  private static Runnable rewindUids() {
    var unused = new UID((short) 0);
    JdkFields.setFalse(UID.class, "hostUniqueSet");
    JdkFields.setShort(UID.class, "lastCount", Short.MIN_VALUE);
    JdkFields.setLong(UID.class, "lastTime", 0);
    return () -> {};
  }

  private static Runnable saveEntries(Provider provider) {
    Map<Object, Object> saved = new HashMap<>(provider);
    return () -> {
      for (Object key : List.copyOf(provider.keySet())) {
        if (!saved.containsKey(key)) {
          provider.remove(key);
        }
      }
      saved.forEach(
          (key, value) -> {
            if (!value.equals(provider.get(key))) {
              provider.put(key, value);
            }
          });
    };
  }

  private static void keepOnlyServers(List<MBeanServer> kept) {
    MBeanServerFactory.findMBeanServer(null).stream()
        .filter(server -> !kept.contains(server))
        .forEach(MBeanServerFactory::releaseMBeanServer);
  }

  private static void forgetCachingByProtocol() {
    if (JdkFields.read(URLConnection.class, "defaultCaching") instanceof Map<?, ?> protocols) {
      protocols.clear();
    }
  }

  private static Runnable saveHttps() {
    var sockets = HttpsURLConnection.getDefaultSSLSocketFactory();
    var verifier = HttpsURLConnection.getDefaultHostnameVerifier();
    return () -> {
      HttpsURLConnection.setDefaultSSLSocketFactory(sockets);
      HttpsURLConnection.setDefaultHostnameVerifier(verifier);
    };
  }

  private static SSLContext defaultSslContext() {
    try {
      return SSLContext.getDefault();
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  private static void setProviders(Provider[] providers) {
    List.of(Security.getProviders()).forEach(added -> Security.removeProvider(added.getName()));
    List.of(providers).forEach(Security::addProvider);
  }

  /** The public methods let only a driver's own loader remove it, and never search twice. */
  private static void forgetDrivers() {
    driversOf = null;
    if (JdkFields.read(DriverManager.class, "registeredDrivers") instanceof Collection<?> drivers) {
      drivers.clear();
    }
    JdkFields.setFalse(DriverManager.class, "driversInitialized");
  }

  private static void forgetBundles() {
    if (JdkFields.read(ResourceBundle.class, "cacheList") instanceof Map<?, ?> bundles) {
      bundles.clear();
    }
  }
}
