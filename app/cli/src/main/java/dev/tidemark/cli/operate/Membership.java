package dev.tidemark.cli.operate;

import dev.tidemark.cli.local.FolderCluster;
import dev.tidemark.cli.local.Node;
import dev.tidemark.cli.support.ClusterOptions;
import dev.tidemark.cli.support.Console;
import dev.tidemark.coordinator.setup.ClusterSetup;
import dev.tidemark.coordinator.setup.CoordinatorConfig;
import dev.tidemark.coordinator.setup.LandmarkFiles;
import dev.tidemark.coordinator.setup.Policy;
import dev.tidemark.protocol.client.ClusterClient;
import dev.tidemark.protocol.message.ApiError;
import dev.tidemark.protocol.message.ApiException;
import dev.tidemark.protocol.message.Member;
import dev.tidemark.protocol.security.ClusterFile;
import dev.tidemark.verdict.BadInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One change to the set of coordinators, with all that goes with it: the newcomer's credentials,
 * the addresses in the folder's client files, and on this machine the processes. A change that was
 * cut short can be repeated.
 */
final class Membership {
  private static final Duration PATIENCE = Duration.ofSeconds(ClusterOptions.PATIENCE_SECONDS);
  private static final String REMOVED = "removed.yaml";
  private static final int JOINER_WAIT_SECONDS = 30 * 60;

  private final Path folder;
  private final Consumer<String> notes;

  Membership(Path folder) {
    this(folder, Console::note);
  }

  Membership(Path folder, Consumer<String> notes) {
    this.folder = folder;
    this.notes = notes;
  }

  void change(@Nullable String leaver, @Nullable String newcomer)
      throws IOException, InterruptedException {
    ClusterFile admin = ClusterFile.read(folder.resolve(ClusterSetup.ADMIN));
    try (ClusterClient client = new ClusterClient(admin, PATIENCE)) {
      List<Member> before = members(client);
      List<String> names = before.stream().map(Member::id).toList();
      // The leader finishes a change whose command was cut short, but not the work in this folder.
      if (leaver != null && !names.contains(leaver) && !wasMember(leaver, newcomer, names)) {
        throw new BadInputException(
            "'" + leaver + "' is not a coordinator. They are " + names + ".");
      }
      if (newcomer != null) {
        if (!names.contains(nameOf(newcomer))) {
          ClusterSetup.requireTrustedKeys(folder, client.administration().access().authorities());
        }
        raiseLandmarks(client, before);
        admit(
            client,
            start(newcomer, before, admin, client.administration().policy(Policy.class)),
            leaver);
      } else if (leaver != null && names.contains(leaver)) {
        client.administration().remove(leaver);
      }
      // Others may have changed them too, while this waited.
      List<Member> members = members(client);
      if (leaver != null) {
        if (members.stream().anyMatch(member -> member.id().equals(leaver))) {
          throw new IOException(leaver + " is still a member. Repeat this command.");
        }
        retire(leaver);
      }
      Optional<String> landmark = raiseLandmarks(client, members);
      publish(members);
      if (landmark.isEmpty()) {
        notes.accept(
            "No landmark was written. Repeat this command once every member is up and upgraded.");
      } else if (!FolderCluster.isIn(folder)) {
        // The rest of a file here may be older than the host's, and hold a revoked token.
        notes.accept(
            "Set this line, and nothing else, in the coordinator.yaml on each member's host:%n  landmark: \"%s\""
                .formatted(landmark.orElseThrow()));
      }
    }
  }

  private boolean wasMember(String leaver, @Nullable String newcomer, List<String> names) {
    Path file = ClusterSetup.coordinatorFile(folder, leaver);
    // A dead member may have left before its replacement was in.
    return Files.exists(file)
        || (Files.exists(file.resolveSibling(REMOVED))
            && (newcomer == null || names.contains(nameOf(newcomer))));
  }

  private static String nameOf(String newcomer) {
    return newcomer.split("=", 2)[0];
  }

  private void admit(ClusterClient client, Member joiner, @Nullable String leaver)
      throws IOException, InterruptedException {
    try {
      if (leaver == null) {
        client.administration().add(joiner);
      } else {
        client.administration().replace(leaver, joiner);
      }
    } catch (ApiException refusal) {
      // After any other failure the newcomer may already have a vote, and must be left running.
      if (refusal.code() == ApiError.Code.BAD_INPUT && !isMember(client, joiner.id())) {
        retire(joiner.id());
      }
      throw refusal;
    }
  }

