package dev.tidemark.worker.runner;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator.Feature;
import com.fasterxml.jackson.databind.ObjectWriter;
import dev.tidemark.verdict.Json;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStream;
import org.jspecify.annotations.Nullable;

/** One end of the pipes between a supervisor and its runner: one JSON object a line. */
public final class Lines<I, O> {
  private static final ObjectWriter WRITER =
      Json.MAPPER
          .writer()
          .withoutFeatures(Feature.AUTO_CLOSE_TARGET, Feature.FLUSH_PASSED_TO_STREAM);

  private final BufferedReader input;
  private final Class<I> incoming;
  private final OutputStream output;

  public Lines(InputStream input, Class<I> incoming, OutputStream output) {
    this.input = new BufferedReader(new InputStreamReader(input, UTF_8));
    this.incoming = incoming;
    this.output = output;
  }

  /** The next message, or null once the other side has gone. */
  public @Nullable I receive() throws IOException {
    String line = input.readLine();
    return line == null ? null : Json.MAPPER.readValue(line, incoming);
  }

  public void send(O message) throws IOException {
    synchronized (output) {
      // Not as one array: every slot of a worker may be sending a spec of megabytes.
      WRITER.writeValue(output, message);
      output.write('\n');
      output.flush();
    }
  }
}
