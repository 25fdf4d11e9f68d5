# Bug 38: a gateway holds the cluster key, and the S3 secret is stored unencrypted

**Found by** reading. Both need a feature: a second class of peer with limited rights, and a key store outside the data directory. A key that the nodes keep beside the secret would protect nothing.
`docs/guide/security.md` states both as limits, with what an operator can do. The product is unchanged.
