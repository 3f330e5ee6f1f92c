package dev.tidemark.flink.plan;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ObjectStreamConstants;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.apache.flink.streaming.api.graph.StreamConfig;

/**
 * The names of the classes and lambdas that an operator and its key selectors are made of. They are
 * read from the serialized form, since making the objects would run the job's code once more.
 */
final class FunctionNames {
  private static final List<String> SERIALIZED =
      List.of("serializedUDF", "statePartitioner0", "statePartitioner1");
  private static final Pattern NAME = Pattern.compile("(?!java[./])[\\w$./]{1,200}");

  private FunctionNames() {}

  static List<String> of(StreamConfig operator) {
    Set<String> names = new TreeSet<>();
    for (String key : SERIALIZED) {
      byte[] bytes = operator.getConfiguration().getBytes(key, new byte[0]);
      for (int at = 0; at + 3 < bytes.length; at++) {
        int length = bytes[at + 2] & 0xFF;
        boolean tagged =
            bytes[at] == ObjectStreamConstants.TC_CLASSDESC
                || bytes[at] == ObjectStreamConstants.TC_STRING;
        if (tagged && bytes[at + 1] == 0 && at + 3 + length <= bytes.length) {
          String text = new String(bytes, at + 3, length, ISO_8859_1);
          if (NAME.matcher(text).matches()) {
            names.add(text.replace('/', '.'));
          }
        }
      }
    }
    return List.copyOf(names);
  }
}
