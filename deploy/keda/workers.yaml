# Scales the workers to end the queue in about a minute, and to none when it is empty.
apiVersion: keda.sh/v1alpha1
kind: ScaledObject
metadata:
  name: worker
spec:
  scaleTargetRef: {name: worker}
  minReplicaCount: 0
  maxReplicaCount: 1250
  pollingInterval: 5
  cooldownPeriod: 600
  advanced:
    horizontalPodAutoscalerConfig:
      behavior:
        scaleUp:
          policies: [{type: Pods, value: 1250, periodSeconds: 15}]
        # A worker that has the jars is worth keeping for the next commit.
        scaleDown: {stabilizationWindowSeconds: 600}
  triggers:
    - type: prometheus
      metadata:
        serverAddress: http://prometheus.monitoring.svc:9090
        # Only the leader knows the queue, so this looks back across an election.
        query: max(max_over_time(tidemark_queued_core_seconds[30s]))
        # One worker's 4 cores, for 60 s.
        threshold: "240"
