{{- if .Values.restore.file }}
# The first coordinator takes this claim over, and fills the others.
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: data-coordinator-0
  annotations: {helm.sh/resource-policy: keep}
spec:
  {{- include "tidemark.coordinatorDisk" . | nindent 2 }}
---
apiVersion: batch/v1
kind: Job
metadata:
  name: restore
spec:
  backoffLimit: 2
  template:
    spec:
      {{- include "tidemark.trustedPod" . | nindent 6 }}
      restartPolicy: Never
      containers:
        - name: restore
          image: {{ include "tidemark.image" (list . .Chart.AppVersion) }}
          args: [cluster, restore, --config, /etc/tidemark/coordinator.yaml, --data, /var/lib/tidemark/data, {{ print "/backups/" .Values.restore.file | quote }}]
          resources: {{ toJson .Values.coordinators.resources }}
          {{- include "tidemark.container" . | nindent 10 }}
          volumeMounts:
            - {name: config, mountPath: /etc/tidemark/coordinator.yaml, subPath: coordinator-0, readOnly: true}
            - {name: data, mountPath: /var/lib/tidemark}
            - {name: backups, mountPath: /backups, readOnly: true}
            - {name: temporary, mountPath: /tmp}
      volumes:
        - {name: config, secret: {secretName: coordinators}}
        - {name: data, persistentVolumeClaim: {claimName: data-coordinator-0}}
        - {name: backups, persistentVolumeClaim: {claimName: {{ quote .Values.backup.claim }}}}
        - {name: temporary, emptyDir: {sizeLimit: 2Gi}}
{{- end }}
