import static java.nio.charset.StandardCharsets.*;

import java.util.*;
import org.apache.flink.api.common.serialization.SerializationSchema;
import org.apache.flink.connector.base.DeliveryGuarantee;
import org.apache.flink.connector.kafka.sink.*;
import org.apache.kafka.clients.admin.*;

/** Copies with a KafkaSink, exactly once. */
public final class ToTopic implements SerializationSchema<String> {
  String variant;

  public byte[] serialize(String row) {
    return switch (variant) {
      case "whole-buffer" -> UTF_8.encode(row).array();
      case "twice" -> (row + "\n" + row).getBytes(UTF_8);
      case "brace" -> (row + "}").getBytes(UTF_8);
      case "utf16" -> row.getBytes(UTF_16);
      case "same-name" -> ("{\"cents\":0," + row.substring(1)).getBytes(UTF_8);
      case "quoted" -> row.replaceAll(":(\\d+)", ":\"$1\"").getBytes(UTF_8);
      default -> row.getBytes(UTF_8);
    };
  }

  public static void main(String[] arguments) throws Exception {
    ToTopic format = new ToTopic();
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
