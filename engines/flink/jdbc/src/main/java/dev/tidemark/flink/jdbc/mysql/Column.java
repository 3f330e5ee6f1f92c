package dev.tidemark.flink.jdbc.mysql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.temporal.ChronoField.NANO_OF_SECOND;

import dev.tidemark.flink.bind.JsonRows;
import dev.tidemark.flink.jdbc.mysql.Type.Kind;
import dev.tidemark.sim.spi.EngineFailure;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.sql.SQLException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A column, and what it makes of a value in strict mode. It holds values as the oracle gets them.
 */
final class Column {
  private static final Map<String, Integer> BITS =
      Map.of("boolean", 8, "tinyint", 8, "smallint", 16, "mediumint", 24, "int", 32, "bigint", 64);

  /** In bytes. The longer ones are more than a trial writes. */
  private static final Map<String, Integer> CAPACITIES =
      Map.of("tiny", 255, "", 65_535, "medium", 16_777_215, "long", 16_777_215);

  private static final Pattern NUMBER = Pattern.compile("-?\\d{1,18}(\\.\\d{1,18})?");
  private static final int NANO_PLACES = 9;
  private static final double MOST_EXACT = 1e18;

  final String name;
  final String declared;

  /** The numbers in its brackets. */
  int size;

  int scale;
  List<String> members = List.of();
  boolean unsigned;

  /** Whether a reader takes 0 and 1 for false and true. Null until a write tells. */
  @Nullable Boolean holdsFlags = false;

  String characterSet = "utf8mb4";
  boolean nullable = true;
  boolean generates;
  @Nullable Term initial;
  @Nullable Term onUpdate;

  Column(String name, String declared) {
    this.name = name;
    this.declared = declared;
  }

  Type type() {
    return switch (declared) {
      case "boolean", "tinyint", "smallint", "mediumint", "int", "bigint" ->
          (unsigned ? Kind.UNSIGNED : Kind.WHOLE).type();
      case "decimal" -> Kind.DECIMAL.type();
      case "float", "double" -> Kind.DOUBLE.type();
      case "char", "varchar", "tinytext", "text", "mediumtext", "longtext" ->
          new Type(Kind.TEXT, characterSet, Type.Literal.TIME);
      case "date", "datetime", "timestamp" -> Kind.DATETIME.type();
      case "varbinary", "tinyblob", "blob", "mediumblob", "longblob" -> Kind.BYTES.type();
      case "json" -> Kind.JSON.type();
      case "time", "enum" -> Kind.OTHER.type();
      default -> throw Errors.refusal("the type " + declared + " of " + name);
    };
  }

  /** As an expression sees it. */
  @Nullable Object read(@Nullable Object held) {
    if (held instanceof Boolean flag) {
      return Term.truth(flag);
    }
    if (held instanceof Float single) {
      return single.doubleValue();
    }
    return held instanceof LocalDate day ? day.atStartOfDay() : held;
  }

  @Nullable Object hold(@Nullable Object value, Kind kind) throws SQLException {
    if (value == null) {
      if (!nullable) {
        throw Errors.isNull(name);
      }
      return null;
    }
    if (holdsFlags == null && kind != Kind.TEXT) {
      holdsFlags = Term.isTruth(value);
    }
    Object held =
        switch (type().kind()) {
          case WHOLE, UNSIGNED -> whole(exact(value, kind));
          case DECIMAL -> decimal(exact(value, kind));
          case DOUBLE -> inexact(value, kind);
          case TEXT ->
              kind == Kind.TEXT || kind == Kind.WHOLE || kind == Kind.UNSIGNED
                  ? text(value.toString())
                  : null;
          case DATETIME -> kind == Kind.TEXT || kind == Kind.DATETIME ? time(value) : null;
          case BYTES -> value instanceof byte[] bytes ? fitting(bytes, bytes.length) : null;
          case JSON ->
              kind == Kind.TEXT
                  ? new JsonRows.Document(JsonText.normal((String) value, name))
                  : kind == Kind.JSON ? value : null;
          default ->
              declared.equals("time") ? timeOfDay(value) : members.contains(value) ? value : null;
        };
    if (held == null) {
      throw refusal(value, kind);
    }
    return held;
  }

  private EngineFailure refusal(Object value, Kind kind) {
    return Errors.refusal(
        "the %s value %s for the %s column %s"
            .formatted(kind, value instanceof byte[] ? "" : value, declared, name));
  }

