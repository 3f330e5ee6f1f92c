{{- if .Values.monitoring.enabled }}
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  name: coordinator
  labels: {{ toJson .Values.monitoring.labels }}
spec:
  selector:
    matchLabels: {app: tidemark-coordinator}
  podMetricsEndpoints:
    - port: https
      scheme: https
      # A cold fleet starts no sooner than the next scrape.
      interval: 5s
      authorization:
        credentials: {name: metrics, key: token}
      tlsConfig:
        ca:
          secret: {name: metrics, key: ca.pem}
        # Pods are scraped by address, and every coordinator's certificate has this name.
        serverName: localhost
---
apiVersion: monitoring.coreos.com/v1
kind: PrometheusRule
metadata:
  name: tidemark
  labels: {{ toJson .Values.monitoring.labels }}
spec:
  {{- .Files.Get "alerts.yaml" | nindent 2 }}
{{- end }}
