package dev.tidemark.consensus.drill;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.consensus.LogConfig;
import dev.tidemark.consensus.Member;
import dev.tidemark.consensus.ReplicatedLog;
import dev.tidemark.consensus.ReplicatedState;
import dev.tidemark.consensus.node.LogNodes;
import dev.tidemark.consensus.snapshot.Durable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;

/**
 * A member in a process of its own: {@code INDEX FOLDER PORT...}. While it leads it writes 10 kB
 * commands, 16 at a time, and it prints what happens. Its state is a count and the ballast files
 * that are in its folder.
 */
public final class DrillNode implements ReplicatedState {
  private final Path ballast;
  private volatile long count;

  private DrillNode(Path ballast) throws IOException {
    this.ballast = Files.createDirectories(ballast);
  }

  public static void main(String[] arguments) throws Exception {
    List<Member> members = new ArrayList<>();
    for (int i = 2; i < arguments.length; i++) {
      members.add(new Member("n" + (i - 2), "127.0.0.1:" + arguments[i], ""));
    }
    int index = Integer.parseInt(arguments[0]);
    Path folder = Path.of(arguments[1]);
    InetSocketAddress bind =
        new InetSocketAddress(
            InetAddress.getLoopbackAddress(), Integer.parseInt(arguments[2 + index]));
    ReplicatedLog log =
        LogNodes.start(
            LogConfig.of("drill", "n" + index, members, folder.resolve("log"), bind),
            new DrillNode(folder.resolve("ballast")),
            failure -> {
              System.out.println("fatal " + failure.getMessage());
              System.exit(1);
            });
    // A drill never empties more than a minority of the disks.
    log.found();
    Semaphore room = new Semaphore(16);
    String phase = "";
    while (ProcessHandle.current().parent().map(parent -> parent.pid() > 1).orElse(false)) {
      for (int i = 0; i < 100; i++) {
        if (!phase.equals(log.status().phase().name())) {
          phase = log.status().phase().name();
          System.out.println(phase);
        }
        if (log.isLeader()) {
          room.acquire();
          var unused =
              log.submit(new byte[10_000]).whenComplete((reply, error) -> saved(reply, room));
        } else {
          Thread.sleep(2);
        }
      }
    }
  }

  private static void saved(byte[] reply, Semaphore room) {
    room.release();
    if (reply != null) {
      System.out.println("saved " + new String(reply, UTF_8));
    }
  }

  @Override
  public long appliedIndex() {
    return 0;
  }

  @Override
  public synchronized byte[] apply(long index, byte[] command) {
    count++;
    return Long.toString(count).getBytes(UTF_8);
  }

  @Override
  public void checkpoint(Path folder) throws IOException {
    link(ballast, folder);
    Files.writeString(folder.resolve("count"), Long.toString(count));
  }

  @Override
  public void install(Path folder) throws IOException {
    Durable.deleteTree(ballast);
    link(folder, ballast);
    Files.delete(ballast.resolve("count"));
    count = Long.parseLong(Files.readString(folder.resolve("count")));
  }

  private static void link(Path from, Path to) throws IOException {
    Files.createDirectory(to);
    for (Path file : Durable.list(from)) {
      Files.createLink(to.resolve(file.getFileName()), file);
    }
  }
}
