package dev.tidemark.cli.operate;

import dev.tidemark.cli.support.ClusterOptions;
import dev.tidemark.cli.support.Console;
import dev.tidemark.cli.support.ExitCode;
import dev.tidemark.protocol.client.ClusterClient;
import dev.tidemark.protocol.message.Team;
import dev.tidemark.report.text.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Who shares the fleet. */
@Command(
    name = "team",
    description = "Makes and lists the teams that share the fleet.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {TeamCommands.Put.class, TeamCommands.Show.class})
final class TeamCommands {
  @Command(
      name = "set",
      description = "Makes a team, or changes it.",
      sortOptions = false,
      footerHeading = "%nExample:%n",
      footer = "  tidemark cluster team set --cluster secrets/admin.yaml risk --weight 2")
  @SuppressWarnings("NullAway.Init")
  static final class Put implements Callable<Integer> {
    @Mixin ClusterOptions cluster;

    @Parameters(paramLabel = "NAME", description = "The team.")
    String name;

    @Option(
        names = "--weight",
        paramLabel = "N",
        description = "Busy teams divide the fleet's CPU time by their weights. A new team has 1.")
    @Nullable Integer weight;

    @Option(
        names = "--pipeline",
        paramLabel = "NAME",
        description = "Hands this pipeline and its runs to the team. Can be repeated.")
    List<String> pipelines = new ArrayList<>();

    @Override
    public Integer call() {
      try (ClusterClient client = cluster.connect()) {
        client.requireUpgraded();
        print(
            List.of(
                client
                    .administration()
                    .access()
                    .setTeam(new Team.Request(name, weight, pipelines))));
        return ExitCode.PASS;
      }
    }
  }

  @Command(
      name = "list",
      description = "Shows each team's weight and pipelines.",
      sortOptions = false,
      footerHeading = "%nExample:%n",
      footer = "  tidemark cluster team list --cluster secrets/reader.yaml")
  @SuppressWarnings("NullAway.Init")
  static final class Show implements Callable<Integer> {
    @Mixin ClusterOptions cluster;

    @Override
    public Integer call() {
      try (ClusterClient client = cluster.connect()) {
        print(client.administration().access().teams());
        return ExitCode.PASS;
      }
    }
  }

  private static void print(List<Team> teams) {
    Table table = new Table(List.of("team", "weight", "pipelines"));
    teams.forEach(
        team ->
            table.add(
                List.of(team.name(), "" + team.weight(), String.join(", ", team.pipelines()))));
    Console.OUT.print(table.render(Console.style()));
  }
}