  private Optional<String> raiseLandmarks(ClusterClient client, List<Member> members) {
    Optional<String> landmark = client.administration().landmark();
    landmark.ifPresent(entry -> LandmarkFiles.raise(folder, members, entry));
    return landmark;
  }

  private static boolean isMember(ClusterClient client, String name) {
    return members(client).stream().anyMatch(member -> member.id().equals(name));
  }

  private static List<Member> members(ClusterClient client) {
    return client.administration().members();
  }

  /** Writes the newcomer's file, and returns once the node answers. */
  private Member start(String newcomer, List<Member> voters, ClusterFile admin, Policy policy)
      throws IOException, InterruptedException {
    boolean local = FolderCluster.isIn(folder);
    Member joiner =
        local && !newcomer.contains("=") ? onLoopback(newcomer) : Addresses.parse(newcomer);
    Path file = ClusterSetup.coordinatorFile(folder, joiner.id());
    if (!voters.contains(joiner)) {
      configure(file, joiner, voters, policy);
    }

    if (local) {
      FolderCluster cluster = new FolderCluster(folder, false);
      cluster.startCoordinator(cluster.node(joiner.id()));
    } else if (!voters.contains(joiner)) {
      notes.accept(
          "Copy %s to %s, and start it there with an empty data folder:%n  %s"
              .formatted(file, joiner.host(), "tidemark coordinator --config FILE --data DIR"));
    }
    notes.accept("Waiting for " + joiner.id() + " to answer at " + joiner.url() + " and catch up.");
    ClusterFile caller = admin.withCoordinators(List.of(joiner.url()));
    if (!voters.contains(joiner)) {
      // A blank node knows no token of the log, but it trusts its own certificate.
      caller = caller.withIdentity(CoordinatorConfig.read(file).identity()).withoutToken();
    }
    try (ClusterClient direct = new ClusterClient(caller, Duration.ZERO)) {
      for (int second = 0; second < (local ? 60 : JOINER_WAIT_SECONDS); second++) {
        if (direct.coordinators().values().stream().anyMatch(n -> n.id().equals(joiner.id()))) {
          return joiner;
        }
        Thread.sleep(1000);
      }
    }
    throw new IOException(joiner.id() + " did not answer. Start it, and repeat this command.");
  }

  private void configure(Path file, Member joiner, List<Member> voters, Policy policy) {
    CoordinatorConfig earlier = Files.exists(file) ? CoordinatorConfig.read(file) : null;
    if (earlier == null || !earlier.self().equals(joiner)) {
      ClusterSetup.addCoordinator(folder, joiner, voters, policy);
    } else {
      ClusterSetup.renewed(folder, earlier).withPolicy(policy).write(file);
    }
  }

  private Member onLoopback(String name) throws IOException {
    Member free = ClusterSetup.loopbackMembers(1).get(0);
    Member member = new Member(name, free.host(), free.apiPort(), free.raftPort());
    ClusterSetup.check(member);
    Path file = ClusterSetup.coordinatorFile(folder, name);
    return Files.exists(file) ? CoordinatorConfig.read(file).self() : member;
  }

  /** Its file is put aside, so that {@code cluster up} does not start it again. */
  private void retire(String name) throws IOException, InterruptedException {
    if (FolderCluster.isIn(folder)) {
      Node.stop(List.of(new FolderCluster(folder, false).node(name)), DownCommand.GRACE_MILLIS);
    } else {
      notes.accept(name + " is not a member. Stop it, if it still runs.");
    }
    Path file = ClusterSetup.coordinatorFile(folder, name);
    if (Files.exists(file)) {
      Files.move(file, file.resolveSibling(REMOVED), StandardCopyOption.REPLACE_EXISTING);
    }
  }

  private void publish(List<Member> members) {
    List<String> urls = members.stream().map(Member::url).toList();
    for (Path file : ClusterSetup.callersFiles(folder)) {
      ClusterFile.read(file).withCoordinators(urls).write(file);
    }
    Console.OUT.println(
        "The coordinators are now %s. The files in %s name them; an older copy works while one of"
                .formatted(members.stream().map(Member::id).toList(), folder)
            + " its addresses does.");
  }
}
