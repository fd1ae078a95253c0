apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name | quote }}
  namespace: {{ .Release.Namespace | quote }}
  labels: {{- include "terrace.labels" . | nindent 4 }}
data:
  scrape.yaml: |
    {{- include "terrace.scrapeConfig" . | nindent 4 }}
