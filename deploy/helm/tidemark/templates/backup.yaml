{{- if and .Values.backup.enabled (not .Values.restore.file) }}
apiVersion: batch/v1
kind: CronJob
metadata:
  name: backup
spec:
  schedule: {{ quote .Values.backup.schedule }}
  concurrencyPolicy: Forbid
  jobTemplate:
    spec:
      backoffLimit: 2
      template:
        metadata:
          labels: {app: tidemark-backup}
        spec:
          {{- include "tidemark.trustedPod" . | nindent 10 }}
          restartPolicy: Never
          containers:
            - name: backup
              image: {{ include "tidemark.image" (list . .Chart.AppVersion) }}
              workingDir: /backups
              # Older backups go only once the new one is whole.
              command:
                - sh
                - -ec
                - |
                  tidemark cluster backup --cluster /etc/tidemark/admin.yaml "tidemark-$(date -u +%Y%m%dT%H%M%S).backup"
                  ls -r tidemark-*.backup | tail -n +{{ add1 .Values.backup.keep }} | xargs rm -f
              resources:
                requests: {cpu: 500m, memory: 1Gi}
              {{- include "tidemark.container" . | nindent 14 }}
              volumeMounts:
                - {name: config, mountPath: /etc/tidemark, readOnly: true}
                - {name: backups, mountPath: /backups}
                - {name: temporary, mountPath: /tmp}
          volumes:
            - {name: config, secret: {secretName: admin}}
            - {name: backups, persistentVolumeClaim: {claimName: {{ quote .Values.backup.claim }}}}
            - {name: temporary, emptyDir: {sizeLimit: 2Gi}}
{{- end }}
