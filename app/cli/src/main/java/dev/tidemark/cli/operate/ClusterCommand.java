package dev.tidemark.cli.operate;

import picocli.CommandLine.Command;

/** The operator's commands. */
@Command(
    description = "Starts, inspects, changes and backs up a cluster.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      UpCommand.class,
      DownCommand.class,
      InitCommand.class,
      FoundCommand.class,
      ClusterStatusCommand.class,
      TeamCommands.class,
      TokenCommands.class,
      AuthorityCommands.class,
      TrustCommands.Witnesses.class,
      TrustCommands.Distrust.class,
      MayStopCommand.class,
      MembershipCommands.Add.class,
      MembershipCommands.Remove.class,
      MembershipCommands.Replace.class,
      MembershipCommands.DeclareGone.class,
      AddHarnessCommand.class,
      BackupCommands.Backup.class,
      BackupCommands.Restore.class
    },
    footerHeading = "%nExamples:%n",
    footer = {
      "  tidemark cluster up --dir cluster --workers 2",
      "  tidemark cluster init --dir secrets a=host-a b=host-b c=host-c d=host-d e=host-e"
    })
public final class ClusterCommand {}
