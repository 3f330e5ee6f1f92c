package dev.tidemark.spec.stages;

import dev.tidemark.spec.expression.Assembler;
import dev.tidemark.spec.expression.BoundaryWatch;
import dev.tidemark.spec.expression.Expression;
import dev.tidemark.spec.expression.Program;
import dev.tidemark.spec.expression.Scope;
import dev.tidemark.spec.expression.Translator;
import dev.tidemark.spec.expression.Type;
import dev.tidemark.spec.expression.Value;
import dev.tidemark.spec.text.Mistake;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/** Formulas over one array of values, compiled into one program that gives another array. */
public class Projection implements Scope {
  /** Runs it, in registers of its own. */
  public static final class Run {
    private final Program program;
    private final long[] registers;
    private final int[] loadFrom;
    private final int[] loadTo;
    private final int[] results;

    private final BoundaryWatch.Watcher watcher;

    private Run(Projection formulas, BoundaryWatch watch) {
      program = formulas.program();
      watcher = watch.of(program);
      registers = program.newRegisters();
      loadFrom = formulas.loads.keySet().stream().mapToInt(Integer::intValue).toArray();
      loadTo = formulas.loads.values().stream().mapToInt(Value::register).toArray();
      results = formulas.resultRegisters();
    }

    /** Returns all registers, which are valid until the next run. */
    public long[] over(long[] values) {
      for (int i = 0; i < loadFrom.length; i++) {
        registers[loadTo[i]] = values[loadFrom[i]];
      }
      program.run(registers);
      watcher.look(registers);
      return registers;
    }

    /** One result of the last run. */
    public long result(int place) {
      return registers[results[place]];
    }

    /** All results of the last run, in a new array. */
    public long[] results() {
      long[] values = new long[results.length];
      for (int i = 0; i < values.length; i++) {
        values[i] = registers[results[i]];
      }
      return values;
    }
  }

  private final Assembler code = new Assembler();
  private final Map<Integer, Value> loads = new TreeMap<>();
  private final Map<String, Value> defined = new HashMap<>();
  private final List<Value> results = new ArrayList<>();
  private final Layout source;
  private final ToLongFunction<String> texts;

  public Projection(Layout source, ToLongFunction<String> texts) {
    this.source = source;
    this.texts = texts;
  }

  public Run start(BoundaryWatch watch) {
    return new Run(this, watch);
  }

  public Program program() {
    return code.build();
  }

  /** The registers to fill, by their place in the source. */
  public Map<Integer, Value> loads() {
    return loads;
  }

  public int[] resultRegisters() {
    return results.stream().mapToInt(Value::register).toArray();
  }

  public Value translate(Expression expression) {
    return new Translator(code, this).translate(expression);
  }

  /** From now on the name means this value, and no longer a field of the source. */
  public void define(String name, Value value) {
    defined.put(name, value);
  }

  void addResult(Value value) {
    results.add(value);
  }

  /** The value at a place of the source, which may lie beyond its named fields. */
  Value load(int place, Type type) {
    return loads.computeIfAbsent(place, absent -> code.input(type, false));
  }

  @Override
  public Value name(String name) {
    Value value = defined.get(name);
    if (value != null) {
      return value;
    }
    int place = source.require(name);
    Layout.Slot slot = source.slots().get(place);
    return load(place, slot.type()).dividing(slot.divides());
  }

  boolean knows(String name) {
    return defined.containsKey(name) || source.indexOf(name) >= 0;
  }

  @Override
  public long text(String literal) {
    return texts.applyAsLong(literal);
  }

  @Override
  public Value total(String function, Expression perEvent) {
    return count();
  }

  @Override
  public Value count() {
    throw new Mistake("this is computed for each record; only a window's fields can hold a total");
  }
}
