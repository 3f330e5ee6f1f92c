package dev.tidemark.determinism.load;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Changes the code of a team's own classes as they are loaded, and none of their members. */
public interface ClassEditor {
  /**
   * @param others gives the file of any class that the code can see, by its internal name
   */
  byte[] edit(byte[] classFile, Function<String, byte @Nullable []> others);
}
