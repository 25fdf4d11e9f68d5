{{- $zones := .Values.zones | default (list "default") | toStrings }}
{{- $nodeCount := .Values.nodesPerZone | default (ternary 3 1 (empty .Values.zones)) | int }}
{{- if eq (len $zones) 2 }}
{{- fail "with two zones, the loss of one stops the cluster; give three zones, or none" }}
{{- end }}
{{- if lt (mul (len $zones) $nodeCount) 3 }}
{{- fail "a cluster needs three nodes to survive the loss of one; raise nodesPerZone" }}
{{- end }}
{{- $domain := include "coppicedb.peerDomain" . }}
{{- $seeds := list }}
{{- range $index := until $nodeCount }}
{{- range $zone := $zones }}
{{- $seeds = append $seeds (printf "%s-%s-%d.%s:%v" $.Release.Name (include "coppicedb.zoneName" $zone) $index $domain $.Values.peerPort) }}
{{- end }}
{{- end }}
{{- $service := printf "%s.%s" .Release.Name .Release.Namespace }}
{{- $tlsNames := concat (list .Release.Name $service (print $service ".svc") (print $service ".svc.cluster.local")) .Values.tlsNames }}
{{- range $zone := $zones }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $.Release.Name }}-{{ include "coppicedb.zoneName" $zone }}
  labels: {{- include "coppicedb.labels" $ | nindent 4 }}
spec:
  serviceName: {{ $.Release.Name }}-peers
  replicas: {{ $nodeCount }}
  # No node is ready without a quorum, so all must start together.
  podManagementPolicy: Parallel
  # The sets of all zones would otherwise restart a pod at the same time, and none would wait for its node to catch up.
  updateStrategy: { type: OnDelete }
  selector:
    matchLabels: {{- include "coppicedb.labels" $ | nindent 6 }}
      coppicedb/zone: {{ $zone | quote }}
  template:
    metadata:
      annotations: {{ toJson $.Values.podAnnotations }}
      labels: {{- include "coppicedb.labels" $ | nindent 8 }}
        coppicedb/zone: {{ $zone | quote }}
    spec:
      {{- with $.Values.serviceAccountName }}
      serviceAccountName: {{ . | quote }}
      {{- end }}
      imagePullSecrets: {{ toJson $.Values.imagePullSecrets }}
      # The variables of a Service named coppice would pass for flags.
      enableServiceLinks: false
      terminationGracePeriodSeconds: 30
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      {{- $zoneSelector := ternary (dict) (dict "topology.kubernetes.io/zone" $zone) (empty $.Values.zones) }}
      nodeSelector: {{ toJson (merge $zoneSelector $.Values.nodeSelector) }}
      tolerations: {{ toJson $.Values.tolerations }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- include "coppicedb.labels" $ | nindent 18 }}
      containers:
        - name: coppice
          image: {{ required "set image to the one that you built from the Dockerfile" $.Values.image | quote }}
          env:
            - { name: POD_NAME, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
          args:
            - node
            - --data-dir=/var/lib/coppice/data
            - --runtime-dir=/run/coppice/marker
            - --listen=0.0.0.0:{{ $.Values.apiPort }}
            - --advertise=$(POD_NAME).{{ $domain }}:{{ $.Values.peerPort }}
            - --join={{ slice $seeds 0 3 | join "," }}
            - --zone={{ $zone }}
            - --tls-name={{ join "," $tlsNames }}
            - --credentials-file=/etc/coppice/credentials
            - --cluster-key-file=/etc/coppice/cluster.key
            - --log-format=json
            {{- range $.Values.extraArguments }}
            - {{ quote . }}
            {{- end }}
          ports:
            - { name: api, containerPort: {{ $.Values.apiPort }} }
            - { name: peer, containerPort: {{ $.Values.peerPort }} }
          # The first start after an upgrade can convert a large directory.
          startupProbe:
            httpGet: { path: /live, port: api, scheme: HTTPS }
            periodSeconds: 2
            failureThreshold: 3600
          # It does not depend on a quorum, which a restart cannot restore.
          livenessProbe:
            httpGet: { path: /live, port: api, scheme: HTTPS }
            timeoutSeconds: 10
            periodSeconds: 10
            failureThreshold: 12
          readinessProbe:
            httpGet: { path: /health, port: api, scheme: HTTPS }
            timeoutSeconds: 2
            periodSeconds: 2
          # Leaves time for the Service to stop sending new connections.
          lifecycle:
            preStop: { exec: { command: [sleep, "5"] } }
          resources: {{ toJson $.Values.resources }}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: data, mountPath: /var/lib/coppice }
            - { name: runtime, mountPath: /run/coppice }
            - { name: keys, mountPath: /etc/coppice, readOnly: true }
      volumes:
        # The restart marker must not survive a reboot, so it is in memory.
        - { name: runtime, emptyDir: { medium: Memory, sizeLimit: 1Mi } }
        - { name: keys, secret: { secretName: {{ $.Values.keySecret | quote }}, defaultMode: 288 } }
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $.Values.storage.className }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources: { requests: { storage: {{ $.Values.storage.size }} } }
{{- end }}
