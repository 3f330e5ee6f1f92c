package dev.tidemark.consensus.node;

import dev.tidemark.consensus.snapshot.Durable;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A small file without which a node only waits longer. So a damaged one counts as absent. */
record NoteFile(Path path) {
  private static final Logger LOG = LoggerFactory.getLogger(NoteFile.class);

  interface Content {
    void writeTo(DataOutputStream out) throws IOException;
  }

  void write(Content content) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    DataOutputStream out = new DataOutputStream(bytes);
    content.writeTo(out);
    out.writeInt(checksum(bytes.toByteArray(), bytes.size()));
    Durable.write(path, bytes.toByteArray());
  }

  Optional<DataInputStream> read() throws IOException {
    if (!Files.exists(path)) {
      return Optional.empty();
    }
    byte[] bytes = Files.readAllBytes(path);
    int length = bytes.length - Integer.BYTES;
    if (length <= 0 || ByteBuffer.wrap(bytes).getInt(length) != checksum(bytes, length)) {
      LOG.warn("{} is damaged, and is ignored", path);
      return Optional.empty();
    }
    return Optional.of(new DataInputStream(new ByteArrayInputStream(bytes, 0, length)));
  }

  private static int checksum(byte[] bytes, int length) {
    CRC32C sum = new CRC32C();
    sum.update(bytes, 0, length);
    return (int) sum.getValue();
  }
}
