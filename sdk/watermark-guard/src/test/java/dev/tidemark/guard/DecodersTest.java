package dev.tidemark.guard;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Releases of one job, compiled apart, which all have the same timestamp assigner. */
class DecodersTest {
  private static final String JOB =
      String.join(
          "\n",
          "import java.util.*;",
          "import org.apache.flink.api.common.eventtime.WatermarkStrategy;",
          "import org.apache.flink.api.common.serialization.AbstractDeserializationSchema;",
          "import org.apache.flink.connector.base.source.hybrid.HybridSource;",
          "import org.apache.flink.connector.kafka.source.KafkaSource;",
          "import org.apache.flink.shaded.jackson2.com.fasterxml.jackson.annotation.*;",
          "import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;",
          "import org.apache.flink.streaming.connectors.kafka.FlinkKafkaConsumer;",
          "public class Job {",
          "  public static class Payment {",
          "    @JsonProperty(\"made\") public long time;",
          "    @JsonProperty(\"cents\") public long amount; /*field*/",
          "    public Payment() {}",
          "    Payment(/*parameter*/ long time) { this.time = time; /*store*/ }",
          "    public void setTime(long millis) { time = millis; }",
          "    public void setAmount(long cents) { amount = cents; }",
          "  }",
          "  interface Unit { long millis(long time); }",
          "  static class Seconds implements Unit {",
          "    public long millis(long time) { return time * 1000; }",
          "  }",
          "  static class Decoder extends AbstractDeserializationSchema<Payment> {",
          "    static final Map<String, Long> SKEW = new HashMap<>();",
          "    static { SKEW.put(\"till\", 5L); }",
          "    long shift = 7; long fee = 30; transient Unit unit;",
          "    Map<String, String> options;",
          "    Decoder(Map<String, String> options) { this.options = options; }",
          "    public void open(InitializationContext context) { unit = new Seconds(); }",
          "    public Payment deserialize(byte[] bytes) {",
          "      String[] parts = new String(bytes).split(\",\"); /*local*/",
          "      long time = unit.millis(Long.parseLong(parts[1])) - shift - SKEW.get(parts[0]);",
          "      if (parts.length > 8) { time -= Long.parseLong(options.get(\"lag\")); }",
          "      Payment payment = new Payment(/*argument*/ time);",
          "      payment.setAmount(Long.parseLong(parts[2]) + fee); /*last*/",
          "      return payment;",
          "    }",
          "  }",
          "  public static Object define(StreamExecutionEnvironment flink) {",
          "    var decoder = new Decoder(Map.of(\"lag\", \"1\", \"batch\", \"100\"));",
          "    var kafka = KafkaSource.<Payment>builder().setBootstrapServers(\"unused:9092\")",
          "        .setTopics(\"a\").setValueOnlyDeserializer(decoder).build();",
          "    var older = new FlinkKafkaConsumer<>(\"b\", decoder, new Properties());",
          "    older.assignTimestampsAndWatermarks(WatermarkStrategy.<Payment>noWatermarks()",
          "        .withTimestampAssigner((payment, sent) -> sent - 11));",
          "    return flink.fromSource(HybridSource.builder(kafka).build(),",
          "            WatermarkStrategy.noWatermarks(), \"in\", kafka.getProducedType())",
          "        .map(payment -> { /*above*/ return payment; })",
          "        .assignTimestampsAndWatermarks(WatermarkStrategy.<Payment>noWatermarks()",
          "            .withTimestampAssigner((payment, none) -> payment.time))",
          "        .map(payment -> { /*below*/ return payment; })",
          "        .union(flink.addSource(older));",
          "  }",
          "}",
          "package time; public class Zones { public static long shift() { return 0; } }");

  @TempDir private static Path folder;
  private static Set<String> saved;

  @BeforeAll
  static void deploy() throws Exception {
    saved = release(List.of(), new Configuration()).names;
  }

