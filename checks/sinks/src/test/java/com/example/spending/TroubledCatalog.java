package com.example.spending;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.CommitStateUnknownException;
import org.apache.iceberg.hadoop.HadoopCatalog;
import org.jspecify.annotations.Nullable;

/**
 * A real catalog whose second commit is slow, or gets no reply and lands just before the next one.
 */
public final class TroubledCatalog extends HadoopCatalog {
  /** If set, the slow commit takes two of its permits that were not there when it began. */
  static volatile @Nullable Semaphore awaited;

  /** For each wait on the job, which takes some seconds on an idle machine. */
  static final Duration DEADLINE = Duration.ofMinutes(5);

  private static final AtomicInteger COMMITS = new AtomicInteger();
  private static final AtomicReference<TableMetadata> ON_ITS_WAY = new AtomicReference<>();

  @Override
  protected TableOperations newTableOps(TableIdentifier table) {
    TableOperations real = super.newTableOps(table);
    return (TableOperations)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {TableOperations.class},
            (self, method, arguments) -> {
              if (method.getName().equals("commit")) {
                beforeCommit(super.newTableOps(table), (TableMetadata) arguments[1]);
              }
              try {
                return method.invoke(real, arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            });
  }

  private static void beforeCommit(TableOperations server, TableMetadata next)
      throws InterruptedException {
    TableMetadata late = ON_ITS_WAY.getAndSet(null);
    if (late != null) {
      server.commit(server.current(), late);
    }
    if (COMMITS.incrementAndGet() != 2) {
      return;
    }
    Semaphore permits = awaited;
    if (permits == null) {
      ON_ITS_WAY.set(next);
      throw new CommitStateUnknownException(new IllegalStateException("no reply"));
    }
    permits.drainPermits();
    if (!permits.tryAcquire(2, DEADLINE.toSeconds(), TimeUnit.SECONDS)) {
      // The job would take an exception for a failed commit, and restart.
      System.out.println("two further checkpoints did not begin within " + DEADLINE);
      Runtime.getRuntime().halt(1);
    }
  }
}
