{{/* The image of a release. Takes the chart's context and the release. */}}
{{- define "tidemark.image" -}}
{{ required "Set image.repository to where you pushed the image." (first .).Values.image.repository }}:{{ last . }}
{{- end }}

{{- define "tidemark.releases" -}}
{{ .Values.workers.releases | default (list .Chart.AppVersion) | join " " }}
{{- end }}

{{/* What every pod has. None of them calls Kubernetes. */}}
{{- define "tidemark.pod" -}}
automountServiceAccountToken: false
imagePullSecrets: {{ toJson .Values.image.pullSecrets }}
{{- end }}

{{/* A pod that holds keys, and so runs among the coordinators. */}}
{{- define "tidemark.trustedPod" -}}
{{ include "tidemark.pod" . }}
nodeSelector: {{ toJson .Values.coordinators.nodeSelector }}
tolerations: {{ toJson .Values.coordinators.tolerations }}
securityContext: {runAsNonRoot: true, fsGroup: 7420, fsGroupChangePolicy: OnRootMismatch, seccompProfile: {type: RuntimeDefault}}
{{- end }}

{{- define "tidemark.container" -}}
securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
{{- end }}

{{- define "tidemark.coordinatorDisk" -}}
accessModes: [ReadWriteOnce]
{{- with .Values.coordinators.storageClass }}
storageClassName: {{ quote . }}
{{- end }}
resources:
  requests: {storage: {{ quote .Values.coordinators.storage }}}
{{- end }}
