package dev.tidemark.determinism.runtime;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The hashes that the pipeline asks for, and those by which an engine places its keys.
 *
 * <p>Classes, currencies and the JDK's enums outlive a trial in the JDK's own tables, so those
 * tables must see constant hashes. In a real JVM these are identity hashes. So while one of the
 * methods here runs, {@link #vary} salts them, unless it is a table that is asking.
 */
public final class AskedHashes {
  private static final int NOBODY = 0;
  private static final int THIS_PROCESS = 1;
  private static final int OTHER_PROCESS = 2;

  private static int asker;
  private static int sender;
  private static boolean manyProcesses;

  private AskedHashes() {}

  /** Says whether a record's sender may be in another process than its receiver. */
  public static void reset(boolean many) {
    asker = NOBODY;
    sender = THIS_PROCESS;
    manyProcesses = many;
  }

  /** A step is one task's, so senders in two processes take turns. */
  public static void nextStep() {
    sender = manyProcesses && sender == THIS_PROCESS ? OTHER_PROCESS : THIS_PROCESS;
  }

  /** Stands for {@code object.hashCode()}. */
  public static int of(Object object) {
    if (object instanceof String text) {
      return text.hashCode();
    }
    if (object instanceof Long number) {
      return number.hashCode();
    }
    if (asker != OTHER_PROCESS && object instanceof Enum<?> constant) {
      return here(Hashes.plain(constant), Hashes.isSalted(constant));
    }
    int before = enter();
    try {
      return object.hashCode();
    } finally {
      asker = before;
    }
  }

  /** The hash by which a record is sent to its key's task. */
  public static int ofSentKey(Object key) {
    if (key instanceof String || key instanceof Long) {
      return of(key);
    }
    int before = asker;
    asker = sender;
    try {
      return key.hashCode();
    } finally {
      asker = before;
    }
  }

  public static int identityHashCode(@Nullable Object object) {
    return object != null && Orders.isHashedByName(object)
        ? of(object)
        : Hashes.identityHashCode(object);
  }

  public static int hashCode(@Nullable Object object) {
    return object == null ? 0 : of(object);
  }

  public static int hashCode(@Nullable Object @Nullable [] objects) {
    return hash(objects);
  }

  /** As {@link Objects#hash}. */
  public static int hash(@Nullable Object @Nullable [] objects) {
    if (objects == null) {
      return 0;
    }
    int hash = 1;
    for (Object object : objects) {
      hash = 31 * hash + hashCode(object);
    }
    return hash;
  }

  public static int deepHashCode(@Nullable Object @Nullable [] objects) {
    int before = enter();
    try {
      return Arrays.deepHashCode(objects);
    } finally {
      asker = before;
    }
  }

  /** Begins a hash that the JDK computes, as it does a record's. Returns what to give to exit. */
  public static int enter() {
    int before = asker;
    asker = Math.max(before, THIS_PROCESS);
    return before;
  }

  /** Begins a hash that nobody has asked for. Returns what to give to exit. */
  static int leave() {
    int before = asker;
    asker = NOBODY;
    return before;
  }

  static boolean isAsked() {
    return asker != NOBODY;
  }

  /** Whether whoever called the collection that is being hashed must see constant hashes. */
  static boolean asksForConstants() {
    return asker == NOBODY || askingTable() == Services.Table.LONG_LIVED;
  }

  private static Services.Table askingTable() {
    Control.suspend();
    try {
      return Control.services().askingTable(asker == OTHER_PROCESS);
    } finally {
      Control.resume();
    }
  }

  public static int exit(int before, int hash) {
    asker = before;
    return hash;
  }

  /**
   * What the caller sees of an enum's or a class's hash.
   *
   * @param salted whether it already differs between one process and the next
   */
  static int vary(int hash, boolean salted) {
    int now = asker;
    if (now == NOBODY || (salted && now == THIS_PROCESS) || Control.trial() == null) {
      return hash;
    }
    Services.Table table = askingTable();
    if (table == Services.Table.LONG_LIVED) {
      return hash;
    }
    boolean elsewhere = now == OTHER_PROCESS && table == Services.Table.NONE;
    return elsewhere ? World.toHash(here(hash, salted)) : here(hash, salted);
  }

  private static int here(int hash, boolean salted) {
    World trial = salted ? null : Control.trial();
    return trial == null ? hash : World.toHash(hash + trial.salt());
  }
}
