package dev.tidemark.explain.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Timestamp;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import org.apache.flink.table.data.DecimalData;
import org.apache.flink.table.data.GenericRowData;
import org.apache.flink.table.data.StringData;
import org.junit.jupiter.api.Test;

class ObjectTextTest {
  @Test
  void aRowThatIsOnlyReadIsUnchanged() {
    StringData encoded = StringData.fromBytes("card-1".getBytes(StandardCharsets.UTF_8));
    GenericRowData row =
        GenericRowData.of(
            StringData.fromString("card-1"), encoded, DecimalData.fromUnscaledLong(1_250, 10, 2));
    String before = ObjectText.of(row);

    assertThat(row.getString(0).toBytes()).hasSize(6);
    assertThat(encoded).hasToString("card-1");
    assertThat(row.getDecimal(2, 10, 2).toBigDecimal()).isEqualTo("12.50");

    assertThat(ObjectText.of(row)).isEqualTo(before).contains("[card-1, card-1, 12.50]");
    row.setField(0, StringData.fromString("card-2"));
    assertThat(ObjectText.of(row)).isNotEqualTo(before);
  }

  @Test
  void aMessageThatIsOnlyMeasuredIsUnchanged() {
    Timestamp message = Timestamp.newBuilder().setSeconds(7).build();
    String before = ObjectText.of(message);

    assertThat(message.getSerializedSize()).isEqualTo(2);
    assertThat(Objects.hashCode(message)).isNotZero();

    assertThat(ObjectText.of(message)).isEqualTo(before).contains("seconds_=7");
  }
}
