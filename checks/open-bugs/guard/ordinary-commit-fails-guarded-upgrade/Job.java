package com.acme;

import com.acme.Kit.*;
import java.time.Duration;
import java.util.*;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.serialization.AbstractDeserializationSchema;
import org.apache.flink.connector.kafka.source.KafkaSource;
import org.apache.flink.shaded.jackson2.com.fasterxml.jackson.databind.*;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.windowing.assigners.TumblingEventTimeWindows;

public final class Job {
  public static class Raw {
    public String card;
    public long ts;
    public long cents; /*field*/
  }

  public static class Decoder extends AbstractDeserializationSchema<Raw> {
    transient ObjectMapper json; /*member*/

    @Override
    public void open(InitializationContext context) {
      json = new ObjectMapper();
    }

    @Override
    public Raw deserialize(byte[] bytes) throws java.io.IOException {
      JsonNode node = json.readTree(bytes);
      Raw raw = new Raw();
      raw.card = node.get("card").asText();
      raw.ts = node.get("ts").asLong();
      raw.cents = node.get("cents").asLong(); /*read*/
      return raw;
    }
  }

  static long number(JsonNode node, String name) {
    return node.get(name).asLong();
  }

  public static void main(String[] arguments) throws Exception {
    Kit kit = new Kit(arguments);
    DataStream<Pay> pays =
        kit.flink
            .fromSource(
                KafkaSource.<Raw>builder()
                    .setBootstrapServers("127.0.0.1:24999")
                    .setTopics("pay")
                    .setGroupId("job")
                    .setProperty("isolation.level", "read_committed")
                    .setProperty("partition.discovery.interval.ms", "10000")
                    .setValueOnlyDeserializer(new Decoder())
                    .build(),
                WatermarkStrategy.<Raw>forBoundedOutOfOrderness(Duration.ofSeconds(5))
                    .withIdleness(Duration.ofMinutes(2))
                    .withTimestampAssigner((raw, sent) -> raw.ts),
                "pay")
            .uid("pay")
            .map(
                raw -> {
                  Pay p = new Pay();
                  p.card = raw.card;
                  p.ts = raw.ts;
                  p.cents = raw.cents;
                  return p;
                })
            .uid("map");
    kit.write(
        Kit.guarded(pays, pay -> pay.card, "guard")
            .window(TumblingEventTimeWindows.of(Duration.ofMinutes(1)))
            .process(new Sum())
            .uid("cards"),
        "out");
    kit.flink.execute();
  }
}
