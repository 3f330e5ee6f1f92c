package dev.tidemark.cli.operate;

import dev.tidemark.cli.support.Console;
import dev.tidemark.cli.support.ExitCode;
import dev.tidemark.cli.support.Installation;
import dev.tidemark.coordinator.setup.ClusterSetup;
import dev.tidemark.coordinator.setup.LandmarkFiles;
import dev.tidemark.protocol.message.Member;
import dev.tidemark.report.text.Table;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Makes the files of a cluster on real machines, and says where each one goes. */
@Command(
    name = "init",
    description = "Makes the certificates and credentials of a cluster on real machines.",
    footerHeading = "%nExample:%n",
    footer =
        "  tidemark cluster init --dir secrets a=host-a b=host-b c=host-c d=host-d e=host-e:9000")
@SuppressWarnings("NullAway.Init")
final class InitCommand implements Callable<Integer> {
  @Option(
      names = "--dir",
      paramLabel = "DIR",
      required = true,
      description = "Where to write them.")
  Path folder;

  @Option(
      names = "--for-restore",
      description = "The cluster serves only once a coordinator has been restored from a backup.")
  boolean forRestore;

  @Parameters(arity = "1..*", paramLabel = Addresses.LABEL, description = Addresses.HELP)
  List<String> coordinators;

  @Override
  public Integer call() throws IOException {
    List<Member> members = coordinators.stream().map(Addresses::parse).toList();
    ClusterSetup.create(
        folder,
        members,
        () -> {
          if (forRestore) {
            LandmarkFiles.raise(folder, members, LandmarkFiles.ANY_BACKUP);
          }
        });
    Table files = new Table(List.of("in " + folder, "goes to"));
    for (Member member : members) {
      files.add(
          List.of(
              member.id() + "/" + ClusterSetup.COORDINATOR,
              member.host() + ": tidemark coordinator --config FILE --data DIR"));
    }
    files.add(
        List.of(ClusterSetup.WORKER, "every worker: tidemark worker --cluster FILE --data DIR"));
    files.add(List.of(ClusterSetup.CLIENT, "CI and engineers, who may submit and read"));
    files.add(List.of(ClusterSetup.READER, "whoever may only read"));
    files.add(List.of(ClusterSetup.ADMIN, "operators"));
    files.add(
        List.of(ClusterSetup.AUTHORITY, "nowhere: it signs new coordinators, so keep it safe"));
    Console.OUT.print(files.render(Console.style()));
    if (!forRestore) {
      Console.OUT.println(
          "Start the coordinators, and then: "
              + Installation.commandLine(List.of("cluster", "found", "--dir", folder.toString())));
    }
    return ExitCode.PASS;
  }
}
