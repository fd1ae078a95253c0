apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: {{ .Release.Name | quote }}
  namespace: {{ .Release.Namespace | quote }}
  labels: {{- include "terrace.labels" . | nindent 4 }}
spec:
  selector:
    matchLabels: {{- include "terrace.labels" . | nindent 6 }}
  # Two agents cannot share a node's folder and ports, so the old one ends first.
  updateStrategy:
    rollingUpdate: {maxSurge: 0, maxUnavailable: {{ toJson .Values.maxUnavailable }}}
  template:
    metadata:
      labels: {{- include "terrace.labels" . | nindent 8 }}
      annotations:
        # An agent does not watch its file, so a change of it replaces the pods.
        checksum/config: {{ include "terrace.scrapeConfig" . | sha256sum | quote }}
    spec:
      serviceAccountName: {{ .Release.Name | quote }}
      hostNetwork: true
      dnsPolicy: ClusterFirstWithHostNet
      imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
      nodeSelector: {{ toJson .Values.nodeSelector }}
      tolerations: {{ toJson .Values.tolerations }}
      priorityClassName: {{ .Values.priorityClassName | quote }}
      containers:
        - name: agent
          image: {{ required "set image to the one of deploy/release, in your registry" .Values.image | quote }}
          args:
            - agent
            - --id=$(NODE_NAME)
            - --data=/var/lib/terrace
            {{- if .Values.certs.hostPath }}
            - --certs=/etc/terrace/certs
            {{- else }}
            - --join-token=/etc/terrace/certs/token
            - --pod-token=/etc/terrace/certs/pod-token
            {{- end }}
            - --scrape-config=/etc/terrace/config/scrape.yaml
            - {{ join "," .Values.rawURLs | required "set rawURLs to the raw nodes' peer ports, such as {https://core1:8510}" | print "--raw-url=" | quote }}
            - "--listen={{ ternary "" "127.0.0.1" .Values.expose }}:{{ int .Values.port }}"
            {{- with .Values.region }}
            - {{ print "--region=" . | quote }}
            {{- end }}
            {{- range .Values.extraArgs }}
            - {{ quote . }}
            {{- end }}
          env:
            - {name: NODE_NAME, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            {{- if .Values.openPort }}
            - {name: TERRACE_OPEN_PORT, value: "true"}
            {{- else if and .Values.expose (not (contains "--web-config" (join " " .Values.extraArgs))) }}
            {{- fail "with expose, whoever reaches a node can write its series; set openPort to allow that" }}
            {{- end }}
          # There is no liveness probe, since a restart mends no outage of the store and would stop the scrapes.
          readinessProbe:
            httpGet: {host: 127.0.0.1, port: {{ int .Values.port }}, path: /-/ready}
          resources: {{ toJson .Values.resources }}
          securityContext:
            # The kubelet makes the node's folder for root.
            runAsUser: 0
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
            seccompProfile: {type: RuntimeDefault}
          volumeMounts:
            - {name: data, mountPath: /var/lib/terrace}
            - {name: certs, mountPath: /etc/terrace/certs, readOnly: true}
            - {name: config, mountPath: /etc/terrace/config, readOnly: true}
            {{- range .Values.extraVolumeMounts }}
            - {{ toJson . }}
            {{- end }}
      volumes:
        - {name: data, hostPath: {path: {{ quote .Values.dataPath }}, type: DirectoryOrCreate}}
        {{- if .Values.certs.hostPath }}
        - {name: certs, hostPath: {path: {{ quote .Values.certs.hostPath }}, type: Directory}}
        {{- else }}
        - name: certs
          projected:
            defaultMode: 256
            sources:
              - secret:
                  name: {{ required "set certs.joinSecret or certs.hostPath" .Values.certs.joinSecret | quote }}
                  items: [{key: token, path: token}]
              # A raw node sees this token, so it has the shortest life that Kubernetes allows.
              - serviceAccountToken: {path: pod-token, expirationSeconds: 600}
        {{- end }}
        - {name: config, configMap: {name: {{ .Release.Name | quote }}}}
        {{- range .Values.extraVolumes }}
        - {{ toJson . }}
        {{- end }}
