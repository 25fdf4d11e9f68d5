{{- define "coppicedb.labels" -}}
app.kubernetes.io/name: coppicedb
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{/* The domain of the pods. A data directory is bound to its pod's name in it, so it must never change. */}}
{{- define "coppicedb.peerDomain" -}}
{{ .Release.Name }}-peers.{{ .Release.Namespace }}.svc
{{- end }}

{{/* A zone as a part of a DNS label. The value of a Kubernetes label may also have capitals, dots and underscores. */}}
{{- define "coppicedb.zoneName" -}}
{{ regexReplaceAll "[^a-z0-9]" (lower .) "-" }}
{{- end }}
