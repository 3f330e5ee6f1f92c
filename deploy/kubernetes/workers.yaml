apiVersion: apps/v1
kind: Deployment
metadata:
  name: worker
spec:
  selector:
    matchLabels: {app: tidemark-worker}
  template:
    metadata:
      labels: {app: tidemark-worker}
    spec:
      # Workers run whatever is submitted.
      automountServiceAccountToken: false
      # On SIGTERM a worker finishes its trials. Keep this, and --notice-seconds, within your spot machines' notice.
      terminationGracePeriodSeconds: 30
      securityContext:
        runAsNonRoot: true
        fsGroup: 7420
        # The default profiles forbid the namespaces and mounts that isolate runners.
        seccompProfile: {type: Unconfined}
        appArmorProfile: {type: Unconfined}
      containers:
        - name: worker
          image: registry.example.com/tidemark:0.9.0
          args: [worker, --cluster, /etc/tidemark/worker.yaml, --data, /var/lib/tidemark, --peer-port, "7422", --machine, $(NODE_NAME)]
          env:
            # Pods on one node must not confirm each other's failures.
            - {name: NODE_NAME, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
          ports:
            - {name: peers, containerPort: 7422}
          resources:
            # The limits decide the runners: one a core, which needs 1 GiB and is fastest with 4.
            limits: {cpu: "4", memory: 16Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: config, mountPath: /etc/tidemark, readOnly: true}
            - {name: data, mountPath: /var/lib/tidemark}
            - {name: temporary, mountPath: /tmp}
      volumes:
        - name: config
          secret: {secretName: worker}
        - {name: data, emptyDir: {}}
        - {name: temporary, emptyDir: {}}
---
# Runners have no network. This is a second fence, around the whole pod.
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: worker
spec:
  podSelector:
    matchLabels: {app: tidemark-worker}
  policyTypes: [Egress]
  egress:
    - to: [{podSelector: {}}]
      ports: [{port: 7420}, {port: 7422}]
    - ports: [{port: 53, protocol: UDP}, {port: 53, protocol: TCP}]
