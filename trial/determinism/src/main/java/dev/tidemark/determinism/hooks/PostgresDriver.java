package dev.tidemark.determinism.hooks;

import dev.tidemark.determinism.runtime.Control;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Properties;
import java.util.concurrent.atomic.AtomicReference;

/**
 * What a job's own PostgreSQL driver tells the engine that hosts it. Where the engine has no
 * database, nobody listens, and the driver's socket is refused like any other.
 */
public final class PostgresDriver {
  /** An engine's side. The statements are the driver's. */
  public interface Listener {
    /** Returns the settings with which the driver is to connect. */
    Properties connects(Properties settings, Class<?> driver);

    void addsToBatch(Object statement);

    void clearsBatch(Object statement);

    void executesBatch(Object statement);

    void executesOnce(Object statement);
  }

  /** A server's supervisor, and the socket on which it listens. */
  public record Server(Process process, Path socket) {}

  /** Each Flink release has classes of its own, and they all share one server. */
  public static final AtomicReference<Optional<Server>> SERVER =
      new AtomicReference<>(Optional.empty());

  private static final String LISTENER = "dev.tidemark.flink.jdbc.postgres.DriverCalls";

  private static final ClassValue<Optional<Listener>> LISTENERS =
      new ClassValue<>() {
        @Override
        protected Optional<Listener> computeValue(Class<?> driver) {
          return listenerIn(driver.getClassLoader());
        }
      };

  private PostgresDriver() {}

  private static Optional<Listener> listenerIn(ClassLoader job) {
    Control.suspend();
    try {
      return Optional.of(
          Class.forName(LISTENER, true, job)
              .asSubclass(Listener.class)
              .getConstructor()
              .newInstance());
    } catch (ReflectiveOperationException noDatabase) {
      return Optional.empty();
    } finally {
      Control.resume();
    }
  }

  public static Properties connects(Properties settings, Class<?> driver) {
    return LISTENERS.get(driver).map(engine -> engine.connects(settings, driver)).orElse(settings);
  }

  public static void addsToBatch(Object statement) {
    LISTENERS.get(statement.getClass()).ifPresent(engine -> engine.addsToBatch(statement));
  }

  public static void clearsBatch(Object statement) {
    LISTENERS.get(statement.getClass()).ifPresent(engine -> engine.clearsBatch(statement));
  }

  public static void executesBatch(Object statement) {
    LISTENERS.get(statement.getClass()).ifPresent(engine -> engine.executesBatch(statement));
  }

  public static void executesOnce(Object statement) {
    LISTENERS.get(statement.getClass()).ifPresent(engine -> engine.executesOnce(statement));
  }
}
