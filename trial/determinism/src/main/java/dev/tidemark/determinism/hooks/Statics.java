package dev.tidemark.determinism.hooks;

import dev.tidemark.determinism.runtime.Control;
import dev.tidemark.determinism.runtime.PipelineLoader;
import dev.tidemark.determinism.runtime.ResettingLoader;
import dev.tidemark.determinism.runtime.Troubles;
import java.io.IOException;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Class initialisation that can be undone.
 *
 * <p>A class with static state has its initialiser moved to an ordinary method, which runs on first
 * use as the JVM would run it. {@link #reset} blanks the fields of every class that has run, so the
 * next use runs it again. The class itself stays loaded and compiled.
 */
public final class Statics {
  /** The former {@code <clinit>}. */
  public static final String RUN = "tidemark$run";

  /** Gives every static field its default, and marks the class as not initialised. */
  public static final String CLEAR = "tidemark$clear";

  /** Ends the name of the generated class that holds an interface's static state. */
  public static final String COMPANION_SUFFIX = "$$Statics";

  private static final int MOST_CAUSES = 32;
  private static final StackWalker CALLERS =
      StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

  private record Initialiser(Class<?> type, boolean isEnum, MethodHandle run, MethodHandle clear) {}

  private static final ClassValue<Initialiser> INITIALISERS =
      new ClassValue<>() {
        @Override
        protected Initialiser computeValue(Class<?> type) {
          try {
            MethodHandles.Lookup lookup =
                MethodHandles.privateLookupIn(type, MethodHandles.lookup());
            MethodType nothing = MethodType.methodType(void.class);
            return new Initialiser(
                type,
                type.isEnum(),
                lookup.findStatic(type, RUN, nothing),
                lookup.findStatic(type, CLEAR, nothing));
          } catch (ReflectiveOperationException e) {
            throw new LinkageError("Cannot initialise " + type.getName(), e);
          }
        }
      };

  private static final List<Initialiser> initialised = new ArrayList<>();

  /**
   * Those of the engine's libraries. What the engine has cached decides whether and when they run,
   * so they draw nothing from the trial.
   */
  private static final List<Initialiser> ofEngine = new ArrayList<>();

  private static final Set<Class<?>> failed = new HashSet<>();
  private static final AtomicInteger generation = new AtomicInteger();

  private static volatile String latestSpoiler = "";

  /** The names of the pipeline's classes whose initialisers have begun and not ended. */
  private static final List<String> initialising = new CopyOnWriteArrayList<>();

  private Statics() {}

  /** Called by a class's guard when the class is used and is not initialised. */
  public static void initialise(Class<?> type) {
    if (type.getClassLoader() instanceof PipelineLoader) {
      String name = type.getName().replace(COMPANION_SUFFIX, "");
      initialising.add(name);
      try {
        run(enrol(type, initialised));
      } finally {
        initialising.remove(name);
      }
      return;
    }

    Control.enterRepeatedInitialiser(type.getName());
    try {
      run(enrol(type, ofEngine));
    } finally {
      Control.resume();
    }
  }

  private static void run(Initialiser initialiser) {
    try {
      initialiser.run().invokeExact();
    } catch (Throwable thrown) {
      fail(initialiser);
      throw thrown instanceof Error error ? error : new ExceptionInInitializerError(thrown);
    }
  }

  static boolean isInitialising(String className) {
    return initialising.contains(className);
  }

  private static synchronized Initialiser enrol(Class<?> type, List<Initialiser> among) {
    if (!failed.isEmpty() && failed.contains(type)) {
      throw new NoClassDefFoundError("Could not initialize class " + type.getName());
    }
    Control.suspend();
    try {
      Initialiser initialiser = INITIALISERS.get(type);
      among.add(initialiser);
      return initialiser;
    } finally {
      Control.resume();
    }
  }

  private static synchronized void fail(Initialiser initialiser) {
    failed.add(initialiser.type());
    clear(initialiser);
  }

  /** Leaves every class as a new JVM would have it. */
  public static synchronized void reset() {
    resetTo(0);
    initialising.clear();
    undo(ofEngine, 0);
  }

  /** Undoes the initialisers of the classes whose names end so. */
  public static synchronized void forget(String nameEnding) {
    for (List<Initialiser> begun : List.of(initialised, ofEngine)) {
      begun.stream()
          .filter(each -> each.type().getName().endsWith(nameEnding))
          .forEach(Statics::clear);
    }
  }

  /** A point to which {@link #resetTo} can return. */
  public static synchronized int mark() {
    return initialised.size();
  }

  /** Undoes the pipeline's initialisers that have begun since the mark. */
  public static synchronized void resetTo(int mark) {
    undo(initialised, mark);
  }

  private static void undo(List<Initialiser> begun, int mark) {
    while (begun.size() > mark) {
      Initialiser last = begun.remove(begun.size() - 1);
      clear(last);
      if (!failed.isEmpty()) {
        failed.remove(last.type());
      }
    }
  }

  private static void clear(Initialiser initialiser) {
    Class<?> type = initialiser.type();
    try {
      initialiser.clear().invokeExact();
      if (initialiser.isEnum()) {
        JdkFields.forgetConstants(type);
      }
    } catch (Throwable thrown) {
      spoil(type.getName() + " could not be reset");
    }
  }

  /** Declares the classes now loaded unfit for another trial, which then loads its own. */
  public static void spoil(String reason) {
    latestSpoiler = reason;
    generation.incrementAndGet();
  }

  /** The reason given to the latest {@link #spoil}. */
  public static String latestSpoiler() {
    return latestSpoiler;
  }

  /** Rises at each {@link #spoil}. */
  public static int generation() {
    return generation.get();
  }

  /** A real initialiser threw. If the machine was the cause, the JVM will not try it again. */
  public static void initialiserFailed(Throwable thrown) {
    if (thrown instanceof VirtualMachineError) {
      spoil("an initialiser ran out of stack or memory");
      Troubles.caught(thrown);
    } else if (!(CALLERS.getCallerClass().getClassLoader() instanceof PipelineLoader)
        && lackedFileOrLibrary(thrown)) {
      Troubles.note(thrown);
    }
  }

  /** Other initialisers of an engine fail on every machine, as those for an absent library do. */
  private static boolean lackedFileOrLibrary(Throwable thrown) {
    return Stream.iterate(thrown, Objects::nonNull, Throwable::getCause)
        .limit(MOST_CAUSES)
        .anyMatch(cause -> cause instanceof IOException || cause instanceof UnsatisfiedLinkError);
  }

  /** Reflection reaches static fields without passing a guard, so it comes here first. */
  public static void beforeAccess(@Nullable Object fieldOrClass) {
    if (fieldOrClass instanceof Field field) {
      if (Modifier.isStatic(field.getModifiers())) {
        beforeAccess(field.getDeclaringClass());
        StaticUses.reflected(field);
      }
    } else if (fieldOrClass instanceof Class<?> type
        && type.getClassLoader() instanceof ResettingLoader loader) {
      loader.initialise(type);
    }
  }

  /** The field that holds the value of {@code field}, with its class initialised. */
  public static Field readable(Field field) {
    beforeAccess(field);
    return holderOf(field);
  }

  /** The same, but the class stays as it is. */
  public static Field holderOf(Field field) {
    Class<?> owner = field.getDeclaringClass();
    if (!owner.isInterface() || !(owner.getClassLoader() instanceof PipelineLoader)) {
      return field;
    }
    try {
      return Class.forName(owner.getName() + COMPANION_SUFFIX, false, owner.getClassLoader())
          .getField(field.getName());
    } catch (ClassNotFoundException | NoSuchFieldException constant) {
      return field;
    }
  }

  /** Stands for the one-argument {@code Class.forName}, called from {@code caller}. */
  public static Class<?> forName(String name, Class<?> caller) throws ClassNotFoundException {
    return forName(name, true, caller.getClassLoader());
  }

  /** A library that asks its own loader for one of the commit's classes must not get tied to it. */
  public static Class<?> forName(String name, boolean initialise, @Nullable ClassLoader loader)
      throws ClassNotFoundException {
    if (!initialise && loader instanceof PipelineLoader pipeline) {
      return pipeline.named(name);
    }
    ClassLoader entry = loader instanceof PipelineLoader pipeline ? pipeline.entryLoader() : loader;
    Class<?> type = Class.forName(name, initialise, entry);
    if (initialise) {
      beforeAccess(type);
    }
    return type;
  }
}
