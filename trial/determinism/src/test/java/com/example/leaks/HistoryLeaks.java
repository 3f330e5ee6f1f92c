package com.example.leaks;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.StringWriter;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.math.BigDecimal;
import java.nio.charset.Charset;
import java.rmi.server.UID;
import java.text.MessageFormat;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Hashtable;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Properties;
import java.util.TimeZone;
import java.util.TreeMap;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.logging.Level;
import java.util.logging.LogRecord;

/** What would tell which JDK a runner has, or what it has run before. */
@SuppressWarnings("all")
public final class HistoryLeaks {
  public enum Scale {
    UNITS;

    final BigDecimal factor = new BigDecimal(System.getProperty("factor", "1"));
  }

  @Retention(RetentionPolicy.RUNTIME)
  public @interface Scaled {
    Scale value();

    Scale[] all();
  }

  @Scaled(value = Scale.UNITS, all = Scale.UNITS)
  static final class Amount {}

  @Leak(gives = "true")
  public static Object enumOfAnAnnotation() {
    Scaled scaled = Amount.class.getAnnotation(Scaled.class);
    return scaled.value() == Scale.UNITS && scaled.all()[0] == Scale.UNITS;
  }

  @Leak(constant = true)
  public static Object messageOfAFailedCast() {
    try {
      return (String) (Object) new Amount();
    } catch (ClassCastException failed) {
      return failed.getMessage() + Amount.class.getModule();
    }
  }

  @Leak(gives = "[96636889, 115845797, 95537729]")
  public static Object hashesOfLocales() {
    return List.of(
        Locale.US.hashCode(),
        Locale.forLanguageTag("sr-Latn-RS-u-nu-thai").hashCode(),
        new Locale.Builder().setLanguageTag("de-CH-x-lvariant-old").build().hashCode());
  }

  @Leak(gives = "[four=, one=, two=, three=]")
  public static Object orderOfStoredProperties() throws Exception {
    Properties properties = new Properties();
    List.of("one", "two", "three", "four").forEach(key -> properties.setProperty(key, ""));
    StringWriter text = new StringWriter();
    properties.store(text, null);
    return text.toString().lines().skip(1).toList();
  }

  @Leak(gives = "|cafe| |au_lait|")
  public static Object wordBoundaries() {
    return "café au_lait".replaceAll("\\b", "|").replace('é', 'e');
  }

  @Leak(gives = "@java.lang.annotation.Retention(RUNTIME) true GMT US-ASCII {0,choice,0.0#{a}")
  public static Object namesAndPatterns() {
    return String.join(
        " ",
        Scaled.class.getAnnotation(Retention.class).toString(),
        "" + Amount.class.getAnnotation(Scaled.class).toString().contains("HistoryLeaks$Scaled"),
        TimeZone.getTimeZone("GMT+01:02:03").getID(),
        Charset.forName("default").name(),
        new MessageFormat("{0,choice,0#'{'a}").toPattern());
  }

  @Leak(gives = "-571416579")
  public static Object ordersOfOlderMaps() throws Exception {
    List<String> orders = new ArrayList<>();
    Map<String, Integer> source = new TreeMap<>();
    for (int size = 1; size <= 100; size++) {
      source.put("key" + size * 7919, size);
      ByteArrayOutputStream bytes = new ByteArrayOutputStream();
      new ObjectOutputStream(bytes).writeObject(new Hashtable<>(source));
      orders.add("" + new WeakHashMap<>(source));
      orders.add(
          "" + new ObjectInputStream(new ByteArrayInputStream(bytes.toByteArray())).readObject());
    }
    return orders.hashCode();
  }

  /** Java 17's own answer. */
  @Leak(gives = "224093012")
  public static Object ordersOfCopies() throws Exception {
    List<Object> orders = new ArrayList<>();
    Map<String, Integer> source = new TreeMap<>();
    for (int size = 1; size <= 50; size++) {
      source.put("key" + size * 7919, size);
      Map<String, Integer> filled = new ConcurrentHashMap<>();
      filled.put("first", 0);
      filled.putAll(source);
      ByteArrayOutputStream bytes = new ByteArrayOutputStream();
      new ObjectOutputStream(bytes).writeObject(new HashMap<>(source));
      orders.add(new HashMap<>(source));
      orders.add(new HashSet<>(source.keySet()));
      orders.add(new ConcurrentHashMap<>(source));
      orders.add(filled);
      orders.add(new ObjectInputStream(new ByteArrayInputStream(bytes.toByteArray())).readObject());
    }
    return orders.toString().hashCode();
  }

  @Leak(gives = "pool-1-thread-1")
  public static Object nameOfAPoolsThread() {
    return Executors.defaultThreadFactory().newThread(() -> {}).getName();
  }

  @Leak
  public static Object idsOfRmi() {
    return new UID() + " " + new UID();
  }

  @Leak(gives = "0 1")
  public static Object numbersOfLogRecords() {
    return new LogRecord(Level.INFO, "").getSequenceNumber()
        + " "
        + new LogRecord(Level.INFO, "").getSequenceNumber();
  }
}
