package dev.tidemark.determinism.statics;

import java.lang.reflect.Field;
import java.util.Arrays;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The types whose objects tasks may share, although their fields do not show it: they only cache
 * what they compute, or their makers promise that threads may share them and no task can learn of
 * another through them. Each stands with its subtypes and its relocated copies.
 */
final class SafeTypes {
  private static final String VALUES =
      """
      java.lang.Boolean java.lang.Byte java.lang.Character java.lang.Double java.lang.Float
      java.lang.Integer java.lang.Long java.lang.Short java.lang.String java.lang.Enum
      java.lang.Character$Subset java.lang.Runtime$Version java.lang.ClassLoader
      java.lang.reflect.Type java.lang.reflect.Member java.math.BigDecimal java.math.BigInteger
      java.math.MathContext java.io.File java.io.ObjectStreamField java.net.InetAddress
      java.net.InetSocketAddress java.net.URI java.net.URL java.nio.ByteOrder
      java.nio.charset.Charset java.nio.charset.CodingErrorAction java.nio.file.Path
      java.nio.file.attribute.FileTime java.security.Key java.security.SecureRandom
      java.security.cert.Certificate java.time.Clock java.time.ZoneId java.time.zone.ZoneRules
      java.time.chrono.Chronology java.time.temporal.TemporalAccessor java.time.temporal.ValueRange
      java.time.temporal.TemporalAmount java.time.temporal.TemporalField
      java.time.temporal.WeekFields java.util.Currency java.util.Locale java.util.UUID
      java.util.OptionalDouble java.util.OptionalInt java.util.OptionalLong
      javax.xml.datatype.Duration javax.xml.namespace.QName
      org.joda.time.DateTime org.joda.time.DateTimeZone org.joda.time.Duration org.joda.time.Instant
      org.joda.time.LocalDate org.joda.time.LocalDateTime org.joda.time.LocalTime
      org.joda.time.Period com.google.protobuf.ByteString com.typesafe.config.Config
      scala.Enumeration scala.math.BigDecimal scala.math.BigInt scala.collection.immutable.Range
      com.google.common.collect.NaturalOrdering
      scala.reflect.ClassTag kotlin.jvm.internal.CallableReference kotlin.enums.EnumEntries""";

  private static final String LOGGERS =
      """
      java.lang.System$Logger java.util.logging.Logger java.util.logging.Level org.slf4j.Logger
      org.slf4j.Marker org.apache.logging.log4j.Logger org.apache.logging.log4j.Marker
      org.apache.log4j.Category org.apache.commons.logging.Log""";

  private static final String PATTERNS_AND_FORMATTERS =
      """
      java.util.regex.Pattern kotlin.text.Regex com.google.re2j.Pattern com.jayway.jsonpath.JsonPath
      java.time.format.DateTimeFormatter java.util.Base64$Decoder java.util.Base64$Encoder
      java.util.HexFormat org.joda.time.format.DateTimeFormatter
      org.apache.commons.csv.CSVFormat
      com.google.common.base.CharMatcher com.google.common.base.Splitter
      com.google.common.hash.HashFunction com.google.common.io.BaseEncoding""";

  private static final String SCHEMAS =
      """
      org.apache.avro.LogicalType
      com.google.protobuf.Descriptors$GenericDescriptor org.apache.iceberg.Schema
      javax.xml.validation.Schema com.google.common.reflect.TypeToken
      org.apache.flink.api.common.typeinfo.TypeInformation org.apache.flink.util.OutputTag
      org.apache.flink.api.common.state.StateTtlConfig org.apache.flink.configuration.ConfigOption
      org.apache.flink.configuration.MemorySize org.apache.flink.table.api.Schema
      org.apache.flink.table.types.DataType org.apache.flink.table.types.logical.LogicalType""";

  private static final String CODECS =
      """
      jackson.core.JsonPointer com.google.protobuf.Parser
      com.google.protobuf.util.JsonFormat$Parser com.google.protobuf.util.JsonFormat$Printer""";

