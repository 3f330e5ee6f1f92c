package dev.tidemark.flink.jdbc.postgres;

import dev.tidemark.determinism.hooks.PostgresDriver;
import dev.tidemark.determinism.runtime.ClientFiles;
import dev.tidemark.flink.bind.RunningTask;
import dev.tidemark.flink.jdbc.tables.MainsTables;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.ArrayDeque;
import java.util.Properties;
import java.util.Set;
import javax.net.SocketFactory;

/** Hears from a job's own driver, and makes its sockets. The driver finds it by its name. */
public class DriverCalls extends SocketFactory implements PostgresDriver.Listener {
  /** The driver's own names for the parts of a URL. */
  private static final Set<String> ADDRESS = Set.of("PGHOST", "PGPORT", "PGDBNAME");

  /** The others are harmless, or bar a pass until they are assumed to be. */
  private static final Set<String> PASSED_ON =
      Set.of("stringtype", "currentSchema", "prepareThreshold");

  private static Postgres database() {
    RunningTask task = RunningTask.current();
    return task.binding(Postgres.Source.class).postgres(task.host());
  }

  /** A pool's timer runs outside any task too, but there a real socket would end the trial. */
  private static boolean isInMain() {
    return ClientFiles.mounted() != null;
  }

  @Override
  public Properties connects(Properties settings, Class<?> driver) {
    // With no table in the spec, the main method looks for its own address, and finds no server.
    if (isInMain() && MainsTables.offered().isEmpty()) {
      return settings;
    }
    Properties used = new Properties();
    for (String key : settings.stringPropertyNames()) {
      if (!isInMain()
          && !ADDRESS.contains(key)
          && !isDefault(key, settings.getProperty(key), driver)) {
        database().store.settings.put(key, settings.getProperty(key));
      }
      if (PASSED_ON.contains(key)) {
        used.setProperty(key, settings.getProperty(key));
      }
    }
    used.setProperty("PGHOST", "database");
    used.setProperty("PGPORT", "5432");
    used.setProperty("PGDBNAME", "trial");
    used.setProperty("user", "job");
    used.setProperty("sslmode", "disable");
    used.setProperty("gssEncMode", "disable");
    used.setProperty("socketFactory", DriverCalls.class.getName());
    return used;
  }

  /** An older data source spells out every default. */
  private static boolean isDefault(String key, String value, Class<?> driver) {
    try {
      Class<?> known =
          Class.forName(driver.getPackageName() + ".PGProperty", true, driver.getClassLoader());
      Object setting = known.getMethod("forName", String.class).invoke(null, key);
      return setting != null && value.equals(known.getMethod("getDefaultValue").invoke(setting));
    } catch (ReflectiveOperationException noSuchList) {
      return false;
    }
  }

  @Override
  public void addsToBatch(Object statement) {
    if (!isInMain()) {
      database().batches.add(statement, RunningTask.current());
    }
  }

  @Override
  public void clearsBatch(Object statement) {
    if (!isInMain() && RunningTask.currentOrNull() != null) {
      database().batches.take(statement, RunningTask.current());
    }
  }

  @Override
  public void executesBatch(Object statement) {
    if (!isInMain()) {
      Batches batches = database().batches;
      batches.begin(batches.take(statement, RunningTask.current()));
    }
  }

  @Override
  public void executesOnce(Object statement) {
    if (!isInMain()) {
      database().batches.begin(new ArrayDeque<>());
    }
  }

  @Override
  public Socket createSocket() throws IOException {
    return isInMain()
        ? new DriverSocket(MainsTables.offered().orElseThrow())
        : new DriverSocket(database(), RunningTask.current());
  }

  @Override
  public Socket createSocket(String host, int port) throws IOException {
    return createSocket();
  }

  @Override
  public Socket createSocket(String host, int port, InetAddress from, int fromPort)
      throws IOException {
    return createSocket();
  }

  @Override
  public Socket createSocket(InetAddress host, int port) throws IOException {
    return createSocket();
  }

  @Override
  public Socket createSocket(InetAddress host, int port, InetAddress from, int fromPort)
      throws IOException {
    return createSocket();
  }
}
