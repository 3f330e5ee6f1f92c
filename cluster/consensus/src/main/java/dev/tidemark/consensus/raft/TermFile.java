package dev.tidemark.consensus.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.consensus.snapshot.DamageException;
import dev.tidemark.consensus.snapshot.Durable;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;
import java.util.zip.CRC32C;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.server.storage.RaftStorageMetadataFile;

/**
 * The term and the vote, in Ratis's format but padded to one sector and overwritten in place, which
 * a disk does whole or not at all. Ratis would sync a new file and rename it: four times the disk
 * operations, twice in each election, and a loss of power could still undo the rename.
 */
final class TermFile implements RaftStorageMetadataFile {
  private static final int SECTOR_BYTES = 512;

  private final Path file;
  private RaftStorageMetadata stored;

  TermFile(Path file) throws IOException {
    this.file = file;
    boolean exists = Files.exists(file);
    stored = exists ? read(file) : RaftStorageMetadata.getDefault();
    if (!exists || Files.size(file) != SECTOR_BYTES) {
      Durable.write(file, sector(stored));
    }
  }

  private static RaftStorageMetadata read(Path file) throws IOException {
    Properties fields = new Properties();
    try {
      fields.load(new StringReader(new String(Files.readAllBytes(file), UTF_8)));
      String vote = fields.getProperty("votedFor");
      if (vote == null) {
        throw new IllegalArgumentException("it has no vote");
      }
      RaftStorageMetadata found =
          RaftStorageMetadata.valueOf(
              Long.parseLong(fields.getProperty("term")), RaftPeerId.valueOf(vote));
      // Releases before 0.6.0 wrote no checksum.
      if (!fields.getProperty("checksum", checksum(found)).equals(checksum(found))) {
        throw new IllegalArgumentException("the content does not match its checksum");
      }
      return found;
    } catch (IllegalArgumentException e) {
      throw new DamageException(file, String.valueOf(e.getMessage()));
    }
  }

  private static String fields(RaftStorageMetadata metadata) {
    return "term=" + metadata.getTerm() + "\nvotedFor=" + metadata.getVotedFor();
  }

  private static String checksum(RaftStorageMetadata metadata) {
    CRC32C checksum = new CRC32C();
    checksum.update(fields(metadata).getBytes(UTF_8));
    return Long.toString(checksum.getValue());
  }

  private static byte[] sector(RaftStorageMetadata metadata) {
    // First, so that no one damaged byte can change a field and hide the checksum too.
    String text = "checksum=" + checksum(metadata) + "\n" + fields(metadata);
    return (text + "\n".repeat(SECTOR_BYTES - text.length())).getBytes(UTF_8);
  }

  @Override
  public synchronized RaftStorageMetadata getMetadata() {
    return stored;
  }

  @Override
  public synchronized void persist(RaftStorageMetadata metadata) throws IOException {
    if (!metadata.equals(stored)) {
      Durable.overwriteSector(file, sector(metadata));
      stored = metadata;
    }
  }
}
