package dev.tidemark.determinism.load;

import dev.tidemark.determinism.rewrite.KnownLibraries;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One commit's jars, and the loaders that it keeps for as long as they are fit for another trial.
 */
public final class CommitCode implements AutoCloseable {
  public static final List<String> EVERY_NAME = List.of("");

  private static final int KEPT_LIBRARY_LAYERS = 4;

  /** Most recently used first. */
  private static final Deque<LibraryLayer> KEPT = new ArrayDeque<>();

  private final ClassPath classPath;
  private final ClassLoader parent;
  private final String ownPrefix;
  private List<String> parentFirst = EVERY_NAME;
  private boolean isOlder;
  private @Nullable CommitLayer layer;
  private @Nullable ClassEditor editor;

  /**
   * @param ownPrefix see {@link KnownLibraries#isJobsOwn}
   */
  public CommitCode(List<Path> jars, ClassLoader parent, String ownPrefix) {
    this.ownPrefix = ownPrefix;
    this.classPath = new ClassPath(jars);
    this.parent = parent;
  }

  private CommitCode(CommitCode original, ClassEditor editor) {
    classPath = original.classPath;
    parent = original.parent;
    ownPrefix = original.ownPrefix;
    parentFirst = original.parentFirst;
    this.editor = editor;
  }

  /** The same jars in loaders of their own. Closing either closes the jars of both. */
  public CommitCode editedBy(ClassEditor other) {
    return new CommitCode(this, other);
  }

  /** For any other name, a class in the jars goes before the parent's. */
  public void askParentFirstFor(List<String> prefixes) {
    parentFirst = prefixes;
  }

  /** Says whether the jars were built for an older release than the parent has. */
  public void builtForAnOlderHost(boolean older) {
    isOlder = older;
  }

  public void hide(Stamps stamps) {
    classPath.hide(stamps);
  }

  public void ofUser(List<Path> jars) {
    classPath.ofUser(jars);
  }

  /** The loader for the trial that is about to start. */
  public ClassLoader loaderForTrial() {
    return loaderApartFrom(null);
  }

  /** The same, for code that runs beside another's. They share no class of a library either. */
  public ClassLoader loaderBeside(CommitCode other) {
    synchronized (KEPT) {
      return loaderApartFrom(Objects.requireNonNull(other.layer).libraries());
    }
  }

  private ClassLoader loaderApartFrom(@Nullable LibraryLayer taken) {
    synchronized (KEPT) {
      KEPT.removeIf(LibraryLayer::isSpoiled);
      if (layer == null || layer.libraries() == taken || !layer.libraries().serve(layer)) {
        release();
        layer = new CommitLayer(classPath, suitableLibraries(taken), ownPrefix, editor);
        layer.libraries().serve(layer);
      }
      KEPT.remove(layer.libraries());
      KEPT.addFirst(layer.libraries());
      if (KEPT.size() > KEPT_LIBRARY_LAYERS) {
        KEPT.removeLast();
      }
      return layer;
    }
  }

  /** Whether the latest trial has left its loader unfit for another. */
  public boolean isSpoiled() {
    synchronized (KEPT) {
      return layer != null && layer.libraries().isSpoiled();
    }
  }

  private LibraryLayer suitableLibraries(@Nullable LibraryLayer taken) {
    for (LibraryLayer kept : KEPT) {
      if (kept != taken
          && kept.getParent() == parent
          && kept.parentFirst.equals(parentFirst)
          && (kept.returnTypes != null) == isOlder
          && kept.ownPrefix.equals(LibraryLayer.amongLibraries(ownPrefix))
          && kept.suits(classPath)) {
        return kept;
      }
    }
    return new LibraryLayer(parent, parentFirst, isOlder, LibraryLayer.amongLibraries(ownPrefix));
  }

  private void release() {
    if (layer != null && !layer.libraries().release(layer)) {
      KEPT.remove(layer.libraries());
    }
    layer = null;
  }

  @Override
  public void close() {
    synchronized (KEPT) {
      release();
    }
    classPath.close();
  }
}
