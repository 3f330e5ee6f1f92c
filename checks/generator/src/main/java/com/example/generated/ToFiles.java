package com.example.generated;

import java.io.IOException;
import java.io.OutputStream;
import org.apache.flink.api.common.serialization.Encoder;
import org.apache.flink.connector.file.sink.FileSink;
import org.apache.flink.core.fs.Path;
import org.apache.flink.streaming.api.datastream.DataStream;

/** Writes lines of JSON with a {@code FileSink}. */
final class ToFiles implements Encoder<Item> {
  private static final long serialVersionUID = 1;

  private final JsonItems json;

  private ToFiles(JsonItems json) {
    this.json = json;
  }

  static void write(DataStream<Item> items, Terms sink) {
    Path folder = new Path("s3://lake/" + sink.name);
    items
        .sinkTo(
            FileSink.forRowFormat(folder, new ToFiles(new JsonItems(sink.list("fields")))).build())
        .name(sink.name)
        .uid(sink.name);
  }

  @Override
  public void encode(Item item, OutputStream file) throws IOException {
    file.write(json.serialize(item));
    file.write('\n');
  }
}
