package dev.tidemark.dist;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.jar.Folders;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The libraries that a job gets from its cluster, as they are packaged. */
class FlinksLibrariesIT {
  @ParameterizedTest
  @ValueSource(strings = {"1.20", "2.3"})
  void commonsTextIsFlinksOwn_andLinks(String release) throws Exception {
    List<URL> jars = new ArrayList<>();
    for (Path jar : Folders.list(Tidemark.HOME.resolve("flink").resolve(release))) {
      jars.add(jar.toUri().toURL());
    }

    try (var loader = new URLClassLoader(jars.toArray(URL[]::new), null)) {
      Class<?> escapes = loader.loadClass("org.apache.commons.text.StringEscapeUtils");
      assertThat(escapes.getMethod("escapeXml10", String.class).invoke(null, "<"))
          .isEqualTo("&lt;");
      assertThat(escapes.getPackage().getImplementationVersion()).isEqualTo("1.10.0");
    }
  }
}
