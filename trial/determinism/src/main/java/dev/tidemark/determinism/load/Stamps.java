package dev.tidemark.determinism.load;

/** What a pipeline is not shown of its jars, because a rebuild would change it. */
public interface Stamps {
  /** Shows everything. */
  Stamps NONE = new Stamps() {};

  default byte[] without(String entry, byte[] content) {
    return content;
  }

  /** Whether that result stands for a file of which nothing is shown. */
  default boolean isRemoved(byte[] shown) {
    return false;
  }

  /** Whether a manifest may be shown without some of its lines. */
  default boolean hidesLines() {
    return false;
  }

  /** Whether a manifest is shown without its line of this name. */
  default boolean hidesLine(String name) {
    return false;
  }
}
