{{- define "terrace.labels" -}}
app.kubernetes.io/name: terrace-agent
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{/* The agent's --scrape-config. Its jobs have one discovery, so they share one watch of the API server. */}}
{{- define "terrace.scrapeConfig" -}}
global:
  scrape_interval: {{ .Values.scrapeInterval }}
scrape_configs:
- job_name: agents
  static_configs: [{targets: ["127.0.0.1:{{ int .Values.port }}"]}]

- job_name: kubernetes-pods
  kubernetes_sd_configs: [{role: pod}]
  relabel_configs:
  - {source_labels: [__meta_kubernetes_pod_annotation_prometheus_io_scrape], regex: "true", action: keep}
  - {source_labels: [__meta_kubernetes_pod_phase], regex: Running, action: keep}
  - {source_labels: [__meta_kubernetes_pod_label_app_kubernetes_io_name], regex: kube-state-metrics, action: drop}
  # A container that declares no port would be scraped at port 80.
  - {source_labels: [__meta_kubernetes_pod_container_port_number, __meta_kubernetes_pod_annotation_prometheus_io_port], regex: ";", action: drop}
  - {source_labels: [__meta_kubernetes_pod_annotation_prometheus_io_scheme], regex: "(https?)", target_label: __scheme__}
  - {source_labels: [__meta_kubernetes_pod_annotation_prometheus_io_path], regex: (.+), target_label: __metrics_path__}
  - source_labels: [__meta_kubernetes_pod_ip, __meta_kubernetes_pod_annotation_prometheus_io_port]
    regex: ([0-9.]+);([0-9]+)
    replacement: $1:$2
    target_label: __address__
  - source_labels: [__meta_kubernetes_pod_ip, __meta_kubernetes_pod_annotation_prometheus_io_port]
    regex: (.*:.*);([0-9]+)
    replacement: "[$1]:$2"
    target_label: __address__
  - {source_labels: [__meta_kubernetes_namespace], target_label: namespace}
  - {source_labels: [__meta_kubernetes_pod_name], target_label: pod}
  - {source_labels: [__meta_kubernetes_pod_label_app_kubernetes_io_name], target_label: app}

# These series have a namespace and a pod of their own, so the target gets neither.
# honor_labels would also keep an Ingress's host, which is not a source that this agent may write.
- job_name: kube-state-metrics
  kubernetes_sd_configs: [{role: pod}]
  relabel_configs:
  - {source_labels: [__meta_kubernetes_pod_label_app_kubernetes_io_name], regex: kube-state-metrics, action: keep}
  - {source_labels: [__meta_kubernetes_pod_phase], regex: Running, action: keep}
  - {source_labels: [__meta_kubernetes_pod_container_port_name], regex: http|http-metrics, action: keep}
{{- with .Values.extraScrapeConfigs }}

{{ toYaml . }}
{{- end }}
{{- end }}
