{{- define "coppicedb.labels" -}}
app.kubernetes.io/name: coppicedb
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{/* The domain of the pods. A data directory is bound to its pod's name in it, so it must never change. */}}
{{- define "coppicedb.peerDomain" -}}
{{ .Release.Name }}-peers.{{ .Release.Namespace }}.svc
{{- end }}
