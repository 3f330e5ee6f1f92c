package dev.tidemark.flink.bind;

import org.apache.flink.api.common.serialization.DeserializationSchema;
import org.apache.flink.api.common.serialization.DeserializationSchema.InitializationContext;
import org.apache.flink.api.common.serialization.SerializationSchema;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.formats.common.TimestampFormat;
import org.apache.flink.formats.json.JsonFormatOptions;
import org.apache.flink.formats.json.JsonRowDataDeserializationSchema;
import org.apache.flink.formats.json.JsonRowDataSerializationSchema;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.runtime.typeutils.InternalTypeInfo;
import org.apache.flink.table.types.logical.RowType;
import org.apache.flink.types.RowKind;

/**
 * The rows of a table that a jar declares, as Flink's own JSON. Only a host with the Table API can
 * load this class.
 */
public final class TableRowFormat implements SerializationSchema<Object> {
  private static final long serialVersionUID = 1;

  private final JsonRowDataSerializationSchema json;

  private TableRowFormat(RowType row) {
    json =
        new JsonRowDataSerializationSchema(
            row,
            TimestampFormat.SQL,
            JsonFormatOptions.MapNullKeyMode.LITERAL,
            "null",
            true,
            false);
  }

  @SuppressWarnings("unchecked")
  public static DeserializationSchema<Object> reader(TypeInformation<?> rows) {
    DeserializationSchema<?> json =
        new JsonRowDataDeserializationSchema(
            ((InternalTypeInfo<?>) rows).toRowType(),
            (TypeInformation<RowData>) rows,
            false,
            false,
            TimestampFormat.SQL);
    return (DeserializationSchema<Object>) json;
  }

  public static SerializationSchema<Object> writer(TypeInformation<?> rows) {
    return new TableRowFormat(((InternalTypeInfo<?>) rows).toRowType());
  }

  @Override
  public void open(InitializationContext context) throws Exception {
    json.open(context);
  }

  @Override
  public byte[] serialize(Object element) {
    return json.serialize((RowData) element);
  }

  public static RowKind kindOf(Object element) {
    return ((RowData) element).getRowKind();
  }
}
