package dev.tidemark.query.sql;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.calcite.linq4j.function.Strict;
import org.apache.commons.lang3.StringUtils;
import org.jspecify.annotations.Nullable;

/** Flink's {@link Functions} of strings. Each gives null for a null. */
@Strict
public final class Texts {
  private Texts() {}

  public static int charLength(String text) {
    return text.codePointCount(0, text.length());
  }

  public static int characterLength(String text) {
    return charLength(text);
  }

  public static int length(String text) {
    return charLength(text);
  }

  public static @Nullable String substring(String text, long place) {
    return substring(text, place, Integer.MAX_VALUE);
  }

  /** The place 0 is the first too, and a negative one counts from the end. */
  public static @Nullable String substring(String text, long place, long length) {
    if (length < 0) {
      return null;
    }
    int[] letters = text.codePoints().toArray();
    long start = place < 0 ? letters.length + place : Math.max(0, place - 1);
    return start < 0 || start >= letters.length
        ? ""
        : new String(letters, (int) start, (int) Math.min(letters.length - start, length));
  }

  public static @Nullable String substr(String text, long place) {
    return substring(text, place);
  }

  public static @Nullable String substr(String text, long place, long length) {
    return substring(text, place, length);
  }

  public static @Nullable String left(String text, long length) {
    return substring(text, 1, Math.max(0, length));
  }

  public static @Nullable String right(String text, long length) {
    return length <= 0 ? "" : substring(text, -Math.min(length, charLength(text)));
  }

  public static int position(String part, String text) {
    int at = text.indexOf(part);
    return at < 0 ? 0 : text.codePointCount(0, at) + 1;
  }

  public static int locate(String part, String text) {
    return position(part, text);
  }

  public static int instr(String text, String part) {
    return position(part, text);
  }

  public static int strpos(String text, String part) {
    return position(part, text);
  }

  /** An empty text is found between any two letters. */
  public static String replace(String text, String old, String with) {
    return text.replace(old, with);
  }

  public static @Nullable String lpad(String text, long length, String pad) {
    return length < 0 || pad.isEmpty()
        ? null
        : StringUtils.leftPad(text, Math.toIntExact(length), pad).substring(0, (int) length);
  }

  public static @Nullable String rpad(String text, long length, String pad) {
    return length < 0 || pad.isEmpty()
        ? null
        : StringUtils.rightPad(text, Math.toIntExact(length), pad).substring(0, (int) length);
  }

  public static @Nullable String splitIndex(String text, String separator, long index) {
    String[] parts = StringUtils.splitByWholeSeparatorPreserveAllTokens(text, separator);
    return index < 0 || index >= parts.length ? null : parts[(int) index];
  }

  public static boolean regexp(String text, String pattern) {
    return !pattern.isEmpty() && Pattern.compile(pattern).matcher(text).find();
  }

  public static @Nullable String regexpExtract(String text, String pattern) {
    return regexpExtract(text, pattern, 0);
  }

  public static @Nullable String regexpExtract(String text, String pattern, long group) {
    Matcher match = Pattern.compile(pattern).matcher(text);
    return match.find() && group >= 0 && group <= match.groupCount()
        ? match.group((int) group)
        : null;
  }

  /** A {@code $1} in the replacement is just that. */
  public static String regexpReplace(String text, String pattern, String with) {
    return text.replaceAll(pattern, Matcher.quoteReplacement(with));
  }

  @SuppressWarnings("deprecation")
  public static String md5(String text) {
    return digest(Hashing.md5(), text);
  }

  @SuppressWarnings("deprecation")
  public static String sha1(String text) {
    return digest(Hashing.sha1(), text);
  }

  public static String sha512(String text) {
    return digest(Hashing.sha512(), text);
  }

  public static String toBase64(String text) {
    return Base64.getEncoder().encodeToString(text.getBytes(StandardCharsets.UTF_8));
  }

  public static boolean startswith(String text, String part) {
    return text.startsWith(part);
  }

  public static boolean endswith(String text, String part) {
    return text.endsWith(part);
  }

  public static String sha256(String text) {
    return digest(Hashing.sha256(), text);
  }

  private static String digest(HashFunction function, String text) {
    return function.hashString(text, StandardCharsets.UTF_8).toString();
  }
}
