apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "coppicedb.labels" . | nindent 4 }}
spec:
  selector: {{- include "coppicedb.labels" . | nindent 4 }}
  ports:
    - { name: api, port: {{ .Values.apiPort }}, targetPort: api }
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-peers
  labels: {{- include "coppicedb.labels" . | nindent 4 }}
spec:
  clusterIP: None
  # A node becomes ready only after it has reached its peers by these names.
  publishNotReadyAddresses: true
  selector: {{- include "coppicedb.labels" . | nindent 4 }}
  ports:
    - { name: peer, port: {{ .Values.peerPort }}, targetPort: peer }
