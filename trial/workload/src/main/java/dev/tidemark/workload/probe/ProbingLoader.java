package dev.tidemark.workload.probe;

import dev.tidemark.api.contract.SequentialModel;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Constructor;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Loads the classes of a model's organisation again, with {@link Probes}. Libraries are shared. */
public final class ProbingLoader extends ClassLoader {
  private static final Pattern ORGANISATION = Pattern.compile("([^.]+\\.){0,2}");

  /** Is told of each comparison. */
  public interface Listener {
    /**
     * @param gap the left side less the right one, which is 0 only if they are equal
     */
    void see(String place, double left, double right, double gap);
  }

  final Listener listener;
  private final String model;
  private final String organisation;
  private @Nullable Constructor<? extends SequentialModel> constructor;

  public ProbingLoader(String model, ClassLoader userCode, Listener listener) {
    super(userCode);
    this.model = model;
    this.listener = listener;
    organisation = ORGANISATION.matcher(model).results().findFirst().orElseThrow().group();
  }

  /** Such as {@code Limits.java:17}. */
  public static String lineOf(String place) {
    return place.substring(0, place.indexOf(' '));
  }

  public SequentialModel newModel() throws ReflectiveOperationException {
    if (constructor == null) {
      constructor = loadClass(model).asSubclass(SequentialModel.class).getConstructor();
    }
    return constructor.newInstance();
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    if (name.equals(Probes.class.getName())) {
      return Probes.class;
    }
    boolean own = organisation.isEmpty() ? !name.contains(".") : name.startsWith(organisation);
    if (!own || name.startsWith("dev.tidemark.api.")) {
      return super.loadClass(name, resolve);
    }
    Class<?> loaded = findLoadedClass(name);
    return loaded != null ? loaded : copyOf(name);
  }

  private Class<?> copyOf(String name) throws ClassNotFoundException {
    try (InputStream file = getParent().getResourceAsStream(name.replace('.', '/') + ".class")) {
      if (file == null) {
        throw new ClassNotFoundException(name);
      }
      byte[] code = ProbeInserter.probed(file.readAllBytes());
      return defineClass(name, code, 0, code.length);
    } catch (IOException e) {
      throw new ClassNotFoundException(name, e);
    }
  }
}
