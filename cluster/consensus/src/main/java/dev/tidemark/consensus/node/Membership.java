package dev.tidemark.consensus.node;

import dev.tidemark.consensus.LandmarkException;
import dev.tidemark.consensus.Member;
import dev.tidemark.consensus.RefusedException;
import dev.tidemark.consensus.SilentNewcomerException;
import dev.tidemark.consensus.gate.Landmarks;
import dev.tidemark.consensus.gate.Position;
import dev.tidemark.consensus.raft.Raft;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Changes the voters, on the leader. The methods block.
 *
 * <p>Every change adds or removes one voter. A new leader of an earlier release drops the old half
 * of a joint membership at once, which is safe only if any old majority meets any new one.
 */
final class Membership {
  private static final Logger LOG = LoggerFactory.getLogger(Membership.class);
  private static final int MAX_MEMBERS = 9;
  private static final long CHANGE_HOURS = 2;

  private final Raft raft;
  private final Leadership leadership;
  private final Prober prober;

  Membership(Raft raft, Leadership leadership, Prober prober) {
    this.raft = raft;
    this.leadership = leadership;
    this.prober = prober;
  }

  List<Member> settled() {
    leadership.require();
    return raft.settledMembers()
        .orElseThrow(() -> leadership.unavailable("A change of members is under way."));
  }

  void add(Member member) throws IOException {
    add(member, true);
  }

  /** A group that only gets back to its size needs no landmarks. */
  void add(Member member, boolean grows) throws IOException {
    List<Member> members = settled();
    if (members.contains(member)) {
      return;
    }
    if (find(member.id()).isPresent()) {
      throw new RefusedException(member.id() + " is already a member, at another address");
    }
    checkNewcomer(member);
    if (grows) {
      checkLandmarks(members);
    }
    change(members, Stream.concat(members.stream(), Stream.of(member)).toList());
  }

  void remove(String id) throws IOException {
    List<Member> members = settled();
    List<Member> rest = members.stream().filter(member -> !member.id().equals(id)).toList();
    if (rest.size() == members.size()) {
      throw new RefusedException(id + " is not a member. The members are " + ids(members));
    }
    if (rest.size() < 2) {
      throw new RefusedException("A group keeps at least two members. Add another first.");
    }
    long recovered = prober.probe(rest).recovered();
    if (2 * recovered <= rest.size()) {
      throw leadership.unavailable(
          "Only %d of %s are up and recovered, too few to do without %s."
              .formatted(recovered, ids(rest), id));
    }
    change(members, rest);
  }

  void replace(String id, Member replacement) throws IOException {
    boolean added = settled().contains(replacement);
    Optional<Member> old = find(id);
    boolean sameName = id.equals(replacement.id());

    if (added && (old.isEmpty() || sameName)) {
      return;
    }
    if (old.isEmpty() && !sameName) {
      throw new RefusedException(
          "%s is not a member. If an earlier attempt removed it, add %s."
              .formatted(id, replacement.id()));
    }
    if (!sameName && !added && find(replacement.id()).isPresent()) {
      throw new RefusedException(replacement.id() + " is already a member, at another address");
    }
    checkNewcomer(replacement);
    // A dead member goes first, so that the majority never has to include the newcomer.
    boolean removeFirst =
        old.isPresent()
            && (sameName
                || (raft.members().size() > 2
                    && prober.probe(List.of(old.get())).answers().isEmpty()));
    if (removeFirst) {
      remove(id);
    }
    add(replacement, !removeFirst);
    if (old.isPresent() && !removeFirst) {
      remove(id);
    }
  }

  private void checkNewcomer(Member member) {
    int size = raft.members().size();
    if (size == 1) {
      throw new RefusedException(
          "A group of one cannot grow: after losing its disk, its founder would have no one to"
              + " ask and would start afresh. Back it up, and restore that as a larger group.");
    }
    if (size >= MAX_MEMBERS) {
      throw new RefusedException("A group has at most " + MAX_MEMBERS + " members");
    }
    String problem = prober.probe(List.of(member)).problems().get(member.id());
    if (problem != null) {
      throw new SilentNewcomerException(member.id(), problem);
    }
  }

  private void checkLandmarks(List<Member> members) {
    Position since = raft.membersSince();
    Map<String, Position> landmarks = new HashMap<>();
    prober
        .probe(members)
        .answers()
        .forEach((from, reply) -> landmarks.put(from.id(), reply.landmark()));
    List<String> lacking = Landmarks.neededToGrow(ids(members), since, landmarks);
    if (!lacking.isEmpty()) {
      throw new LandmarkException(lacking, since);
    }
  }

  private void change(List<Member> from, List<Member> to) throws IOException {
    try {
      raft.changeMembers(from, to).get(CHANGE_HOURS, TimeUnit.HOURS);
      LOG.info("The members changed from {} to {}", ids(from), ids(to));
    } catch (ExecutionException | TimeoutException | InterruptedException e) {
      throw leadership.unavailable("The change of members was not confirmed: " + e.getMessage());
    }
  }

  private Optional<Member> find(String id) {
    return raft.members().stream().filter(member -> member.id().equals(id)).findAny();
  }

  private static List<String> ids(List<Member> members) {
    return members.stream().map(Member::id).toList();
  }
}
