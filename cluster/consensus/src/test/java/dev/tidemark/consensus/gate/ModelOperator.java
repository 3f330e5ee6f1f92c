package dev.tidemark.consensus.gate;

import dev.tidemark.consensus.gate.ModelGroup.Rules;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * Adds and removes the members of a {@link ModelGroup}, and brings about what hurts most after
 * that: a member that is away for long, and a restart of all with an earlier membership cut off by
 * itself. It sets as few landmarks as the rule lets it.
 */
final class ModelOperator {
  private static final int NAMES = ModelGroup.MOST_NODES;

  final Position[] landmarks = new Position[NAMES];
  int additions;
  int removals;

  private final ModelGroup world;
  private final int largest;
  private final double removalChance;
  private final boolean hasAbsentee;
  private final List<Set<Integer>> memberships = new ArrayList<>();
  private final Set<Integer> removed = new HashSet<>();
  private final Set<Integer> destroyed = new HashSet<>();
  private int newcomer = -1;
  private Set<Integer> cutOff = Set.of();

  ModelOperator(ModelGroup world, int largest) {
    this.world = world;
    this.largest = largest;
    removalChance = world.random.nextInt(3) * 0.2;
    hasAbsentee = world.founders.present().size() == 3 && world.random.nextInt(3) == 0;
    Arrays.fill(landmarks, Position.NONE);
    memberships.add(world.founders.present());
  }

  boolean connects(int from, int to) {
    return cutOff.contains(from) == cutOff.contains(to)
        && !destroyed.contains(from)
        && !destroyed.contains(to);
  }

  /** A removed node is never started on a blank or old disk. */
  boolean mayForget(int node) {
    return !removed.contains(node);
  }

  /** With a member away, a restart of another would hold up the group before it has grown. */
  boolean isGrowingWithoutOne() {
    return hasAbsentee
        && !world.committed.isEmpty()
        && memberships.stream().allMatch(each -> each.size() < 5);
  }

  boolean counts(ModelNode node) {
    return !destroyed.contains(node.index);
  }

  void disturb() {
    Set<Integer> earlier = memberships.get(world.random.nextInt(memberships.size()));
    boolean grown = latest().size() >= 5 && earlier.size() < latest().size();
    if (grown && world.random.nextInt(3) > 0) {
      List<Integer> order = new ArrayList<>(earlier);
      order.sort(Comparator.comparing(node -> -world.nodes.get(node).disk.log().size()));
      cutOff = earlier;
      order.forEach(node -> world.restart(world.nodes.get(node), true));
    } else if (isGrowingWithoutOne()) {
      cutOff = Set.of(0);
    } else if (world.random.nextInt(3) == 0) {
      cutOff = world.random.nextBoolean() ? Set.of() : Set.of(anyOf(latest()));
    }
    world.after(world.random.nextDouble(100, 400), this::disturb);
  }

  /** The change that a leader with a settled membership is asked for, if any. */
  Optional<Set<Integer>> nextChange(ModelNode leader, Set<Integer> members, Position since) {
    Set<Integer> next = new TreeSet<>(members);
    if (world.random.nextDouble() < removalChance) {
      next.remove(anyOf(members));
      return next.size() >= 2 && world.forgetful(leader) <= ModelMembers.of(next).minority()
          ? Optional.of(next)
          : Optional.empty();
    }
    if (newcomer < 0 && members.size() < largest && world.nodes.size() < NAMES) {
      newcomer = world.startNewcomer(members);
    }
    // A real leader catches a newcomer up first, so it has a floor.
    if (newcomer < 0 || !world.nodes.get(newcomer).hasFloor()) {
      return Optional.empty();
    }
    if (world.rules != Rules.NO_LANDMARKS && world.rules != Rules.EVERY_START_FOUNDS) {
      while (!mayGrow(members, since)) {
        landmarks[anyOf(members)] = leader.landmark();
      }
    }
    next.add(newcomer);
    newcomer = -1;
    return Optional.of(next);
  }

  private boolean mayGrow(Set<Integer> members, Position since) {
    Map<String, Position> byName = new HashMap<>();
    members.forEach(node -> byName.put(ModelNode.name(node), landmarks[node]));
    return Landmarks.neededToGrow(byName.keySet(), since, byName).isEmpty();
  }

  void committed(ModelMembers members) {
    if (isGrowingWithoutOne()) {
      cutOff = Set.of(0);
    }
    Set<Integer> before = latest();
    if (members.isJoint() || members.present().equals(before)) {
      return;
    }
    memberships.add(members.present());
    additions += members.present().size() > before.size() ? 1 : 0;
    for (int node : before) {
      if (!members.present().contains(node)) {
        removals++;
        removed.add(node);
        // A removed node may be left running, but not on a blank or old disk.
        if (world.nodes.get(node).isMissingMemories()) {
          destroyed.add(node);
        } else if (world.random.nextBoolean()) {
          world.after(world.random.nextDouble(300), () -> destroyed.add(node));
        }
      }
    }
  }

  private Set<Integer> latest() {
    return memberships.get(memberships.size() - 1);
  }

  private int anyOf(Set<Integer> nodes) {
    return List.copyOf(nodes).get(world.random.nextInt(nodes.size()));
  }
}
