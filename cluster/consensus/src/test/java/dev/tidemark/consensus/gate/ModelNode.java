package dev.tidemark.consensus.gate;

import static java.util.Objects.requireNonNull;

import dev.tidemark.consensus.gate.ModelGroup.Kind;
import dev.tidemark.consensus.gate.ModelGroup.Rules;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One start of a textbook Raft node, behind the real {@link RejoinGate} and {@link ProbeRounds}.
 */
final class ModelNode {
  private static final int NOBODY = -1;

  record Entry(long term, long value, @Nullable ModelMembers members) {}

  /**
   * @param committed how many entries it knows to be committed
   */
  record Disk(long term, int votedFor, List<Entry> log, int committed) {
    static final Disk BLANK = new Disk(0, NOBODY, List.of(), 0);

    Disk voting(long newTerm, int candidate) {
      return new Disk(newTerm, candidate, log, committed);
    }

    Disk holding(List<Entry> newLog, int newCommitted) {
      return new Disk(
          term, votedFor, newLog, Math.min(newLog.size(), Math.max(committed, newCommitted)));
    }

    Position last() {
      return log.isEmpty()
          ? Position.NONE
          : new Position(log.get(log.size() - 1).term(), log.size());
    }
  }

  final int index;
  final List<Disk> oldDisks;
  final Set<Integer> known = new TreeSet<>();
  Disk disk;

  private final ModelGroup world;
  private final boolean forgot;
  private final long bootId;
  private final RejoinGate gate = new RejoinGate();
  private final ProbeRounds rounds = new ProbeRounds();
  private final Set<Integer> votes = new HashSet<>();
  private final TreeMap<Integer, Runnable> onCommit = new TreeMap<>();

  private int[] matched = {};
  private int committedLength;
  private boolean leads;
  private boolean heardLeader;

  ModelNode(ModelGroup world, int index, Disk disk, List<Disk> oldDisks, boolean forgot) {
    this.world = world;
    this.index = index;
    this.disk = disk;
    this.oldDisks = oldDisks;
    this.forgot = forgot;
    bootId = world.random.nextLong();
  }

  void boot() {
    known.addAll(world.founders.present());
    if (world.rules == Rules.NO_GATE) {
      gate.adopt(new Floor(0, Position.NONE));
    }
    // The operator's command tells each start of a founder, until the group has served.
    if (world.committed.isEmpty() || world.rules == Rules.EVERY_START_FOUNDS) {
      rounds.allowFounding();
    }
    probe();
    tick();
  }

  boolean hasFloor() {
    return gate.floor().isPresent();
  }

  boolean isMissingMemories() {
    return forgot && !gate.observe(disk.last());
  }

  void ifRunning(Runnable action) {
    if (world.nodes.get(index) == this) {
      action.run();
    }
  }

  static String name(int index) {
    return "n" + index;
  }

  static ModelMembers membersIn(List<Entry> log, ModelMembers founders) {
    int length = lengthAtLastChange(log);
    return length == 0 ? founders : requireNonNull(log.get(length - 1).members());
  }

  private static int lengthAtLastChange(List<Entry> log) {
    int length = log.size();
    while (length > 0 && log.get(length - 1).members() == null) {
      length--;
    }
    return length;
  }

  private ModelMembers members() {
    return disk.log().isEmpty() && !world.founders.present().contains(index)
        ? ModelMembers.NONE
        : membersIn(disk.log(), world.founders);
  }

  /** The members, and the others whose removal is not known to be committed. */
  private Set<Integer> voters() {
    Set<Integer> voters = new TreeSet<>();
    if (disk.committed() > 0) {
      voters.addAll(membersIn(disk.log().subList(0, disk.committed()), world.founders).all());
      disk.log().stream()
          .skip(disk.committed())
          .map(Entry::members)
          .filter(members -> members != null && members.isJoint())
          .reduce((earlier, later) -> later)
          .ifPresent(change -> voters.retainAll(change.all()));
      voters.remove(index);
    }
    voters.addAll(members().all());
    return voters;
  }

  /** Of a leader that has committed in its own term. */
  Position landmark() {
    return new Position(disk.term(), committedLength);
  }

  private List<Integer> others() {
    return members().all().stream().filter(other -> other != index).toList();
  }

  /** The next step in a change of members, once the one before is committed. */
  private @Nullable ModelMembers nextMembers() {
    int changedAt = lengthAtLastChange(disk.log());
    if (world.operator == null || committedLength < Math.max(1, changedAt)) {
      return null;
    }
    Set<Integer> present = members().present();
    if (members().isJoint()) {
      return ModelMembers.of(present);
    }
    Position since =
        new Position(disk.log().get(Math.max(0, changedAt - 1)).term(), Math.max(1, changedAt));
    return present.contains(index)
        ? world
            .operator
            .nextChange(this, present, since)
            .map(next -> new ModelMembers(present, next))
            .orElse(null)
        : null;
  }

  private void tick() {
    if (!members().all().contains(index) && disk.committed() >= lengthAtLastChange(disk.log())) {
      leads = false;
      votes.clear();
    }
    if (leads) {
      propose(nextMembers());
    } else if (!heardLeader && world.random.nextInt(3) == 0) {
      campaign();
    }
    heardLeader = false;
    world.after(world.random.nextDouble(15, 45), () -> ifRunning(this::tick));
  }

  private void see(long term) {
    if (term > disk.term()) {
      disk = disk.voting(term, NOBODY);
      leads = false;
      votes.clear();
      onCommit.clear();
    }
  }

