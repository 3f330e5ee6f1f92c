apiVersion: v1
kind: Service
metadata:
  name: coordinator
spec:
  clusterIP: None
  # A coordinator becomes ready only after it has reached the others by name.
  publishNotReadyAddresses: true
  selector: {app: tidemark-coordinator}
  ports:
    - {name: https, port: 7420}
    - {name: raft, port: 7421}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: coordinator
spec:
  # An eviction is refused while another is down or rejoining.
  maxUnavailable: 1
  selector:
    matchLabels: {app: tidemark-coordinator}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: coordinator
spec:
  serviceName: coordinator
  replicas: 5
  # With the readiness probe, this keeps a rolling update from stopping one before the last has rejoined.
  minReadySeconds: 5
  # A new cluster serves only once all have started and "tidemark cluster found" has run,
  # so none may wait for another.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app: tidemark-coordinator}
  template:
    metadata:
      labels: {app: tidemark-coordinator}
    spec:
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, fsGroup: 7420, seccompProfile: {type: RuntimeDefault}}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: tidemark-coordinator}
      containers:
        - name: coordinator
          image: registry.example.com/tidemark:0.9.0
          args: [coordinator, --config, /etc/tidemark/coordinator.yaml, --data, /var/lib/tidemark/data]
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
          ports:
            - {name: https, containerPort: 7420}
            - {name: raft, containerPort: 7421}
          resources:
            requests: {cpu: "4", memory: 2Gi}
            limits: {memory: 2Gi}
          startupProbe:
            httpGet: {scheme: HTTPS, port: https, path: /health/live}
            failureThreshold: 60
          livenessProbe:
            httpGet: {scheme: HTTPS, port: https, path: /health/live}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {scheme: HTTPS, port: https, path: /health/ready}
            timeoutSeconds: 5
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            # Each pod sees only its own key.
            - {name: config, mountPath: /etc/tidemark/coordinator.yaml, subPathExpr: $(POD_NAME), readOnly: true}
            - {name: data, mountPath: /var/lib/tidemark}
            - {name: temporary, mountPath: /tmp}
      volumes:
        - name: config
          secret: {secretName: coordinators}
        - {name: temporary, emptyDir: {}}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 200Gi}
