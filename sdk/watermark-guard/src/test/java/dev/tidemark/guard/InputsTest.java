package dev.tidemark.guard;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Properties;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.flink.api.common.eventtime.SerializableTimestampAssigner;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.serialization.SimpleStringSchema;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.connector.source.Boundedness;
import org.apache.flink.api.connector.source.Source;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.connector.base.source.hybrid.HybridSource;
import org.apache.flink.connector.datagen.source.DataGeneratorSource;
import org.apache.flink.connector.file.src.FileSource;
import org.apache.flink.connector.file.src.reader.TextLineInputFormat;
import org.apache.flink.connector.kafka.source.KafkaSource;
import org.apache.flink.connector.kafka.source.KafkaSourceBuilder;
import org.apache.flink.core.fs.Path;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.datastream.DataStreamSource;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.connectors.kafka.FlinkKafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InputsTest {
  private final StreamExecutionEnvironment flink =
      new StreamExecutionEnvironment(new Configuration().set(Inputs.UNCHANGED, List.of("vouched")));

  private static KafkaSourceBuilder<String> kafka() {
    return KafkaSource.<String>builder()
        .setBootstrapServers("unused:9092")
        .setValueOnlyDeserializer(new SimpleStringSchema());
  }

  private static KafkaSource<String> topics(String... names) {
    return kafka().setTopics(names).build();
  }

  private static KafkaSource<String> matching(String pattern) {
    return kafka().setTopicPattern(Pattern.compile(pattern)).build();
  }

  private static FileSource<String> files(String folder) {
    return FileSource.forRecordStreamFormat(new TextLineInputFormat(), new Path(folder)).build();
  }

  private DataStreamSource<String> read(Source<String, ?, ?> source) {
    return flink.fromSource(source, WatermarkStrategy.noWatermarks(), "any", Types.STRING);
  }

  private static boolean same(DataStream<?> saved, DataStream<?> restored) {
    return Inputs.of(restored).differences(Inputs.of(saved).names).isEmpty();
  }

  @Test
  void aSourceThatNamesItsInputsIsTheSameOnlyAsItself() {
    List<Source<String, ?, ?>> sources =
        List.of(
            topics("a"),
            topics("a", "b"),
            kafka().setTopics("a").setBootstrapServers("other:9092").build(),
            kafka().setPartitions(Set.of(new TopicPartition("a", 0))).build(),
            files("/a"),
            files("/b"),
            HybridSource.builder(files("/a")).addSource(topics("a")).build(),
            HybridSource.builder(files("/b")).addSource(topics("a")).build(),
            HybridSource.builder(files("/a")).addSource(topics("a", "b")).build());
    for (int saved = 0; saved < sources.size(); saved++) {
      for (int restored = 0; restored < sources.size(); restored++) {
        assertThat(same(read(sources.get(saved)), read(sources.get(restored))))
            .as("%d after %d", restored, saved)
            .isEqualTo(saved == restored);
      }
    }
  }

  @Test
  void anyOtherIsTheSameOnlyIfTheJobSaysSo() {
    List<Source<String, ?, ?>> sources =
        List.of(
            matching("a.*"),
            HybridSource.builder(files("/a"))
                .addSource(switched -> topics("a"), Boundedness.CONTINUOUS_UNBOUNDED)
                .build());
    for (Source<String, ?, ?> source : sources) {
      assertThat(same(read(source), read(source))).isFalse();
      assertThat(same(read(source).uid("other"), read(source).uid("other"))).isFalse();
      assertThat(same(read(source).uid("vouched"), read(source).uid("vouched"))).isTrue();
    }
    assertThat(same(read(matching("a.*")).uid("vouched"), read(matching(".*")).uid("vouched")))
        .isFalse();
  }

  @Test
  void theNamesThatEarlierGuardsSavedAreTrustedWhereTheyListTheTopics() {
    DataStream<String> listed = read(topics("a", "b")).uid("pay");
    Set<String> saved =
        Set.of(
            "source 'pay'",
            "a in source 'pay'",
            "b in source 'pay'",
            "source number 1",
            "c in source number 1");

    assertThat(
            Inputs.of(listed.union(read(topics("c")), listed.map(String::trim))).differences(saved))
        .isEmpty();
    assertThat(Inputs.of(read(files("/a"))).differences(Set.of("source number 1"))).isNotEmpty();
  }

  @Test
  @SuppressWarnings("deprecation")
  void theOlderConsumersTopicsAreNamedToo() {
    var consumer =
        new FlinkKafkaConsumer<>(List.of("a"), new SimpleStringSchema(), new Properties());

    assertThat(Inputs.of(flink.addSource(consumer)).differences(Set.of()))
        .containsExactlyInAnyOrder("source number 1", "a in source number 1");
  }

  private static final Duration SHIFT = Duration.ofSeconds(3);

  private static final class Payment {
    long made;
    long sent;

    long made() {
      return made;
    }
  }

  private static final class Shifted implements SerializableTimestampAssigner<Payment> {
    private static final long serialVersionUID = 1;
    private final long millis;

    Shifted(long millis) {
      this.millis = millis;
    }

    @Override
    public long extractTimestamp(Payment payment, long none) {
      return payment.made - millis;
    }
  }

  private static WatermarkStrategy<Payment> by(SerializableTimestampAssigner<Payment> assigner) {
    return WatermarkStrategy.<Payment>forMonotonousTimestamps().withTimestampAssigner(assigner);
  }

  private static WatermarkStrategy<Payment> supplied(long shift) {
    return WatermarkStrategy.<Payment>forMonotonousTimestamps()
        .withTimestampAssigner(context -> (payment, none) -> payment.sent - shift);
  }

  private static WatermarkStrategy<Payment> captured(long shift) {
    return by((payment, none) -> payment.made - shift);
  }

  private DataStream<?> stamped(WatermarkStrategy<Payment> strategy, boolean inSource) {
    var payments =
        new DataGeneratorSource<>(number -> new Payment(), 1, TypeInformation.of(Payment.class));
    return inSource
        ? flink.fromSource(payments, strategy, "any")
        : flink
            .fromSource(payments, WatermarkStrategy.noWatermarks(), "any")
            .assignTimestampsAndWatermarks(strategy);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void eventsThatAreStampedOtherwiseAreOtherInputs(boolean inSource) {
    List<WatermarkStrategy<Payment>> all =
        List.of(
            WatermarkStrategy.forMonotonousTimestamps(),
            by((payment, none) -> payment.made),
            by((payment, none) -> payment.sent),
            by((payment, none) -> payment.made - 1),
            by((payment, none) -> payment.made + 1),
            by((payment, none) -> payment.made - 2_000),
            by((payment, none) -> payment.made - SHIFT.toMillis()),
            by((payment, none) -> Math.min(payment.made, payment.sent)),
            by(new Shifted(4_000)),
            by(new Shifted(5_000)),
            captured(6_000),
            captured(7_000),
            supplied(8_000),
            supplied(9_000));
    for (int saved = 0; saved < all.size(); saved++) {
      for (int restored = 0; restored < all.size(); restored++) {
        assertThat(same(stamped(all.get(saved), inSource), stamped(all.get(restored), inSource)))
            .as("%d after %d", restored, saved)
            .isEqualTo(saved == restored);
      }
    }
  }

  @Test
  void anotherLambdaAGetterOrIdlenessStampsAlike() {
    assertThat(
            same(
                stamped(by((payment, none) -> payment.made), true),
                stamped(by((event, stamp) -> event.made()).withIdleness(SHIFT), true)))
        .isTrue();
  }
}
