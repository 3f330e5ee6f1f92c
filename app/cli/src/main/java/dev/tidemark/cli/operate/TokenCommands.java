package dev.tidemark.cli.operate;

import dev.tidemark.cli.support.ClusterOptions;
import dev.tidemark.cli.support.Console;
import dev.tidemark.cli.support.ExitCode;
import dev.tidemark.coordinator.setup.ClusterSetup;
import dev.tidemark.coordinator.setup.Grant;
import dev.tidemark.protocol.client.ClusterClient;
import dev.tidemark.protocol.message.ApiException;
import dev.tidemark.protocol.message.Team;
import dev.tidemark.protocol.message.Token;
import dev.tidemark.protocol.security.ClusterFile;
import dev.tidemark.protocol.security.SecretFiles;
import dev.tidemark.report.text.Table;
import dev.tidemark.verdict.BadInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Clients' credentials. A secret is drawn here, and the cluster gets only its digest. */
@Command(
    name = "token",
    description = "Makes, lists and revokes tokens, with no restart.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      TokenCommands.Create.class,
      TokenCommands.Show.class,
      TokenCommands.Revoke.class
    })
final class TokenCommands {
  @Command(
      name = "create",
      description = "Makes a token, and writes a file for --cluster that holds it.",
      sortOptions = false,
      footerHeading = "%nExample:%n",
      footer =
          "  tidemark cluster token create --cluster secrets/admin.yaml risk-ci --team risk --out risk.yaml")
  @SuppressWarnings("NullAway.Init")
  static final class Create implements Callable<Integer> {
    @Mixin ClusterOptions cluster;

    @Parameters(paramLabel = "NAME", description = "A name that no token has had.")
    String name;

    @Option(
        names = "--team",
        paramLabel = "NAME",
        split = ",",
        defaultValue = Team.DEFAULT,
        description =
            "Its team, or several. The first gets new pipelines. Default: ${DEFAULT-VALUE}.")
    List<String> teams;

    @Option(
        names = "--rights",
        paramLabel = "RIGHT",
        split = ",",
        defaultValue = "read,submit",
        description = "Some of read, submit, administer and metrics. Default: ${DEFAULT-VALUE}.")
    List<String> rights;

    @Option(
        names = "--out",
        paramLabel = "FILE",
        required = true,
        description = "The file to write. It is the only copy of the secret.")
    Path out;

    @Override
    public Integer call() throws IOException {
      if (Files.exists(out)) {
        throw new BadInputException(
            out
                + " exists, and may hold a token. Choose another --out, or delete it if 'cluster token list' lacks its token.");
      }
      if (teams.isEmpty()) {
        throw new BadInputException("--team names no team.");
      }
      ClusterFile own = ClusterFile.read(cluster.file());
      String secret = Token.PREFIX + ClusterSetup.secret();
      try (ClusterClient client = cluster.connect()) {
        client.requireUpgraded();
        // The file comes first, so that no token is valid whose secret was lost.
        new ClusterFile(
                SecretFiles.VERSION, own.coordinators(), own.authority(), secret, null, null)
            .write(out);
        client
            .administration()
            .access()
            .grant(
                new Token(
                    name,
                    teams.get(0),
                    rights,
                    Grant.digest(secret),
                    false,
                    teams.subList(1, teams.size())));
      } catch (ApiException refusal) {
        if (refusal.code().status() / 100 == 4) {
          Files.deleteIfExists(out);
        } else if (Files.exists(out)) {
          Console.note(
              out
                  + " works only if 'cluster token list' shows '"
                  + name
                  + "'. If not, delete it and repeat this.");
        }
        throw refusal;
      }
      Console.OUT.println(
          "Token '%s' of team '%s' works now: --cluster %s"
              .formatted(name, String.join("' and '", teams), out));
      return ExitCode.PASS;
    }
  }

  @Command(
      name = "list",
      description = "Shows each token's team and rights.",
      sortOptions = false,
      footerHeading = "%nExample:%n",
      footer = "  tidemark cluster token list --cluster secrets/admin.yaml")
  @SuppressWarnings("NullAway.Init")
  static final class Show implements Callable<Integer> {
    @Mixin ClusterOptions cluster;

    @Override
    public Integer call() {
      try (ClusterClient client = cluster.connect()) {
        Table table = new Table(List.of("token", "team", "rights", "state"));
        for (Token token : client.administration().access().tokens()) {
          table.add(
              List.of(
                  token.name(),
                  String.join(",", token.teams()),
                  String.join(",", token.rights()),
                  token.revoked() ? "revoked" : "valid"));
        }
        Console.OUT.print(table.render(Console.style()));
        return ExitCode.PASS;
      }
    }
  }

  @Command(
      name = "revoke",
      description = "Ends a token for good. The runs that it submitted go on.",
      sortOptions = false,
      footerHeading = "%nExample:%n",
      footer = "  tidemark cluster token revoke --cluster secrets/admin.yaml risk-ci")
  @SuppressWarnings("NullAway.Init")
  static final class Revoke implements Callable<Integer> {
    @Mixin ClusterOptions cluster;

    @Parameters(paramLabel = "NAME", description = "The token.")
    String name;

    @Override
    public Integer call() {
      try (ClusterClient client = cluster.connect()) {
        client.administration().access().revoke(name);
        Console.OUT.println("Token '" + name + "' is revoked.");
        return ExitCode.PASS;
      }
    }
  }
}
