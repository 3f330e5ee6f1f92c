package dev.tidemark.cli.operate;

import dev.tidemark.protocol.jar.Digests;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * The machine of a worker whose operator has named none. It must outlive the worker's data folder,
 * a reboot and a new host name, or a sick machine could confirm its own failure.
 *
 * <p>Where that cannot be known, it errs towards one machine. Clones that share an id are one
 * witness, and so are all systems without an id, such as most containers.
 */
final class SystemId {
  static final Path FILE = Path.of("/etc/machine-id");
  static final String NONE = "unnamed";

  private SystemId() {}

  /** The file's content is confidential by its manual, so only a digest leaves the machine. */
  static String of(Path file) throws IOException {
    String id =
        Files.isReadable(file) ? Files.readString(file, StandardCharsets.ISO_8859_1).strip() : "";
    return id.matches("[0-9a-f]{32}")
        ? "id-" + Digests.of(List.of("tidemark", id)).substring(0, 12)
        : NONE;
  }
}
