package dev.tidemark.consensus.node;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;

import dev.tidemark.consensus.gate.Departures;
import dev.tidemark.consensus.gate.Departures.Departure;
import dev.tidemark.consensus.raft.Halt;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This node's {@link Departures}, which are synced before anyone hears of them. */
final class Declarations {
  private static final Logger LOG = LoggerFactory.getLogger(Declarations.class);

  private final NoteFile file;
  private final Path record;
  private final Halt halt;
  private volatile Departures known;

  Declarations(Path folder, Halt halt) throws IOException {
    this.halt = halt;
    file = new NoteFile(folder.resolve("departures"));
    record = folder.resolve("declared-gone.log");
    DataInputStream in = file.read().orElse(null);
    known = in == null ? Departures.NONE : read(in);
  }

  Departures known() {
    return known;
  }

  synchronized void update(UnaryOperator<Departures> change) {
    Departures next = change.apply(known);
    if (next.equals(known) || halt.isSet()) {
      return;
    }
    try {
      for (Map.Entry<String, Departure> each : next.byId().entrySet()) {
        String id = each.getKey();
        if (next.isGone(id) && !known.isGone(id)) {
          note(id, each.getValue().reason());
        } else if (known.isGone(id) && !next.isGone(id)) {
          LOG.info("{} has answered or was removed, and no longer counts as gone", id);
        }
      }
      file.write(out -> write(next, out));
      known = next;
    } catch (IOException e) {
      halt.diskFailed(e);
    }
  }

  private void note(String id, String reason) throws IOException {
    Files.writeString(record, Instant.now() + " " + id + " " + reason + "\n", CREATE, APPEND, SYNC);
    LOG.warn(
        "An operator declared {} gone for good ({}). Whatever only it remembered is lost.",
        id,
        reason);
  }

  /** Once the node is halted, returns when no write is left that could reach its next start. */
  void awaitIdle() {
    update(UnaryOperator.identity());
  }

  static void write(Departures departures, DataOutputStream out) throws IOException {
    out.writeInt(departures.byId().size());
    for (Map.Entry<String, Departure> each : departures.byId().entrySet()) {
      out.writeUTF(each.getKey());
      out.writeInt(each.getValue().step());
      out.writeUTF(each.getValue().reason());
    }
  }

  static Departures read(DataInputStream in) throws IOException {
    Map<String, Departure> byId = new HashMap<>();
    for (int left = in.readInt(); left > 0; left--) {
      byId.put(in.readUTF(), new Departure(in.readInt(), in.readUTF()));
    }
    return new Departures(byId);
  }
}
