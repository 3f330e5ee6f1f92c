apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: coordinator
spec:
  podSelector:
    matchLabels: {app: tidemark-coordinator}
  policyTypes: [Ingress]
  ingress:
    - from: [{podSelector: {matchLabels: {app: tidemark-coordinator}}}]
    - ports: [{port: 7420}]
      {{- with .Values.callers }}
      from:
        - podSelector: {matchLabels: {app: tidemark-backup}}
        - namespaceSelector: {matchLabels: {kubernetes.io/metadata.name: {{ $.Values.workers.namespace }}}}
        {{- toYaml . | nindent 8 }}
      {{- end }}
---
# Runners have no network. This is a second fence, around the whole pod.
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: worker
  namespace: {{ .Values.workers.namespace }}
spec:
  podSelector:
    matchLabels: {app: tidemark-worker}
  policyTypes: [Egress]
  egress:
    - to:
        - namespaceSelector: {matchLabels: {kubernetes.io/metadata.name: {{ .Release.Namespace }}}}
          podSelector: {matchLabels: {app: tidemark-coordinator}}
      ports: [{port: 7420}]
    - to: [{podSelector: {matchLabels: {app: tidemark-worker}}}]
      ports: [{port: 7422}]
    - ports: [{port: 53, protocol: UDP}, {port: 53, protocol: TCP}]
{{- if .Values.gate.enabled }}
---
# Any ready coordinator will do, since it relays to a leader that its caller cannot reach.
apiVersion: v1
kind: Service
metadata:
  name: gate
  annotations: {{ toJson .Values.gate.annotations }}
spec:
  type: {{ .Values.gate.type }}
  selector: {app: tidemark-coordinator}
  ports:
    - {name: https, port: 7420}
{{- end }}
