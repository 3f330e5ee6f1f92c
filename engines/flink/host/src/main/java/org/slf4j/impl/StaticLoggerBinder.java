package org.slf4j.impl;

import dev.tidemark.flink.log.HostLogger;
import org.slf4j.ILoggerFactory;

/** SLF4J 1.7 finds its binding by this name. A job gets the cluster's, whatever its jars hold. */
public final class StaticLoggerBinder {
  private static final StaticLoggerBinder SINGLETON = new StaticLoggerBinder();

  private StaticLoggerBinder() {}

  public static StaticLoggerBinder getSingleton() {
    return SINGLETON;
  }

  /** It keeps no logger, since a job may make one for each key, and the host outlives a trial. */
  public ILoggerFactory getLoggerFactory() {
    return HostLogger::new;
  }

  public String getLoggerFactoryClassStr() {
    return HostLogger.class.getName();
  }
}