  /**
   * These have setters, or hand out or hold objects that do. They are safe only while no task
   * changes them. No method changes an object of any type above.
   */
  private static final String WITH_SETTERS =
      """
      java.util.TimeZone org.apache.commons.lang3.time.FastDateFormat
      org.apache.avro.Schema org.apache.avro.Schema$Field
      org.apache.flink.api.common.state.StateDescriptor
      org.apache.flink.api.common.state.v2.StateDescriptor
      jackson.databind.ObjectMapper jackson.databind.ObjectReader jackson.databind.ObjectWriter
      jackson.core.JsonFactory com.google.gson.Gson
      org.apache.avro.generic.GenericData org.apache.avro.generic.GenericDatumReader
      org.apache.avro.generic.GenericDatumWriter org.apache.avro.io.DecoderFactory
      org.apache.avro.io.EncoderFactory org.apache.avro.message.BinaryMessageDecoder
      org.apache.avro.message.BinaryMessageEncoder""";

  private static final Set<String> LISTED =
      words(
          String.join(
              " ", VALUES, LOGGERS, PATTERNS_AND_FORMATTERS, SCHEMAS, CODECS, WITH_SETTERS));

  /** The fields in which a descriptor or a Kotlin reference keeps what all tasks then call. */
  private static final Set<String> FUNCTIONS =
      Set.of("reduceFunction", "aggFunction", "aggregateFunction", "receiver");

  private static final Set<String> PROTOC =
      words("com.google.protobuf.MessageLite com.google.protobuf.Internal$EnumLite");

  private static final ClassValue<Set<String>> NAMES =
      new ClassValue<>() {
        @Override
        protected Set<String> computeValue(Class<?> type) {
          return withSupertypes(type).map(Class::getName).collect(Collectors.toUnmodifiableSet());
        }
      };

  private static final ClassValue<Boolean> IS_LISTED = subtypesOf(LISTED);
  private static final ClassValue<Boolean> HAS_SETTERS = subtypesOf(words(WITH_SETTERS));

  private static final ClassValue<Boolean> IS_GENERATED =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          return isOneOf(type, PROTOC) || isProtoFile(type) || isAvros(type);
        }
      };

  private SafeTypes() {}

  static boolean has(Class<?> type) {
    return IS_LISTED.get(type);
  }

  static boolean hasSetters(Class<?> type) {
    return HAS_SETTERS.get(type);
  }

  /** The names of the class and of all its supertypes. */
  private static Set<String> namesOf(Class<?> type) {
    return NAMES.get(type);
  }

  static ClassValue<Boolean> subtypesOf(Set<String> names) {
    return new ClassValue<>() {
      @Override
      protected Boolean computeValue(Class<?> type) {
        return isOneOf(type, names);
      }
    };
  }

  static boolean holdsAFunction(Field field) {
    return FUNCTIONS.contains(field.getName());
  }

  /** Whether Avro or protoc wrote the class, and with it all of its static fields. */
  static boolean isGenerated(Class<?> type) {
    return IS_GENERATED.get(type);
  }

  /** Protoc's messages are immutable, and Avro's records are not. */
  static boolean isMessage(Class<?> type) {
    return isGenerated(type) && !isAvros(type);
  }

  private static boolean isProtoFile(Class<?> type) {
    return Arrays.stream(type.getDeclaredFields())
            .anyMatch(field -> field.getType().getName().endsWith("Descriptors$FileDescriptor"))
        && Arrays.stream(type.getDeclaredMethods())
            .anyMatch(method -> method.getName().equals("registerAllExtensions"));
  }

  private static boolean isAvros(Class<?> type) {
    return isOneOf(type, Set.of("org.apache.avro.generic.GenericContainer"))
        && Arrays.stream(type.getDeclaredAnnotations())
            .anyMatch(mark -> mark.annotationType().getName().endsWith(".AvroGenerated"));
  }

  private static boolean isOneOf(Class<?> type, Set<String> names) {
    return namesOf(type).stream().flatMap(SafeTypes::tails).anyMatch(names::contains);
  }

  /** The name, and what is left of it after each dot. A relocated class has a longer prefix. */
  private static Stream<String> tails(String className) {
    return Stream.iterate(
        className, tail -> tail.contains("."), tail -> tail.substring(tail.indexOf('.') + 1));
  }

  private static Stream<Class<?>> withSupertypes(Class<?> type) {
    Stream<Class<?>> parents =
        Stream.concat(Stream.ofNullable(type.getSuperclass()), Stream.of(type.getInterfaces()));
    return Stream.concat(Stream.of(type), parents.flatMap(SafeTypes::withSupertypes));
  }

  static Set<String> words(String text) {
    return Set.of(text.split("\\s+", -1));
  }
}
