package dev.tidemark.cli;

import dev.tidemark.cli.explain.ReportOptions;
import dev.tidemark.cli.local.EmbeddedCluster;
import dev.tidemark.cli.support.Console;
import dev.tidemark.cli.support.ExitCode;
import dev.tidemark.cli.trial.KeptRelease;
import dev.tidemark.protocol.message.ApiException;
import dev.tidemark.verdict.BadInputException;
import dev.tidemark.worker.supervision.MemoryTakenException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.TypeConversionException;
import picocli.CommandLine.UnmatchedArgumentException;

/** Turns whatever a command throws into one message and an exit code. Only a bug shows a stack. */
final class Errors {
  private Errors() {}

  static void install(CommandLine line) {
    line.setParameterExceptionHandler(
            (wrong, arguments) -> {
              ReportOptions.blankReportsIn(arguments);
              return usage(wrong);
            })
        .setExecutionExceptionHandler((thrown, command, parsed) -> failure(thrown));
    line.registerConverter(Long.class, Errors::seed).registerConverter(long.class, Errors::seed);
    line.registerConverter(Integer.class, Errors::count)
        .registerConverter(int.class, Errors::count);
  }

  private static int usage(ParameterException wrong) {
    CommandLine command = wrong.getCommandLine();
    if (command.getParseResult() != null
        && !command.getSubcommands().isEmpty()
        && !(wrong instanceof UnmatchedArgumentException)) {
      command.usage(command.getErr());
      return ExitCode.BAD_INPUT;
    }
    String message = String.valueOf(wrong.getMessage());
    if (wrong instanceof UnmatchedArgumentException unknown) {
      message =
          (unknown.isUnknownOption() ? "Unknown option '" : "Unexpected argument '")
              + unknown.getUnmatched().get(0)
              + "'"
              + unknown.getSuggestions().stream()
                  .findFirst()
                  .map(name -> "; the nearest valid one is " + name)
                  .orElse("");
    }
    Console.note(
        "error: " + message + ". See '" + command.getCommandSpec().qualifiedName() + " --help'.");
    return ExitCode.BAD_INPUT;
  }

  private static int failure(Throwable thrown) {
    if (Console.isExiting()) {
      return ExitCode.INCONCLUSIVE;
    }
    if (thrown instanceof KeptRelease.Finished finished) {
      return finished.exitCode;
    }
    if (thrown instanceof EmbeddedCluster.Stopped) {
      Console.note("error: " + thrown.getMessage());
      return ExitCode.INCONCLUSIVE;
    }
    boolean wrapper =
        thrown instanceof CompletionException
            || thrown instanceof ExecutionException
            || thrown instanceof UncheckedIOException;
    if (wrapper && thrown.getCause() != null) {
      return failure(thrown.getCause());
    }
    if (thrown instanceof BadInputException
        || thrown instanceof ApiException
        || thrown instanceof IOException) {
      Console.note("error: " + describe(thrown));
      return lackedMemory(thrown) ? ExitCode.INCONCLUSIVE : ExitCode.BAD_INPUT;
    }
    Console.note("error: Tidemark itself failed. This is a bug, and says nothing of the pipeline.");
    thrown.printStackTrace(Console.ERR);
    return ExitCode.INCONCLUSIVE;
  }

  private static boolean lackedMemory(Throwable thrown) {
    return Stream.iterate(thrown, Objects::nonNull, Throwable::getCause)
        .anyMatch(each -> each instanceof OutOfMemoryError || each instanceof MemoryTakenException);
  }

  /** The JDK's file exceptions hold only a path. */
  private static String describe(Throwable thrown) {
    String message = thrown.getMessage() == null ? thrown.toString() : thrown.getMessage();
    if (thrown instanceof NoSuchFileException) {
      return message + " does not exist.";
    }
    if (thrown instanceof FileAlreadyExistsException) {
      return message + " already exists.";
    }
    return thrown instanceof AccessDeniedException ? message + ": permission denied." : message;
  }

  private static Long seed(String text) {
    try {
      return Long.valueOf(text);
    } catch (NumberFormatException wrong) {
      throw new TypeConversionException("'" + text + "' is not a signed 64-bit whole number");
    }
  }

  private static Integer count(String text) {
    try {
      return Integer.valueOf(text);
    } catch (NumberFormatException wrong) {
      throw new TypeConversionException("'" + text + "' is not a whole number below 2147483648");
    }
  }
}
