package dev.tidemark.junit;

import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.ExtensionConfigurationException;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.TestTemplateInvocationContext;
import org.junit.jupiter.api.extension.TestTemplateInvocationContextProvider;
import org.junit.platform.commons.support.AnnotationSupport;

/** Loads the pipeline once for a {@link TidemarkTest} method, and runs a trial for each test. */
final class TidemarkExtension implements TestTemplateInvocationContextProvider {
  private static final String SEED = "tidemark.seed";
  private static final String CASE_SUFFIX = ".case.json";

  @Override
  public boolean supportsTestTemplate(ExtensionContext context) {
    return AnnotationSupport.isAnnotated(context.getTestMethod(), TidemarkTest.class);
  }

  @Override
  public Stream<TestTemplateInvocationContext> provideTestTemplateInvocationContexts(
      ExtensionContext context) {
    TidemarkTest test =
        AnnotationSupport.findAnnotation(context.getTestMethod(), TidemarkTest.class).orElseThrow();
    List<Path> cases =
        Stream.of(test.cases()).map(Path::of).flatMap(TidemarkExtension::casesAt).toList();
    LongStream seeds = cases.isEmpty() ? seeds(test, context) : LongStream.empty();
    Trials trials = new Trials(test, context);
    context.getStore(ExtensionContext.Namespace.create(getClass())).put(Trials.class, trials);
    // Cases, and a seed that was singled out, are no sample of what the spec asks for.
    boolean sample = context.getConfigurationParameter(SEED).isEmpty();
    long last = test.firstSeed() + test.trials() - 1;
    return Stream.concat(
        cases.stream().map(trials::ofCase),
        seeds.mapToObj(
            seed -> sample && seed == last ? trials.ofLastSeed(seed) : trials.ofSeed(seed)));
  }

  private static LongStream seeds(TidemarkTest test, ExtensionContext context) {
    if (test.trials() < 1) {
      throw new ExtensionConfigurationException("trials must be at least 1, not " + test.trials());
    }
    Optional<String> only = context.getConfigurationParameter(SEED);
    try {
      return only.isPresent()
          ? LongStream.of(Long.parseLong(only.get().strip()))
          : LongStream.range(0, test.trials()).map(index -> test.firstSeed() + index);
    } catch (NumberFormatException e) {
      throw new ExtensionConfigurationException(
          "tidemark.seed must be an integer, not '" + only.orElseThrow() + "'", e);
    }
  }

  /** An empty folder is a mistake, or a test that checks nothing would pass. */
  static Stream<Path> casesAt(Path path) {
    if (!Files.isDirectory(path)) {
      return Stream.of(path);
    }
    try (Stream<Path> files = Files.walk(path, FileVisitOption.FOLLOW_LINKS)) {
      List<Path> cases =
          files.filter(file -> file.toString().endsWith(CASE_SUFFIX)).sorted().toList();
      if (cases.isEmpty()) {
        throw new ExtensionConfigurationException(path + " holds no *" + CASE_SUFFIX + " file");
      }
      return cases.stream();
    } catch (IOException e) {
      throw new ExtensionConfigurationException("Cannot list " + path, e);
    }
  }
}