  private void campaign() {
    long term = disk.term() + 1;
    Position last = disk.last();
    if (!members().all().contains(index) || !gate.admitsVote(term, last, true)) {
      return;
    }
    see(term);
    disk = disk.voting(term, index);
    if (gate.admitsVote(term, last, false)) {
      votes.add(index);
      others()
          .forEach(to -> world.send(Kind.VOTE, index, to, voter -> voter.vote(this, term, last)));
    }
  }

  private void vote(ModelNode candidate, long term, Position last) {
    if (!gate.admitsVote(term, last, false)) {
      return;
    }
    see(term);
    boolean free = disk.votedFor() == NOBODY || disk.votedFor() == candidate.index;
    if (term == disk.term() && free && last.reaches(disk.last())) {
      disk = disk.voting(term, candidate.index);
      world.reply(Kind.VOTE, this, candidate, () -> candidate.count(index, term));
      world.promised(this);
    }
  }

  private void count(int voter, long term) {
    if (term == disk.term()
        && !leads
        && votes.contains(index)
        && votes.add(voter)
        && members().agree(votes::contains)) {
      leads = true;
      matched = new int[ModelGroup.MOST_NODES];
      committedLength = 0;
      world.elected(this);
      propose(null);
    }
  }

  private void propose(@Nullable ModelMembers change) {
    List<Entry> log = new ArrayList<>(disk.log());
    long term = disk.term();
    log.add(new Entry(term, world.random.nextLong(), change));
    disk = disk.holding(log, 0);
    int committed = disk.committed();
    matched[index] = log.size();
    for (int to : others()) {
      // A batch may end early, and so cut a follower's log back without bringing this term.
      List<Entry> sent =
          world.random.nextInt(8) > 0 ? log : log.subList(0, world.random.nextInt(log.size()));
      world.send(Kind.APPEND, index, to, follower -> follower.append(this, term, sent, committed));
    }
  }

  private void append(ModelNode leader, long term, List<Entry> log, int committed) {
    if (gate.floor().isEmpty()) {
      known.add(leader.index);
      return;
    }
    if (!gate.admitsLeader(term) || term < disk.term()) {
      long newer = Math.max(disk.term(), gate.floor().get().term());
      world.reply(Kind.APPEND, this, leader, () -> leader.see(newer));
      return;
    }
    see(term);
    heardLeader = true;
    if (!ModelGroup.startsWith(disk.log(), log)) {
      disk = disk.holding(log, committed);
      gate.observe(disk.last());
      world.promised(this);
    }
    world.reply(Kind.APPEND, this, leader, () -> leader.acknowledge(index, term, log.size()));
  }

  private void acknowledge(int follower, long term, int length) {
    if (!leads || term != disk.term()) {
      return;
    }
    matched[follower] = Math.max(matched[follower], length);
    ModelMembers members = members();
    int onMajority =
        Arrays.stream(matched)
            .filter(held -> members.agree(node -> matched[node] >= held))
            .max()
            .orElse(0);
    if (onMajority > committedLength && disk.log().get(onMajority - 1).term() == term) {
      committedLength = onMajority;
      disk = disk.holding(disk.log(), onMajority);
      world.commit(term, disk.log().subList(0, onMajority));
      while (!onCommit.isEmpty() && onCommit.firstKey() <= onMajority) {
        onCommit.pollFirstEntry().getValue().run();
      }
      world.promised(this);
    }
  }

  private ProbeReport report() {
    return new ProbeReport(
        name(index),
        bootId,
        disk.term(),
        disk.last(),
        voters().stream().map(ModelNode::name).collect(Collectors.toSet()),
        world.operator == null ? Position.NONE : world.operator.landmarks[index]);
  }

  private void probe() {
    if (gate.observe(disk.last())) {
      return;
    }
    known.addAll(voters());
    known.remove(index);
    Round round = new Round(known.size());
    boolean wantsVouch = gate.floor().isEmpty() && world.random.nextInt(3) == 0;
    for (int to : known) {
      world.send(Kind.PROBE, index, to, peer -> peer.answer(this, round, wantsVouch));
    }
    world.after(150, () -> ifRunning(round::end));
  }

  private void answer(ModelNode asker, Round round, boolean wantsVouch) {
    ProbeReport report = report();
    Set<Integer> voters = voters();
    world.reply(
        Kind.PROBE,
        this,
        asker,
        () -> {
          asker.known.addAll(voters);
          round.add(report);
        });
    if (leads && wantsVouch) {
      propose(null);
      Floor floor = Floor.vouchedBy(disk.last());
      onCommit.put(
          disk.log().size(),
          () -> world.reply(Kind.PROBE, this, asker, () -> asker.vouched(floor)));
    }
  }

  private void vouched(Floor floor) {
    if (gate.floor().isEmpty()) {
      gate.adopt(floor);
    }
  }

  /** The weakened rules are made by misusing the real code, which has no switch for them. */
  private final class Round {
    private final List<ProbeReport> answers = new ArrayList<>();
    private final int asked;
    private boolean ended;

    Round(int asked) {
      this.asked = asked;
    }

    void add(ProbeReport answer) {
      answers.add(answer);
      if (answers.size() == asked) {
        end();
      }
    }

    void end() {
      if (ended) {
        return;
      }
      ended = true;
      Set<String> voters = report().voters();
      boolean majoritySuffices =
          world.rules == Rules.MAJORITY_ONLY && 2 * answers.size() > voters.size();
      Optional<Floor> floor =
          rounds.finish(report(), answers, majoritySuffices ? voters : Set.of());
      if (world.rules == Rules.ONE_ROUND) {
        floor = rounds.finish(report(), answers, Set.of());
      }
      floor.ifPresent(gate::adopt);
      world.after(1, () -> ifRunning(ModelNode.this::probe));
    }
  }
}
