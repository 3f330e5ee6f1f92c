package dev.tidemark.determinism.rewrite;

import dev.tidemark.determinism.hooks.Statics;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * What one class file says about its static state.
 *
 * @param staticFields every static field's name
 * @param state the static fields that an initialiser or later code gives a value
 * @param pure whether the state is immutable and computed from constants and {@code dependencies}
 * @param dependencies the classes that must be constant for this one to be
 * @param movable false if the JDK insists on a field being final, so that it cannot be reset
 * @param annotationValues for an annotation, the types of its members
 */
record Shape(
    String name,
    boolean isInterface,
    String superName,
    List<String> interfaces,
    Set<String> staticFields,
    List<StateField> state,
    boolean pure,
    Set<String> dependencies,
    boolean movable,
    boolean finalizes,
    Set<String> annotationValues,
    Shared shared,
    Map<String, InstanceField> instanceFields) {

  /** How an instance field could carry a race between two threads. */
  enum InstanceField {
    /** It is final, and its object is immutable or made for several threads. */
    SAFE,
    /** The same, but volatile. */
    VOLATILE,
    /** The same, but neither final nor volatile. */
    ASSIGNABLE,
    /** It holds an executor, and is otherwise as the last. */
    EXECUTOR,
    /** Any use may change the object in it. */
    MUTABLE
  }

  /**
   * The fields of which a process has one: the static ones, and those of an enum or a Scala object.
   *
   * @param watched those that may change, or hold what may
   * @param assignable those that code other than an initialiser may assign
   * @param isConstantsBody whether the class is that of one constant of an enum
   */
  record Shared(Set<String> watched, Set<String> assignable, boolean isConstantsBody) {}

  boolean watches(String field) {
    return shared.watched.contains(field);
  }

  /** A static field, with the value that the JVM gives it before any code runs, if not zero. */
  record StateField(String name, String descriptor, Optional<Object> initialValue) {}

  boolean hasState(String field) {
    for (StateField candidate : state) {
      if (candidate.name().equals(field)) {
        return true;
      }
    }
    return false;
  }

  /**
   * The class that holds the state. An interface's fields must be final, so it gets a companion.
   */
  String holder() {
    return isInterface ? name + Statics.COMPANION_SUFFIX : name;
  }

  /** Named after the class, so that a call through any subclass finds this one. */
  String guard() {
    return "tidemark$ensure$" + Integer.toHexString(name.hashCode());
  }
}
