import org.apache.avro.*;
import org.apache.avro.generic.*;
import org.apache.flink.api.common.serialization.SerializationSchema;
import org.apache.flink.connector.base.DeliveryGuarantee;
import org.apache.flink.connector.kafka.sink.*;

public final class Registers implements SerializationSchema<String> {
  String variant;
  transient Schema schema;
  transient Integer id;

  static String field(String row, String name) {
    return row.substring(row.indexOf("\"" + name + "\":") + name.length() + 3)
        .split("[,}]")[0]
        .replace("\"", "");
  }

  public byte[] serialize(String row) {
    try {
      if (id == null) {
        var fields =
            SchemaBuilder.record("Copy").fields().requiredString("card").requiredLong("id");
        schema =
            (variant.equals("narrowed")
                    ? fields.requiredInt("cents")
                    : fields.requiredLong("cents"))
                .endRecord();
        var call =
            (java.net.HttpURLConnection)
                new java.net.URL("http://127.0.0.1:17001/subjects/copies-value/versions")
                    .openConnection();
        call.setRequestMethod("POST");
        call.setDoOutput(true);
        call.getOutputStream()
            .write(
                ("{\"schema\":\"" + schema.toString().replace("\"", "\\\"") + "\"}")
                    .getBytes("UTF-8"));
        id =
            Integer.valueOf(field(new String(call.getInputStream().readAllBytes(), "UTF-8"), "id"));
      }
      var bytes = new java.io.ByteArrayOutputStream();
      bytes.write(java.nio.ByteBuffer.allocate(5).put((byte) 0).putInt(id).array());
      new GenericDatumWriter<GenericRecord>(schema)
          .write(
              new GenericRecordBuilder(schema)
                  .set("card", field(row, "card"))
                  .set("id", Long.valueOf(field(row, "id")))
                  .set("cents", Integer.valueOf(field(row, "cents")))
                  .build(),
              org.apache.avro.io.EncoderFactory.get().directBinaryEncoder(bytes, null));
      return bytes.toByteArray();
    } catch (java.io.IOException e) {
      throw new java.io.UncheckedIOException(e);
    }
  }

  public static void main(String[] arguments) throws Exception {
    Registers format = new Registers();
    format.variant = arguments[0];
    var payments = In.payments();
    payments
        .sinkTo(
            KafkaSink.<String>builder()
                .setBootstrapServers("127.0.0.1:17000")
                .setDeliveryGuarantee(DeliveryGuarantee.EXACTLY_ONCE)
                .setTransactionalIdPrefix("copies")
                .setProperty("transaction.timeout.ms", "900000")
                .setRecordSerializer(
                    KafkaRecordSerializationSchema.builder()
                        .setTopic("copies")
                        .setValueSerializationSchema(format)
                        .build())
                .build())
        .uid("copies");
    payments.getExecutionEnvironment().execute();
  }
}
