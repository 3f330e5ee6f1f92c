package dev.tidemark.workload.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.spec.Contract;
import dev.tidemark.spec.Mapping;
import dev.tidemark.spec.Texts;
import dev.tidemark.spec.expression.Type;
import dev.tidemark.verdict.Json;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Writes the key and the headers of one input's records, as UTF-8 text. */
public final class EnvelopeWriter {
  private final @Nullable Source key;
  private final List<Source> keyObject;
  private final List<Source> headers;

  public EnvelopeWriter(Contract.Input input, Texts texts) {
    Contract.Envelope envelope = input.envelopeOrUsual();
    key = envelope.key() == null ? null : new Source(input, envelope.key(), texts);
    keyObject =
        Objects.requireNonNullElse(envelope.keyObject(), List.<Mapping>of()).stream()
            .map(each -> new Source(input, each, texts))
            .toList();
    headers = envelope.headers().stream().map(each -> new Source(input, each, texts)).toList();
  }

  public byte @Nullable [] key(long[] values) {
    if (keyObject.isEmpty()) {
      return key == null ? null : write(key, values);
    }
    Map<String, @Nullable Object> members = new LinkedHashMap<>();
    keyObject.forEach(each -> members.put(each.mapping.column(), each.boxed(values[each.slot])));
    return Json.MAPPER.valueToTree(members).toString().getBytes(UTF_8);
  }

  public Map<String, byte[]> headers(long[] values) {
    if (headers.isEmpty()) {
      return Map.of();
    }
    Map<String, byte[]> written = new LinkedHashMap<>();
    for (Source header : headers) {
      byte[] text = write(header, values);
      if (text != null) {
        written.put(header.mapping.column(), text);
      }
    }
    return written;
  }

  private static byte @Nullable [] write(Source source, long[] values) {
    long value = values[source.slot];
    return value == Type.NULL ? null : source.text(value).getBytes(UTF_8);
  }
}
