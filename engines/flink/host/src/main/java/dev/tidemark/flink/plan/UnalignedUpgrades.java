package dev.tidemark.flink.plan;

import dev.tidemark.sim.spi.Hazards;
import dev.tidemark.spec.Assume;
import dev.tidemark.spec.Assumption;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.api.common.typeutils.TypeSerializerSnapshot;
import org.apache.flink.core.memory.DataOutputSerializer;
import org.apache.flink.streaming.api.graph.StreamConfig;
import org.apache.flink.streaming.api.graph.StreamEdge;

/**
 * Whether one version of a job may start from another's unaligned checkpoint. Flink saves the
 * records in flight as bare bytes, by their channel. So it supports that only between versions with
 * the same tasks, channels and serializers.
 */
public final class UnalignedUpgrades {
  private UnalignedUpgrades() {}

  /** Whether the versions follow each other only by savepoint. */
  public static boolean takeSavepoints(List<JobPlan> versions, Assume assume) {
    return areUnaligned(versions)
        && (assume.has(Assumption.SAVEPOINT_UPGRADES) || !haveSameChannels(versions));
  }

  public static void report(List<JobPlan> versions, Hazards hazards) {
    if (versions.size() < 2 || !areUnaligned(versions)) {
      return;
    }
    if (haveSameChannels(versions)) {
      hazards.exercised(Assumption.SAVEPOINT_UPGRADES, "");
    } else {
      hazards.notModelled(
          Assumption.SAVEPOINT_UPGRADES,
          "The job's versions differ in their tasks, or in the types that those send each other, and Flink restores records in flight across no such change.");
    }
  }

  private static boolean areUnaligned(List<JobPlan> versions) {
    return versions.stream().anyMatch(each -> each.aligned() && each.own().unaligned());
  }

  private static boolean haveSameChannels(List<JobPlan> versions) {
    return versions.size() < 2
        || versions.stream().map(UnalignedUpgrades::channelsOf).distinct().count() == 1;
  }

  /** Each version has its own classes, so those are told by name and serializers by their bytes. */
  private static List<Object> channelsOf(JobPlan job) {
    List<Object> all = new ArrayList<>(job.dataflow().edges());
    for (StagePlan stage : job.stages()) {
      StreamConfig config = new StreamConfig(stage.vertex().getConfiguration());
      all.add(stage.vertex().getID());
      for (StreamEdge edge : config.getInPhysicalEdges(job.userCode())) {
        all.add(edge.getPartitioner().getClass().getName());
      }
      for (StreamConfig.InputConfig input : config.getInputs(job.userCode())) {
        if (input instanceof StreamConfig.NetworkInputConfig network) {
          all.add(describe(network.getTypeSerializer()));
        }
      }
    }
    return all;
  }

  private static Object describe(TypeSerializer<?> serializer) {
    DataOutputSerializer bytes = new DataOutputSerializer(256);
    try {
      TypeSerializerSnapshot.writeVersionedSnapshot(bytes, serializer.snapshotConfiguration());
    } catch (IOException | RuntimeException hasNoSnapshot) {
      // Flink asks for none unless the type is kept in state.
      return serializer.getClass().getName();
    }
    return ByteBuffer.wrap(bytes.getCopyOfBuffer());
  }
}
