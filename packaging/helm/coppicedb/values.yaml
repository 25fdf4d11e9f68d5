# docs/guide/containers.md has the installation steps.

# Required: the image that you built from the Dockerfile, with its tag.
image: ""
imagePullSecrets: []
# The Secret with the files `credentials` and `cluster.key` of `coppice keygen`.
keySecret: coppice-keys

# Values of the label topology.kubernetes.io/zone. Use three, or none to treat all machines as one zone.
zones: []
# The default is 1 in each of the zones, or 3 without zones. Drain and remove a node before you lower it.
nodesPerZone: null

apiPort: 8000
peerPort: 13050
# Names under which clients reach the nodes, besides those of the Service.
tlsNames: []
# Further flags of `coppice node`, such as --direct-io.
extraArguments: []

storage:
  size: 100Gi
  # Choose local or low-latency SSDs, because every write waits for a sync.
  className: null
# The defaults of --threads and --memory follow these limits.
resources:
  requests: { cpu: 4, memory: 16Gi }
  limits: { cpu: 4, memory: 16Gi }

# A backup with --s3-node-credentials uses the role of this account.
serviceAccountName: null
podAnnotations: {}
nodeSelector: {}
tolerations: []
