package dev.tidemark.protocol.client;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.verdict.BadInputException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class PartialBackupTest {
  private static final Path TARGET = Path.of("monday.backup");

  /** A caller takes an IOException for the coordinator's, and tries again. */
  @Test
  void aLocalDiskThatFailsIsNotTakenForTheConnection() throws IOException {
    OutputStream disk = OutputStream.nullOutputStream();
    disk.close();
    assertThatThrownBy(
            () -> PartialBackup.copy(new ByteArrayInputStream(new byte[1]), disk, TARGET))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("monday.backup cannot be written");

    InputStream connection = InputStream.nullInputStream();
    connection.close();
    assertThatThrownBy(
            () -> PartialBackup.copy(connection, OutputStream.nullOutputStream(), TARGET))
        .isInstanceOf(IOException.class);
  }
}
