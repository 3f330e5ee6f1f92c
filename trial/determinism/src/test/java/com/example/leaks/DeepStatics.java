package com.example.leaks;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.math.MathContext;
import java.net.http.HttpHeaders;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.StandardWatchEventKinds;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.spec.ECPoint;
import java.text.DecimalFormat;
import java.text.NumberFormat;
import java.text.SimpleDateFormat;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.Comparator;
import java.util.Date;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.zip.Deflater;
import javax.xml.datatype.DatatypeConstants;
import javax.xml.datatype.DatatypeFactory;
import javax.xml.datatype.Duration;
import org.acme.Helper;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;

/** Right and wrong ways to share an object. Each method is given a task and a rising number. */
@SuppressWarnings({
  "JavaUtilDate",
  "NullAway",
  "ModifiedButNotUsed",
  "ComputeIfAbsentAmbiguousReference"
})
public final class DeepStatics {
  private static final Outer OUTER = new Outer();
  private static final Map<String, SimpleDateFormat> FORMATS = new ConcurrentHashMap<>();
  private static final Map<String, SimpleDateFormat> LOCKED_FORMATS = new ConcurrentHashMap<>();
  private static final Map<String, DecimalFormat> DECIMALS = new ConcurrentHashMap<>();
  private static final Scratch[] SLOTS = {new Scratch()};
  private static final Map<String, Integer> LATEST = new HashMap<>(Map.of("rate", 1));
  private static final List<Integer> BATCH = new ArrayList<>();
  private static final Map<Integer, String> LRU = new Lru();
  private static final Map<Integer, String> LOCKED_LRU = Collections.synchronizedMap(new Lru());
  private static final List<Scratch> VIEW =
      Collections.unmodifiableList(new ArrayList<>(List.of(new Scratch())));
  private static final Map<Integer, Scratch> BY_INDEX = new ConcurrentHashMap<>();
  private static final Map<Integer, Map<Integer, String>> NESTED = new ConcurrentHashMap<>();
  private static final ByteBuffer BUFFER = ByteBuffer.allocate(8);
  private static final String[][] TABLE = {new String[50]};
  private static final Queue<Scratch> POOL = new ConcurrentLinkedQueue<>(List.of(new Scratch()));
  private static final Schema SCHEMA =
      SchemaBuilder.record("Row").fields().requiredInt("amount").endRecord();
  private static final GenericData.Record RECORD = new GenericData.Record(SCHEMA);
  private static final GenericData.Record LOCKED_RECORD = new GenericData.Record(SCHEMA);
  private static final BinaryDecoder DECODER =
      DecoderFactory.get().binaryDecoder(new byte[0], null);
  private static final GenericDatumReader<Object> READER = new GenericDatumReader<>(SCHEMA);
  private static final ObjectMapper JSON = new ObjectMapper();
  private static Scratch lazy;

  private DeepStatics() {}

  static final class Scratch {
    int amount;
  }

  static final class Outer {
    final Scratch inner = new Scratch();
  }

  static final class Lru extends LinkedHashMap<Integer, String> {
    private static final long serialVersionUID = 1;

    @Override
    protected boolean removeEldestEntry(Map.Entry<Integer, String> eldest) {
      return size() > 3;
    }
  }

  public static void nestedScratch(int task, int turn) {
    OUTER.inner.amount = turn;
  }

  public static void lazySingleton(int task, int turn) {
    if (lazy == null) {
      lazy = new Scratch();
    }
    lazy.amount = turn;
  }

  public static String cachedFormat(int task, int turn) {
    return FORMATS.computeIfAbsent("yyyy", SimpleDateFormat::new).format(new Date(turn));
  }

  /** As after a window, which fires in few of a task's turns. */
  public static String seldomUsedFormat(int task, int turn) {
    return turn % 131 == 0 ? cachedFormat(task, turn) : "";
  }

  public static String oneFormatForEachTask(int task, int turn) {
    return FORMATS.computeIfAbsent("yyyy " + task, SimpleDateFormat::new).format(new Date(turn));
  }

  public static String cachedDecimalFormat(int task, int turn) {
    return DECIMALS.computeIfAbsent("0.00", DecimalFormat::new).format(turn);
  }

  public static void scratchInArray(int task, int turn) {
    SLOTS[0].amount = turn;
  }

  public static void overwrittenEntry(int task, int turn) {
    LATEST.put("rate", turn);
  }

  public static void listThatEndsEmpty(int task, int turn) {
    BATCH.add(turn);
    BATCH.clear();
  }

  public static String unlockedLru(int task, int turn) {
    return LRU.computeIfAbsent(turn, String::valueOf);
  }

  public static void behindAView(int task, int turn) {
    VIEW.get(0).amount = turn;
  }

  public static void bySubtaskInTwoStages(int task, int turn) {
    oneObjectForEachTask(task % 2, turn);
  }

