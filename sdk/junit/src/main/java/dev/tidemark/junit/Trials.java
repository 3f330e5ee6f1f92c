package dev.tidemark.junit;

import java.lang.reflect.Method;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.Extension;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.junit.jupiter.api.extension.TestTemplateInvocationContext;
import org.junit.jupiter.api.extension.TestWatcher;

/** The tests of one {@link TidemarkTest} method. JUnit closes it once they have all ended. */
@SuppressWarnings("deprecation") // Before 5.13, JUnit closes only a CloseableResource.
final class Trials implements ExtensionContext.Store.CloseableResource, AutoCloseable {
  private final TidemarkTest test;
  private final ExtensionContext context;
  private final LoadedPipeline pipeline;
  private volatile boolean lastWasSkipped;
  private volatile boolean lastRan;
  private volatile boolean anotherRan;

  Trials(TidemarkTest test, ExtensionContext context) {
    this.test = test;
    this.context = context;
    pipeline = new LoadedPipeline(test);
  }

  TestTemplateInvocationContext ofCase(Path file) {
    return new Trial(file.toString(), () -> pipeline.runCase(file), () -> {});
  }

  TestTemplateInvocationContext ofSeed(long seed) {
    Runnable body =
        () -> {
          anotherRan = true;
          pipeline.runSeed(seed);
        };
    return new Trial("seed " + seed, body, () -> {});
  }

  /** It answers for what all the seeds put to the test, even if it is run again without them. */
  TestTemplateInvocationContext ofLastSeed(long seed) {
    Runnable body =
        () -> {
          lastRan = true;
          pipeline.runSeed(seed);
          pipeline.requireTested(test.firstSeed(), test.trials());
        };
    return new Trial("seed " + seed, body, () -> lastWasSkipped = !lastRan);
  }

  /** Surefire drops report entries, so the scope goes to the standard output too. */
  @Override
  public void close() {
    try (pipeline) {
      String scope = pipeline.scope();
      if (!scope.isEmpty()) {
        context.publishReportEntry("tidemark", scope);
        System.out.print("Tidemark: " + context.getDisplayName() + " covers\n" + scope);
      }
      if (lastWasSkipped && anotherRan) {
        pipeline.requireTested(test.firstSeed(), test.trials());
      }
    }
  }

  /** The trial runs inside the test's invocation, so that {@code @Timeout} covers it. */
  private record Trial(String name, Runnable body, Runnable onSkip)
      implements TestTemplateInvocationContext, InvocationInterceptor, TestWatcher {
    @Override
    public String getDisplayName(int index) {
      return name;
    }

    @Override
    public List<Extension> getAdditionalExtensions() {
      return List.of(this);
    }

    @Override
    public void interceptTestTemplateMethod(
        Invocation<Void> method, ReflectiveInvocationContext<Method> call, ExtensionContext context)
        throws Throwable {
      body.run();
      method.proceed();
    }

    @Override
    public void testDisabled(ExtensionContext context, Optional<String> reason) {
      onSkip.run();
    }

    @Override
    public void testAborted(ExtensionContext context, @Nullable Throwable cause) {
      onSkip.run();
    }
  }
}
