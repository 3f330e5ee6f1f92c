package dev.tidemark.determinism.runtime;

/** A class loader, some of whose classes lose their static state at each trial and restart. */
public interface ResettingLoader {
  /** Runs the class's initialiser if it has not run since the last reset. */
  void initialise(Class<?> type);
}