  /** Takes pairs of a text and what replaces it. */
  private static Inputs release(List<String> edits, Configuration settings) throws Exception {
    String source = JOB;
    for (int next = 0; next < edits.size(); next += 2) {
      assertThat(source).contains(edits.get(next));
      source = source.replace(edits.get(next), edits.get(next + 1));
    }
    Path classes = Files.createTempDirectory(folder, "release");
    int second = source.indexOf("package time;");
    Path job = Files.writeString(classes.resolve("Job.java"), source.substring(0, second));
    Path zones = Files.writeString(classes.resolve("Zones.java"), source.substring(second));
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(
                    null,
                    null,
                    null,
                    "-proc:none",
                    "-d",
                    classes.toString(),
                    job.toString(),
                    zones.toString()))
        .isZero();
    ClassLoader own = Thread.currentThread().getContextClassLoader();
    try (var loader = new URLClassLoader(new URL[] {classes.toUri().toURL()})) {
      Thread.currentThread().setContextClassLoader(loader);
      var define = loader.loadClass("Job").getMethod("define", StreamExecutionEnvironment.class);
      Inputs inputs =
          Inputs.of((DataStream<?>) define.invoke(null, new StreamExecutionEnvironment(settings)));
      assertThat(inputs.unknown).isEmpty();
      return inputs;
    } finally {
      Thread.currentThread().setContextClassLoader(own);
    }
  }

  static Stream<List<String>> shifts() {
    return Stream.of(
        List.of("parts[1]", "parts[3]"),
        List.of("shift = 7", "shift = 8"),
        List.of("5L", "6L"),
        List.of("* 1000", "* 999"),
        List.of("length > 8", "length > 9"),
        List.of("\"lag\", \"1\"", "\"lag\", \"2\""),
        List.of("\"made\"", "\"sent\""),
        List.of("time = millis", "time = millis - 1"),
        List.of("sent - 11", "sent - 12"),
        List.of("/*store*/", "this.time -= 1;"),
        List.of("/*last*/", "if (payment.amount < 0) { payment.time -= 60000; }"),
        List.of("/*above*/", "payment.time -= 60000;"));
  }

  @ParameterizedTest
  @MethodSource("shifts")
  void aReleaseThatMayMoveTimesHasOtherInputs(List<String> edits) throws Exception {
    assertThat(release(edits, new Configuration()).differences(saved)).isNotEmpty();
  }

  static Stream<List<String>> otherEdits() {
    return Stream.of(
        List.of("Decoder", "Reader", "Payment", "Sale"),
        List.of("fee = 30", "fee = 40", "\"100\"", "\"200\"", "\"cents\"", "\"amount\""),
        List.of("parts[2]", "parts.length > 4 ? parts[4] : parts[2]"),
        List.of(
            "/*field*/", "public String shop;",
            "/*parameter*/", "String shop,",
            "/*store*/", "this.shop = shop;",
            "/*local*/", "String shop = parts.length > 3 ? parts[3].trim() : null;",
            "/*argument*/", "shop,"),
        List.of("/*last*/", "org.slf4j.LoggerFactory.getLogger(\"job\").debug(\"read \" + time);"),
        List.of("/*last*/", "Objects.requireNonNull(parts[0]);"),
        List.of(
            "/*field*/", "public List<String> tags = new ArrayList<>();",
            "/*last*/", "payment.tags.add(parts[3]);"),
        List.of(
            "/*field*/", "public Set<String> tags;",
            "/*last*/", "var all = new HashSet<String>(); all.add(parts[3]); payment.tags = all;"),
        List.of("/*above*/", "payment.amount *= 2;", "/*below*/", "payment.time = 0;"));
  }

  @ParameterizedTest
  @MethodSource("otherEdits")
  void oneThatLeavesTheTimesAloneHasTheSame(List<String> edits) throws Exception {
    assertThat(release(edits, new Configuration()).differences(saved)).isEmpty();
  }

  /** In each, 41 bears on the time. */
  static Stream<List<String>> otherDecoders() {
    String jackson = "org.apache.flink.shaded.jackson2.com.fasterxml.jackson.";
    return Stream.of(
        List.of(
            "long fee = 30;",
            "long fee; java.text.DateFormat format = new java.text.SimpleDateFormat(\"yy 41\");",
            "/*last*/",
            "payment.time = format.parse(parts[1], new java.text.ParsePosition(0)).getTime();"),
        List.of(
            "long fee = 30;",
            "long fee; Calendar day = Calendar.getInstance(TimeZone.getTimeZone(\"GMT+1:41\"));",
            "/*last*/",
            "day.set(2020, 1, parts.length); payment.time = day.getTimeInMillis();"),
        List.of(
            "/*field*/", "public List<Long> lags = new ArrayList<>();",
            "/*last*/", "payment.lags.add(41L);",
            "/*above*/", "payment.time -= payment.lags.get(0);"),
        List.of(
            "/*field*/",
            "public List<Long> lags;",
            "/*last*/",
            "var all = new ArrayList<Long>(); payment.lags = all; payment.lags.add(41L);"
                + " payment.time -= all.get(0);"),
        List.of(
            "interface Unit",
            "static class Envelope { public Map<String, Long> all = new HashMap<>(); } interface Unit",
            "/*last*/",
            "var out = new Envelope(); out.all.put(\"lag\", 41L); payment.time -= new "
                + jackson
                + "databind.ObjectMapper().valueToTree(out).findValue(\"lag\").asLong();"),
        List.of(
            "interface Unit",
            "static class Envelope { public List<Long> lags; } interface Unit",
            "/*last*/",
            "var all = new ArrayList<Long>(); all.add(41L); var out = new Envelope(); out.lags = all;"
                + " payment.time -= new "
                + jackson
                + "databind.ObjectMapper().valueToTree(List.of(out)).at(\"/0/lags/0\").asLong();"),
        List.of(
            "interface Unit",
            "static class Lag extends ThreadLocal<Long> { static final long LAG = Long.parseLong(\"41\");"
                + " protected Long initialValue() { return LAG; } } interface Unit",
            "/*last*/",
            "payment.time -= ((ThreadLocal<Long>) new Lag()).get();"),
        List.of(
            "/*last*/",
            "payment.time -= new ThreadLocal<Long>() {"
                + " protected Long initialValue() { return 41L; } }.get();"),
        List.of(
            "import java.util.*;",
            String.format("import java.util.*; import %score.*; import %<sdatabind.*;", jackson),
            "@JsonProperty(\"made\")",
            "@" + jackson + "databind.annotation.JsonDeserialize(using = Times.class)",
            "interface Unit",
            "static class Times extends JsonDeserializer<Long> {"
                + " public Long deserialize(JsonParser in, DeserializationContext context)"
                + " throws java.io.IOException { return in.getLongValue() - 41; } }"
                + " interface Unit"));
  }

  @ParameterizedTest
  @MethodSource("otherDecoders")
  void aDecoderIsTheSameUntilItIsEdited(List<String> decoder) throws Exception {
    Set<String> first = release(decoder, new Configuration()).names;
    List<String> edited = new ArrayList<>(decoder);
    edited.addAll(List.of("41", "42"));

    assertThat(release(decoder, new Configuration()).differences(first)).isEmpty();
    assertThat(release(edited, new Configuration()).differences(first)).isNotEmpty();
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aLargeLibraryIsLeftUnread() throws Exception {
    aDecoderIsTheSameUntilItIsEdited(
        List.of(
            "/*last*/",
            "payment.time -= 41 + new net.bytebuddy.ByteBuddy()"
                + ".subclass(Object.class).make().getBytes().length;"));
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void anotherPackageOfTheJobCountsBesideALargeLibrary() throws Exception {
    aDecoderIsTheSameUntilItIsEdited(
        List.of(
            "import java.util.*;",
            "import java.util.*; import time.Zones;",
            "return 0;",
            "return 41;",
            "/*last*/",
            "payment.time -= Zones.shift() + new net.bytebuddy.ByteBuddy()"
                + ".subclass(Object.class).make().getBytes().length;"));
  }

  @Test
  void aSchemaThatPointsTheTimeElsewhereIsNotSeen() throws Exception {
    assertThat(readingBy("v1").differences(readingBy("v10").names))
        .as("expected to fail: guard-misses-shift-outside-the-code")
        .isEmpty();
  }

  private static Inputs readingBy(String schema) throws Exception {
    return release(
        List.of(
            "long shift = 7",
            "String schema; long shift = 7",
            "parts[1]",
            "parts[schema.length()]",
            "var kafka",
            "decoder.schema = \"" + schema + "\"; var kafka"),
        new Configuration());
  }

  @Test
  void aTeamCanVouchForOneEditAndNotForTheNext() throws Exception {
    List<String> edit = List.of("time * 1000", "1000 * time");
    Configuration settings = new Configuration();
    settings.setString(
        "tidemark.guard.unchanged-times",
        release(edit, settings).differences(saved).stream()
            .filter(name -> !saved.contains(name))
            .map(name -> name.substring(name.lastIndexOf(' ') + 1))
            .findFirst()
            .orElseThrow());

    assertThat(release(edit, settings).differences(saved)).isEmpty();
    assertThat(release(List.of("* 1000", "* 999"), settings).differences(saved)).isNotEmpty();
  }
}
