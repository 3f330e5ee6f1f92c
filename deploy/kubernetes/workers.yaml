apiVersion: apps/v1
kind: Deployment
metadata:
  name: worker
spec:
  replicas: 8
  selector:
    matchLabels: {app: tidemark-worker}
  template:
    metadata:
      labels: {app: tidemark-worker}
    spec:
      # Workers run whatever is submitted.
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, fsGroup: 7420, seccompProfile: {type: RuntimeDefault}}
      containers:
        - name: worker
          image: registry.example.com/tidemark:0.7.0
          args: [worker, --cluster, /etc/tidemark/worker.yaml, --data, /var/lib/tidemark, --peer-port, "7422"]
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
