package dev.tidemark.workload.code;

import dev.tidemark.api.contract.Values;
import dev.tidemark.spec.contract.Texts;
import dev.tidemark.spec.expression.Type;
import dev.tidemark.spec.stages.Layout;
import dev.tidemark.spec.text.Nearest;
import dev.tidemark.workload.events.Event;
import dev.tidemark.workload.format.Boxing;
import dev.tidemark.workload.format.OpaqueFields;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Shows an array of longs to a user's class by name, and lets it set some of them. */
public final class NamedValues implements Values {
  private record Slot(int index, Type type, boolean settable) {
    boolean isWhole() {
      return type.kind() == Type.Kind.EXACT && type.scale() == 0;
    }
  }

  private final Map<String, Slot> slots = new LinkedHashMap<>();
  private final Texts texts;
  private long[] values = {};
  private @Nullable OpaqueFields opaque;
  private int version;
  private long time;
  private boolean deletes;

  public NamedValues(Texts texts) {
    this.texts = texts;
  }

  /** Shows a stream's records, and lets nothing be set. */
  public NamedValues(Texts texts, Layout layout) {
    this(texts);
    for (int place = 0; place < layout.size(); place++) {
      add(layout.slots().get(place).name(), place, layout.slots().get(place).type(), false);
    }
  }

  public void add(String name, int index, Type type, boolean settable) {
    // The user's class asks with a constant, which is then found without comparing characters.
    slots.put(name.intern(), new Slot(index, type, settable));
  }

  public void add(OpaqueFields fields) {
    opaque = fields;
  }

  public void show(Event event) {
    version = event.version;
    time = event.time;
    deletes = event.deletes;
    values = event.values;
  }

  public void show(long[] array) {
    values = array;
  }

  /** Fails if the user's class left a field without the value that it must have. */
  public void requireSet(String name) {
    Slot slot = slot(name);
    if (values[slot.index()] == Type.NULL && !slot.type().nullable()) {
      throw new IllegalStateException("the contract's logic did not set '" + name + "'");
    }
  }

  @Override
  public @Nullable Object get(String name) {
    Slot slot = slots.get(name);
    if (slot != null) {
      return Boxing.box(values[slot.index()], slot.type(), texts);
    }
    if (opaque == null || opaque.indexOf(name) < 0) {
      throw unknown(name);
    }
    return deletes ? null : opaque.of(version, time, values).get(opaque.indexOf(name)).value();
  }

  @Override
  public long getLong(String name) {
    Slot slot = slots.get(name);
    return slot != null && slot.isWhole() && values[slot.index()] != Type.NULL
        ? values[slot.index()]
        : Values.super.getLong(name);
  }

  @Override
  public void set(String name, @Nullable Object value) {
    Slot slot = slot(name);
    if (!slot.settable()) {
      throw new IllegalArgumentException(
          "'"
              + name
              + "' cannot be set here: logic sets the fields marked 'by logic', and a generator the others but key and time");
    }
    values[slot.index()] = Boxing.unbox(name, value, slot.type(), texts);
  }

  private Slot slot(String name) {
    Slot slot = slots.get(name);
    if (slot == null) {
      throw unknown(name);
    }
    return slot;
  }

  private IllegalArgumentException unknown(String name) {
    return new IllegalArgumentException(Nearest.unknown("field", name, slots.keySet()));
  }
}
