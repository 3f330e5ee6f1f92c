package dev.tidemark.coordinator;

import dev.tidemark.coordinator.setup.ClusterSetup;
import dev.tidemark.protocol.message.Member;
import java.io.IOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Keeps test clusters, which run in several JVMs at once, off each other's ports. A node's TCP
 * ports are free before it starts and while it is down, so the claim holds the UDP ports of those
 * numbers.
 */
final class PortClaim implements AutoCloseable {
  private static final int ATTEMPTS = 100;

  final List<Member> members;
  private final List<DatagramSocket> held = new ArrayList<>();

  private PortClaim(List<Member> members) {
    this.members = members;
  }

  static PortClaim forNewMembers(int count) throws IOException {
    for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
      Optional<PortClaim> claim = of(ClusterSetup.loopbackMembers(count));
      if (claim.isPresent()) {
        return claim.get();
      }
    }
    throw new BindException("Each draw of ports had one that is claimed");
  }

  /** It is empty if one of the members' ports is claimed already. */
  static Optional<PortClaim> of(List<Member> members) throws IOException {
    PortClaim claim = new PortClaim(members);
    try {
      for (Member member : members) {
        for (int port : List.of(member.apiPort(), member.raftPort())) {
          claim.held.add(new DatagramSocket(port, InetAddress.getLoopbackAddress()));
        }
      }
      return Optional.of(claim);
    } catch (BindException claimed) {
      claim.close();
      return Optional.empty();
    }
  }

  @Override
  public void close() {
    held.forEach(DatagramSocket::close);
  }
}
