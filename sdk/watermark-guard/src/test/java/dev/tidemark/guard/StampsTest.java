package dev.tidemark.guard;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.ServiceConfigurationError;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.flink.api.common.eventtime.SerializableTimestampAssigner;
import org.apache.flink.api.common.eventtime.TimestampAssigner;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.metrics.Counter;
import org.apache.flink.metrics.SimpleCounter;
import org.apache.flink.streaming.api.functions.timestamps.BoundedOutOfOrdernessTimestampExtractor;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@SuppressWarnings("serial")
class StampsTest {
  private interface Assigner extends SerializableTimestampAssigner<Long> {}

  private static String digest(TimestampAssigner<Long> assigner) {
    return Stamps.of(
        WatermarkStrategy.<Long>forMonotonousTimestamps().withTimestampAssigner(any -> assigner),
        List.of());
  }

  private static class Minute {
    static final long SHIFT = Duration.ofMinutes(1).toMillis();

    long shift() {
      return 60_000;
    }
  }

  private static class Hour {
    static final long SHIFT = Duration.ofHours(1).toMillis();

    long shift() {
      return 3_600_000;
    }
  }

  private static final class MinutesHeir extends Minute {}

  private static final class HoursHeir extends Hour {}

  private abstract static class Template implements Assigner {
    abstract long timeOf(long event);

    @Override
    public long extractTimestamp(Long event, long none) {
      return timeOf(event);
    }
  }

  private static final class Earlier extends Template {
    @Override
    long timeOf(long event) {
      return event - 1;
    }
  }

  private static final class Later extends Template {
    @Override
    long timeOf(long event) {
      return event + 1;
    }
  }

  private static Assigner through(Assigner other) {
    return (event, none) -> other.extractTimestamp(event, none) + 2;
  }

  private static Assigner parsing(int hours) {
    var format = DateTimeFormatter.ISO_LOCAL_DATE_TIME.withZone(ZoneOffset.ofHours(hours));
    Counter seen = new SimpleCounter();
    return (event, none) -> {
      seen.inc();
      return Instant.from(format.parse(event.toString())).toEpochMilli();
    };
  }

  private static Assigner configured(Map<String, String> options) {
    return (event, sent) -> options.containsKey("broker-time") ? sent : event;
  }

  private static void assertAllDiffer(Assigner... assigners) {
    assertThat(Stream.of(assigners).map(StampsTest::digest))
        .doesNotContainNull()
        .doesNotHaveDuplicates();
  }

  @Test
  void aComputedConstantCounts() {
    assertAllDiffer((event, none) -> event - Minute.SHIFT, (event, none) -> event - Hour.SHIFT);
  }

  @Test
  void anInheritedMethodCounts() {
    assertAllDiffer(
        (event, none) -> event - new MinutesHeir().shift(),
        (event, none) -> event - new HoursHeir().shift());
  }

  @Test
  void anOverrideCounts() {
    assertAllDiffer(new Earlier(), new Later(), through(new Earlier()), through(new Later()));
  }

  @Test
  void aHeldLambdaCountsByItsCode() {
    assertThat(digest(through((event, none) -> event - 1)))
        .isEqualTo(digest(through((time, sent) -> time - 1)))
        .isNotEqualTo(digest(through((event, none) -> event + 1)));
  }

  @Test
  void theMethodThatFlinksBaseClassCallsCounts() {
    var plain =
        new BoundedOutOfOrdernessTimestampExtractor<Long>(Duration.ZERO) {
          @Override
          public long extractTimestamp(Long event) {
            return event;
          }
        };
    var shifted =
        new BoundedOutOfOrdernessTimestampExtractor<Long>(Duration.ZERO) {
          @Override
          public long extractTimestamp(Long event) {
            return event - 1;
          }
        };
    assertThat(digest(plain)).isNotEqualTo(digest(shifted));
  }

  @Test
  void aFormatterAndAMetricLeaveAnAssignerReadable() {
    assertAllDiffer(parsing(0), parsing(1));
    assertThat(Stream.of(parsing(1), parsing(1)).map(StampsTest::digest).distinct()).hasSize(1);
  }

  @Test
  void onlyTheOptionsThatAreAskedForCount() {
    assertThat(digest(configured(Map.of("batch", "100"))))
        .isEqualTo(digest(configured(Map.of("batch", "200", "new", "1"))))
        .isNotEqualTo(digest(configured(Map.of("batch", "100", "broker-time", ""))));
  }

  @Test
  void allOptionsCountOnceOneIsNotAskedForByALiteralName() {
    Stream.<Function<Map<String, String>, Assigner>>of(
            options -> (event, sent) -> options.containsKey("shift-" + event) ? sent : event,
            options -> (event, sent) -> event - options.size(),
            options -> (event, sent) -> event - String.valueOf(options).length(),
            options -> (event, sent) -> event - Stream.of("a").filter(options::containsKey).count())
        .forEach(by -> assertAllDiffer(by.apply(Map.of("a", "1")), by.apply(Map.of("b", "1"))));
  }

  private static final class OnlyInATask {
    static final long SHIFT = lookUp();

    private static long lookUp() {
      throw new ServiceConfigurationError("no provider on the client");
    }
  }

  private static final class Venue implements Assigner {
    final List<Venue> neighbours = new ArrayList<>();

    @Override
    public long extractTimestamp(Long event, long none) {
      return event - neighbours.size();
    }
  }

  @Test
  void aConstantThatCannotBeMadeStopsNoJob() {
    assertThat(digest((event, none) -> event - OnlyInATask.SHIFT)).isNull();
  }

  private static final class Settings {
    static String shift = "";
  }

  private static final class Shift extends ThreadLocal<Long> {
    static final long MILLIS = Long.parseLong(Settings.shift);

    @Override
    protected Long initialValue() {
      return MILLIS;
    }
  }

  @Test
  void aClassThatOnlyALibraryCallsIsLeftForTheTaskToInitialize() {
    Assigner assigner = (event, none) -> event - new Shift().get();
    String digest = digest(assigner);
    Settings.shift = "3";

    assertThat(assigner.extractTimestamp(10L, 0)).isEqualTo(7);
    assertThat(digest).isNotNull();
  }

  @Test
  void aLongChainOfValuesStopsNoJob() {
    Venue first = new Venue();
    for (int each = 0; each < 100_000; each++) {
      Venue next = first;
      first = new Venue();
      first.neighbours.add(next);
    }
    assertThat(digest(first)).isNull();
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void valuesThatAllKnowEachOtherStallNoJob() {
    List<Venue> all = Stream.generate(Venue::new).limit(20).collect(Collectors.toList());
    all.forEach(venue -> venue.neighbours.addAll(all));

    assertThat(digest(all.get(0))).isNull();
  }
}