  public static void buffer(int task, int turn) {
    BUFFER.clear().putLong(turn).clear();
  }

  public static void avroRecord(int task, int turn) {
    RECORD.put(0, turn);
  }

  public static int avroDecoder(int task, int turn) throws IOException {
    return DecoderFactory.get().binaryDecoder(new byte[20], DECODER).readInt();
  }

  public static String nestedCache(int task, int turn) {
    return NESTED
        .computeIfAbsent(0, key -> new ConcurrentHashMap<>())
        .computeIfAbsent(turn, String::valueOf);
  }

  public static String lockedLru(int task, int turn) {
    return LOCKED_LRU.computeIfAbsent(turn, String::valueOf);
  }

  public static String lockedCachedFormat(int task, int turn) {
    SimpleDateFormat format = LOCKED_FORMATS.computeIfAbsent("yyyy", SimpleDateFormat::new);
    synchronized (format) {
      return format.format(new Date(turn));
    }
  }

  public static synchronized String lockedAvroRecord(int task, int turn) {
    LOCKED_RECORD.put(0, turn);
    return LOCKED_RECORD.toString();
  }

  public static void oneObjectForEachTask(int task, int turn) {
    BY_INDEX.computeIfAbsent(task, key -> new Scratch()).amount = turn;
  }

  public static void lazyTable(int task, int turn) {
    if (TABLE[0][turn % 50] == null) {
      TABLE[0][turn % 50] = String.valueOf(turn % 50);
    }
  }

  public static void threadSafeLibraries(int task, int turn) throws IOException {
    JSON.readTree(JSON.writeValueAsString(Map.of("field" + turn, turn)));
    READER.read(null, DecoderFactory.get().binaryDecoder(new byte[] {2}, null));
  }

  public static void lateHash(int task, int turn) {
    if (turn == 399) {
      System.out.println(OUTER.inner.hashCode());
    }
  }

  public static void helperInAnotherPackage(int task, int turn) {
    Helper.day(86_400_000L * turn);
  }

  public static void deflater(int task, int turn) {
    Deflating.DEFLATER.reset();
  }

  public static void writer(int task, int turn) {
    Writing.WRITER.write(turn);
    Writing.WRITER.getBuffer().setLength(0);
  }

  public static void safeJdkObjects(int task, int turn) {
    var unused = Constants.ALL.get(turn % Constants.ALL.size());
  }

  public static void immutableJdkObjects(int task, int turn) {
    var unused = Immutables.ALL.get(turn % Immutables.ALL.size()).toString();
  }

  public static void clearedScratch(int task, int turn) {
    Cleared.SCRATCH.amount = turn + 1;
    Cleared.SCRATCH.amount = 0;
  }

  public static void lockedClearedScratch(int task, int turn) {
    synchronized (Cleared.LOCKED) {
      Cleared.LOCKED.amount = turn + 1;
      Cleared.LOCKED.amount = 0;
    }
  }

  public static void clearedField(int task, int turn) {
    Cleared.current = "turn " + turn;
    Cleared.current = null;
  }

  public static void reconfiguredMapper(int task, int turn) {
    Mappers.JSON.setDateFormat(new SimpleDateFormat("yyyy", Locale.ROOT));
  }

  private static final class Cleared {
    static final Scratch SCRATCH = new Scratch();
    static final Scratch LOCKED = new Scratch();

    @SuppressWarnings("UnusedVariable")
    static String current;
  }

  private static final class Mappers {
    static final ObjectMapper JSON = new ObjectMapper();
  }

  private static final class Deflating {
    static final Deflater DEFLATER = new Deflater();
  }

  private static final class Writing {
    static final StringWriter WRITER = new StringWriter();
  }

  private static final class Constants {
    static final List<Object> ALL =
        List.of(
            new Object(),
            Pattern.compile("a"),
            DateTimeFormatter.ISO_DATE,
            StandardCharsets.UTF_8,
            Base64.getEncoder(),
            MathContext.DECIMAL64,
            Comparator.reverseOrder(),
            TimeUnit.DAYS,
            new Random(1));
  }

  private static final class Immutables {
    static final FileTime EPOCH = FileTime.fromMillis(0);
    static final Duration DAY = DatatypeFactory.newDefaultInstance().newDuration("P1D");
    static final List<Object> ALL =
        List.of(
            EPOCH,
            DAY,
            DatatypeConstants.DAYS,
            NumberFormat.Field.INTEGER,
            new Locale.LanguageRange("en"),
            new ECPoint(BigInteger.ONE, BigInteger.TEN),
            new RuntimePermission("any"),
            HttpHeaders.of(Map.of(), (name, value) -> true),
            PosixFilePermissions.asFileAttribute(Set.of()),
            StandardWatchEventKinds.ENTRY_CREATE);
  }

  public static void pool(int task, int turn) {
    Scratch borrowed = POOL.remove();
    borrowed.amount = turn;
    POOL.add(borrowed);
  }
}
