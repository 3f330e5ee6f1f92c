package dev.tidemark.protocol.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.verdict.BadInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterFileTest {
  private static final String PEM =
      """
      -----BEGIN CERTIFICATE-----
      MIIBbjCCAROgAwIBAgIURSZnYgxH/l/LhVahdAQPgPkwVvEwCgYIKoZIzj0EAwIw
      DDEKMAgGA1UEAwwBdDAeFw0yNzAxMDkwMDAxMjhaFw0yNzAxMTAwMDAxMjhaMAwx
      CjAIBgNVBAMMAXQwWTATBgcqhkjOPQIBBggqhkjOPQMBBwNCAATA6alXRU8mt6nx
      Pm9U3SuoOpA2Veh+w5rmrVrKf/UY9CJLhjuyBftvoCnOpOl0LOP+MvBJfNlP8yB0
      TYKo8+9Yo1MwUTAdBgNVHQ4EFgQUjE3Kov+nPlD3bna6AfZG1kQPzeAwHwYDVR0j
      BBgwFoAUjE3Kov+nPlD3bna6AfZG1kQPzeAwDwYDVR0TAQH/BAUwAwEB/zAKBggq
      hkjOPQQDAgNJADBGAiEAoFHePOHTf0WntpXmVaRU5h1Cy+y8BWV2JdahM2RBPrcC
      IQCFGn/QXxHW+j+GYeywqDhCShqFERE2SdjJDXK2Yk7F1g==
      -----END CERTIFICATE-----
      """;
  private static final String AUTHORITY = "authority: " + quoted(PEM) + "\n";
  private static final String GOOD =
      "version: 1\ncoordinators:\n- https://a.example:7400\n" + AUTHORITY + "token: s3cret\n";

  @TempDir Path folder;

  private static String quoted(String pem) {
    return '"' + pem.replace("\n", "\\n") + '"';
  }

  private ClusterFile read(String text) throws IOException {
    return ClusterFile.read(Files.writeString(folder.resolve("client.yaml"), text));
  }

  @Test
  void aWrittenFileIsPrivateAndReadsBackAlike() throws IOException {
    Path copy = folder.resolve("copy.yaml");
    read(GOOD).write(copy);
    assertThat(ClusterFile.read(copy)).isEqualTo(read(GOOD));
    assertThat(Files.getPosixFilePermissions(copy))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
  }

  @Test
  void aFileSavedOnWindowsReadsAlike() throws IOException {
    assertThat(read("\uFEFF" + GOOD.replace("\n", "\r\n"))).isEqualTo(read(GOOD));
  }

  @Test
  void aWrongFileIsExplainedWithoutQuotingItsToken() {
    assertThatThrownBy(() -> read(GOOD.replace(AUTHORITY, "")))
        .hasMessageContaining("'authority' is missing");
    assertThatThrownBy(() -> read(GOOD + "tokn: x\n")).hasMessageContaining("unknown key 'tokn'");
    assertThatThrownBy(() -> read(GOOD.replace("https", "http")))
        .hasMessageContaining("https://HOST:PORT");
    assertThatThrownBy(() -> read(GOOD.replace("version: 1", "version: 2")))
        .hasMessageContaining("'version' is 2");
    assertThatThrownBy(() -> read(GOOD.replace("s3cret", "s3cret: [")))
        .hasMessageContaining("line 5")
        .hasMessageNotContaining("s3cret");
    assertThatThrownBy(() -> read(""))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("is empty");
    assertThatThrownBy(() -> read(GOOD.replace("version: 1", "version: one")))
        .hasMessageContaining("version: line 1");
  }

  @Test
  void aPastedFileReadsAlikeOrIsToldWhatItLost() throws IOException {
    assertThat(read(GOOD.replace("s3cret", "|\n  s3cret"))).isEqualTo(read(GOOD));
    assertThat(read(GOOD.replace("s3cret", "s3cret\u00A0"))).isEqualTo(read(GOOD));
    assertThatThrownBy(() -> read(GOOD.replace("s3cret", "''")))
        .hasMessageContaining("'token' is missing");
    assertThatThrownBy(() -> read(GOOD.replace("s3cret", "s3\n  cret")))
        .hasMessageContaining("'token' has a space");
    assertThatThrownBy(() -> read(GOOD.replace("\n", " "))).hasMessageContaining("and end there");
    assertThatThrownBy(() -> read("```yaml\n" + GOOD)).hasMessageContaining("add nothing around");
    assertThatThrownBy(() -> read(GOOD.replace("\n- ", " ")))
        .hasMessageContaining("coordinators: line 2 must hold a list");
  }

  @Test
  void aSettingThatStandsTwiceIsNotChosenBetween() {
    assertThatThrownBy(() -> read("token: other\n" + GOOD))
        .hasMessageContaining("line 6 repeats a key");
    assertThatThrownBy(() -> read(GOOD + "---\n" + GOOD)).isInstanceOf(BadInputException.class);
  }

  @Test
  void damagedPemIsNamedByFileAndField() {
    String cut = quoted(PEM.substring(0, PEM.length() / 2));
    String identity = "identity:\n  certificate: " + quoted(PEM) + "\n";
    assertThatThrownBy(() -> read(GOOD.replace(quoted(PEM), cut)))
        .hasMessageContaining("client.yaml: 'authority' is not a certificate");
    assertThatThrownBy(() -> read(GOOD + "workerAuthority: " + cut))
        .hasMessageContaining("client.yaml: 'workerAuthority' is not a certificate");
    assertThatThrownBy(() -> read(GOOD + identity.replace(quoted(PEM), cut)))
        .hasMessageContaining("client.yaml: identity: 'certificate' is not a certificate");
    assertThatThrownBy(() -> read(GOOD + identity))
        .hasMessageContaining("client.yaml: identity: 'key' is missing");
    assertThatThrownBy(() -> read(GOOD + identity + "  key: s3cret"))
        .hasMessageContaining("client.yaml: identity: 'key' is not an EC key")
        .hasMessageNotContaining("s3cret");
  }

  @Test
  void aWriteDeletesWhatAKilledWriteOfThatFileLeft() throws IOException {
    Path copy = folder.resolve("copy.yaml");
    Path left = SecretFiles.createPartial(copy);
    Path ofAnother = SecretFiles.createPartial(folder.resolve("copy.yaml.1"));
    read(GOOD).write(copy);
    assertThat(left).doesNotExist();
    assertThat(ofAnother).exists();
  }

  @Test
  void aNewDataFolderIsPrivate() throws IOException {
    assertThat(Files.getPosixFilePermissions(SecretFiles.createFolder(folder.resolve("a/data"))))
        .isEqualTo(PosixFilePermissions.fromString("rwx------"));
  }

  @Test
  void aFolderThatExistsIsClosedUnlessItIsShared() throws IOException {
    for (String modes : List.of("755 700", "2775 2700", "1777 1777")) {
      Path data = Files.createDirectory(folder.resolve(modes));
      Files.setAttribute(data, "unix:mode", Integer.parseInt(modes.split(" ", 2)[0], 8));

      int mode = (int) Files.getAttribute(SecretFiles.createFolder(data), "unix:mode");

      assertThat(Integer.toOctalString(mode)).endsWith(modes.split(" ", 2)[1]);
    }
  }
}
