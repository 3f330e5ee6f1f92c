package dev.tidemark.flink.internals;

import static dev.tidemark.flink.internals.Reflection.get;
import static dev.tidemark.flink.internals.Reflection.set;

import dev.tidemark.flink.rows.PlainJsonMapper;
import dev.tidemark.flink.rows.RowKeys;
import dev.tidemark.flink.rows.SliceBuffer;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.List;
import java.util.function.Function;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.flink.api.connector.sink2.SinkWriter;
import org.apache.flink.formats.json.JsonRowDataSerializationSchema;
import org.apache.flink.shaded.jackson2.com.fasterxml.jackson.databind.ObjectMapper;
import org.apache.flink.streaming.api.operators.AbstractStreamOperator;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.data.binary.BinaryRowData;
import org.apache.flink.table.runtime.generated.GeneratedProjection;
import org.apache.flink.table.runtime.keyselector.BinaryRowDataKeySelector;
import org.apache.flink.table.runtime.operators.aggregate.window.LocalSlicingWindowAggOperator;
import org.apache.flink.table.runtime.operators.aggregate.window.buffers.RecordsWindowBuffer;
import org.apache.flink.table.runtime.operators.aggregate.window.buffers.WindowBuffer;
import org.apache.flink.table.runtime.operators.window.tvf.combines.RecordsCombiner;
import org.apache.flink.table.runtime.typeutils.RowDataSerializer;
import org.jspecify.annotations.Nullable;

/** Gives SQL's operators the key selectors and buffers of {@link dev.tidemark.flink.rows}. */
public final class RowShortcuts {
  private RowShortcuts() {}

  /** Call it before the operator opens. */
  public static void install(AbstractStreamOperator<?> operator) {
    for (String field : List.of("stateKeySelector1", "stateKeySelector2")) {
      set(operator, field, keys(get(operator, field), true));
    }
    if (operator instanceof LocalSlicingWindowAggOperator) {
      set(operator, "keySelector", keys(get(operator, "keySelector"), false));
      TableInternals.wrapBufferFactory(operator, RowShortcuts::firstPhase);
    } else if (TableInternals.windowProcessorOf(operator).isPresent()) {
      Object processor = get(operator, "windowProcessor");
      for (Field field : FieldUtils.getAllFieldsList(processor.getClass())) {
        if (field.getType() == WindowBuffer.Factory.class
            && Reflection.<Object>get(processor, field.getName())
                instanceof RecordsWindowBuffer.Factory flinks) {
          set(processor, field.getName(), keyed(flinks));
        }
      }
    }
  }

  /** Call it once the operator is open, since a format then has its mapper. */
  public static void afterOpening(AbstractStreamOperator<?> operator) {
    if (operator.getClass().getSimpleName().equals("SinkWriterOperator")) {
      writePlainJson(get(operator, "sinkWriter"));
    }
  }

  /** Follows Flink's own writers and formats to those that write JSON. */
  private static void writePlainJson(@Nullable Object part) {
    if (part == null || !part.getClass().getName().startsWith("org.apache.flink.")) {
      return;
    }
    if (part.getClass() == JsonRowDataSerializationSchema.class) {
      ObjectMapper flinks = get(part, "mapper");
      if (flinks != null) {
        set(part, "mapper", new PlainJsonMapper(flinks));
      }
      return;
    }
    for (Field field : FieldUtils.getAllFieldsList(part.getClass())) {
      if (!Modifier.isStatic(field.getModifiers())
          && (field.getType().getName().endsWith("SerializationSchema")
              || SinkWriter.class.isAssignableFrom(field.getType()))
          && !field.isSynthetic()) {
        writePlainJson(get(part, field.getName()));
      }
    }
  }

  /** Any other selector than SQL's comes back as it is. */
  @SuppressWarnings("unchecked")
  public static <S> S keys(S selector, boolean lasting) {
    if (selector instanceof BinaryRowDataKeySelector flinks) {
      GeneratedProjection code = get(flinks, "generatedProjection");
      return (S)
          new RowKeys(
              flinks, code.newInstance(Thread.currentThread().getContextClassLoader()), lasting);
    }
    return selector;
  }

  private static WindowBuffer.LocalFactory firstPhase(WindowBuffer.LocalFactory flinks) {
    RecordsCombiner.LocalFactory combiners = get(flinks, "localFactory");
    return (owner, memory, bytes, context, output, zone) ->
        new SliceBuffer(
            combiners.createRecordsCombiner(context, output), packerOf(flinks), false, zone);
  }

  private static WindowBuffer.Factory keyed(WindowBuffer.Factory flinks) {
    RecordsCombiner.Factory combiners = get(flinks, "factory");
    return (owner, memory, bytes, context, timers, backend, state, byEventTime, zone) ->
        new SliceBuffer(
            combiners.createRecordsCombiner(context, timers, backend, state, byEventTime),
            packerOf(flinks),
            !backend.isSafeToReuseKVState(),
            zone);
  }

  private static Function<RowData, BinaryRowData> packerOf(Object bufferFactory) {
    return Reflection.<Object>get(bufferFactory, "inputSer") instanceof RowDataSerializer rows
        ? RowCopies.packerOf(rows)::pack
        : BinaryRowData.class::cast;
  }
}
