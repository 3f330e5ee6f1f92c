package dev.tidemark.coordinator.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.coordinator.TestCluster;
import dev.tidemark.coordinator.service.Keyring;
import dev.tidemark.protocol.message.Token;
import java.nio.file.Path;
import java.util.Base64;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AuthenticatorTest {
  @Test
  void aNodeThatLagsRefusesForGoodOnlyWhatTheLogCannotHold(@TempDir Path folder) throws Exception {
    TestCluster cluster = new TestCluster(folder, 1);
    Authenticator lagging =
        new Authenticator(new Keyring(cluster.config(cluster.members.get(0).id())));

    assertThat(lagging.mayBeNew("Bearer " + Token.PREFIX + "new")).isTrue();
    assertThat(
            lagging.mayBeNew(
                "Basic "
                    + Base64.getEncoder()
                        .encodeToString(("me:" + Token.PREFIX + "new").getBytes(UTF_8))))
        .isTrue();
    assertThat(lagging.mayBeNew("Bearer unknown")).isFalse();
  }
}
