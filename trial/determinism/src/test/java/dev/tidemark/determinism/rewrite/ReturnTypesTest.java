package dev.tidemark.determinism.rewrite;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.spi.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReturnTypesTest {
  private static final String API =
      "package org.apache.flink; public class Api { public %s side() { return \"late\"; } }";
  private static final String JOB =
      """
      public class Job implements java.util.concurrent.Callable<String> {
        public String call() {
          java.util.function.Supplier<CharSequence> byReference = new org.apache.flink.Api()::side;
          return new org.apache.flink.Api().side().length() + " " + byReference.get();
        }
      }
      """;

  @TempDir Path folder;

  private Path compiled(String name, String source, String into) throws Exception {
    Path file = Files.writeString(folder.resolve(name + ".java"), source);
    Path classes = folder.resolve(into);
    String old = folder.resolve("old").toString();
    ToolProvider.findFirst("javac")
        .orElseThrow()
        .run(System.out, System.err, "-cp", old, "-d", classes.toString(), file.toString());
    return classes;
  }

  private static Object run(Path job, ClassLoader host) throws Exception {
    try (URLClassLoader loader = new URLClassLoader(new URL[] {job.toUri().toURL()}, host)) {
      return ((Callable<?>) loader.loadClass("Job").getConstructor().newInstance()).call();
    }
  }

  @Test
  void aCallAndAReferenceLinkWhereOnlyTheReturnTypeHasChanged() throws Exception {
    compiled("Api", API.formatted("CharSequence"), "old");
    Path job = compiled("Job", JOB, "job");
    Path newer = compiled("Api", API.formatted("String"), "new");
    try (URLClassLoader host = new URLClassLoader(new URL[] {newer.toUri().toURL()}, null)) {
      assertThatThrownBy(() -> run(job, host)).isInstanceOf(NoSuchMethodError.class);

      Path file = job.resolve("Job.class");
      Files.write(file, new ReturnTypes(host).relinked(Files.readAllBytes(file)));

      assertThat(run(job, host)).isEqualTo("4 late");
    }
  }
}
