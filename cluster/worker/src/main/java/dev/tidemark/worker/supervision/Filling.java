package dev.tidemark.worker.supervision;

import dev.tidemark.worker.runner.Reply;
import dev.tidemark.worker.runner.Request;
import dev.tidemark.worker.runner.Subject;
import java.io.IOException;
import java.nio.file.Path;

/** Asks a runner, and gives it each entry that it lacks on the way to its answer. */
record Filling(JarFiller filler) {
  /** A runner reads a jar's list of entries once, and cannot tell whether that is damaged. */
  void prepare(Subject subject) throws IOException {
    for (String jar : subject.jars()) {
      filler.mend(Path.of(jar));
    }
  }

  /** No watchdog runs during a fetch, so a trial is never blamed for waiting on one. */
  Reply ask(Runner runner, Request request) throws IOException, InterruptedException {
    runner.log.isAsked();
    Reply reply = runner.ask(request);
    while (reply instanceof Reply.Lacks lack) {
      filler.fill(Path.of(lack.jar()), lack.entry());
      reply = runner.ask(new Request.Filled(lack));
    }
    runner.log.answered(request, reply);
    return reply;
  }
}
