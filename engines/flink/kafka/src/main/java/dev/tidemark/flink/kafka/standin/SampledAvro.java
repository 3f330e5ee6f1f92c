package dev.tidemark.flink.kafka.standin;

import dev.tidemark.flink.bind.SourceFormat;
import dev.tidemark.sim.spi.JobSketch;
import java.io.IOException;
import java.util.List;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.serialization.DeserializationSchema.InitializationContext;
import org.apache.flink.api.common.typeinfo.TypeInformation;

/** Makes Avro's records of those that are tried on a job, each by the schema that it comes with. */
record SampledAvro(TypeInformation<?> elements) implements SourceFormat {
  @Override
  public void open(InitializationContext context) {}

  @Override
  public List<Object> decode(String topic, JobSketch.Sample sample) throws IOException {
    String schema = sample.schema();
    if (schema == null) {
      throw new IOException("its type has no Avro schema. Give init one with --schema");
    }
    return List.of(new AvroElements(elements, schema, sample.framed()).deserialize(sample.value()));
  }

  @Override
  public WatermarkStrategy<Object> watermarks() {
    return WatermarkStrategy.noWatermarks();
  }
}