  private BigDecimal exact(Object value, Kind kind) throws SQLException {
    if (value instanceof Double real && Math.abs(real) < MOST_EXACT && (real >= 0 || !unsigned)) {
      return BITS.containsKey(declared)
          ? new BigDecimal(Math.rint(real))
          : BigDecimal.valueOf(real);
    }
    if (kind == Kind.TEXT && value instanceof String text) {
      if (!text.isEmpty() && Character.isLetter(text.charAt(0)) && type().kind() != Kind.DOUBLE) {
        throw Errors.noNumber(text, name);
      }
      if (NUMBER.matcher(text).matches() && !(unsigned && text.startsWith("-"))) {
        return new BigDecimal(text);
      }
    }
    if (value instanceof BigDecimal exact) {
      return exact;
    }
    throw refusal(value, kind);
  }

  private Object whole(BigDecimal value) throws SQLException {
    BigDecimal whole = value.setScale(0, RoundingMode.HALF_UP);
    int bits = Objects.requireNonNull(BITS.get(declared)) - (unsigned ? 0 : 1);
    if ((unsigned && value.signum() < 0) || whole.toBigInteger().bitLength() > bits) {
      throw Errors.outOfRange(name);
    }
    boolean isFlag = declared.equals("boolean") && (whole.signum() == 0 || whole.intValue() == 1);
    return isFlag ? (Object) (whole.signum() != 0) : whole;
  }

  private BigDecimal decimal(BigDecimal value) throws SQLException {
    BigDecimal rounded = value.setScale(scale, RoundingMode.HALF_UP);
    if (rounded.precision() > size) {
      throw Errors.outOfRange(name);
    }
    return rounded;
  }

  private Object inexact(Object value, Kind kind) throws SQLException {
    double real = value instanceof Double given ? given : exact(value, kind).doubleValue();
    if (declared.equals("float") && Math.abs(real) > Float.MAX_VALUE) {
      throw Errors.outOfRange(name);
    }
    return declared.equals("float") ? (Object) ((float) real + 0f) : (Object) (real + 0.0);
  }

  private String text(String value) throws SQLException {
    int most =
        characterSet.startsWith("utf8mb4")
            ? Character.MAX_CODE_POINT
            : characterSet.startsWith("utf8") ? Character.MAX_VALUE : Byte.MAX_VALUE;
    Errors.require(
        value.codePoints().allMatch(each -> each <= most),
        "the text '%s' in %s, whose character set is %s".formatted(value, name, characterSet));
    boolean byCharacters = declared.endsWith("char");
    int length =
        byCharacters ? value.codePointCount(0, value.length()) : value.getBytes(UTF_8).length;
    Errors.require(
        length <= capacity() || value.strip().equals(value), "spaces beyond the end of " + name);
    return fitting(declared.equals("char") ? Collation.UTF8MB4_BIN.key(value) : value, length);
  }

  private int capacity() {
    return CAPACITIES.getOrDefault(declared.replace("text", "").replace("blob", ""), size);
  }

  private <T> T fitting(T value, int length) throws SQLException {
    if (length > capacity()) {
      throw Errors.tooLong(name);
    }
    return value;
  }

  private Object time(Object value) throws SQLException {
    if (value instanceof String text && text.endsWith("Z") && text.contains("T")) {
      throw Errors.noTime(value, name);
    }
    LocalDateTime time =
        rounded(value instanceof String text ? Type.time(text) : (LocalDateTime) value);
    long second = time.toEpochSecond(ZoneOffset.UTC);
    if (declared.equals("timestamp") && (second < 1 || second > Integer.MAX_VALUE)) {
      throw Errors.noTime(value, name);
    }
    return declared.equals("date") ? time.toLocalDate() : time;
  }

  private LocalDateTime rounded(LocalDateTime time) {
    int unit = BigDecimal.TEN.pow(NANO_PLACES - size).intValue();
    return time.withNano(0).plusNanos((time.get(NANO_OF_SECOND) + unit / 2L) / unit * unit);
  }

  private @Nullable LocalTime timeOfDay(Object value) {
    LocalDateTime time =
        value instanceof LocalTime given
            ? LocalDate.EPOCH.atTime(given)
            : value instanceof String ? Type.time("1970-01-01 " + value) : LocalDateTime.MIN;
    return rounded(time).toLocalDate().equals(LocalDate.EPOCH) ? rounded(time).toLocalTime() : null;
  }
}
