# An example of /etc/qgraph/qgraph.yaml. The keys are the flags of `qgraph server`; see docs/commands.md.

# Different on each server. The certificate must list the advertised host.
name: s1
advertise: s1.example.com:7400
zone: rack-1

data-dir: /var/lib/qgraph
listen: :7400      # clients and other servers
http-listen: :7401 # health checks, /metrics, the status page and the public API

tls-ca: /etc/qgraph/ca.pem
tls-cert: /etc/qgraph/server.pem

# Leave the rest of the machine's memory, at least a quarter, to the page cache.
memory: 8GiB
log-format: json

# Only for a server that is added to an existing cluster.
# join: [s1.example.com:7400, s2.example.com:7400]
