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
apiVersion: scheduling.k8s.io/v1
kind: PriorityClass
metadata:
  name: {{ .Release.Namespace }}-coordinator
value: 1000000
description: Tidemark's coordinators go before its workers and ordinary pods.
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: coordinator
spec:
  serviceName: coordinator
  replicas: {{ if .Values.restore.file }}0{{ else }}{{ .Values.coordinators.count }}{{ end }}
  # A new cluster serves only once all have started and "tidemark cluster found" has run,
  # so none may wait for another.
  podManagementPolicy: Parallel
  # A rolling update would stop one pod while another is down. Only "cluster may-stop" knows when that is safe.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: tidemark-coordinator}
  template:
    metadata:
      labels: {app: tidemark-coordinator}
    spec:
      {{- include "tidemark.trustedPod" . | nindent 6 }}
      priorityClassName: {{ .Release.Namespace }}-coordinator
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          minDomains: {{ .Values.coordinators.zones }}
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {app: tidemark-coordinator}
      affinity:
        podAntiAffinity:
          # The scheduler also holds new workers to this, so it keeps them apart even if the pools overlap.
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              namespaces: {{ list .Release.Namespace .Values.workers.namespace | uniq | toJson }}
              labelSelector:
                matchExpressions: [{key: app, operator: In, values: [tidemark-coordinator, tidemark-worker]}]
      initContainers:
        # A coordinator listens on its own name, which DNS learns some seconds after the pod has an address.
        - name: await-name
          image: {{ include "tidemark.image" (list . .Chart.AppVersion) }}
          command: [sh, -c, 'until getent hosts "$(POD_NAME).coordinator.{{ .Release.Namespace }}.svc" | grep -qwF "$(POD_IP)"; do sleep 1; done']
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
          {{- include "tidemark.container" . | nindent 10 }}
      containers:
        - name: coordinator
          image: {{ include "tidemark.image" (list . .Chart.AppVersion) }}
          args: [coordinator, --config, /etc/tidemark/coordinator.yaml, --data, /var/lib/tidemark/data]
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
          ports:
            - {name: https, containerPort: 7420}
            - {name: raft, containerPort: 7421}
          resources: {{ toJson .Values.coordinators.resources }}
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
          {{- include "tidemark.container" . | nindent 10 }}
          volumeMounts:
            # Each pod sees only its own key.
            - {name: config, mountPath: /etc/tidemark/coordinator.yaml, subPathExpr: $(POD_NAME), readOnly: true}
            - {name: data, mountPath: /var/lib/tidemark}
            - {name: temporary, mountPath: /tmp}
      volumes:
        - {name: config, secret: {secretName: coordinators}}
        - {name: temporary, emptyDir: {sizeLimit: 2Gi}}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        {{- include "tidemark.coordinatorDisk" . | nindent 8 }}
