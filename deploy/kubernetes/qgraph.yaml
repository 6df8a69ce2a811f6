# A cluster of five servers in the namespace qgraph. docs/kubernetes.md has the steps, and what to adapt.
apiVersion: v1
kind: ConfigMap
metadata: { name: qgraph, namespace: qgraph }
data:
  qgraph.yaml: |
    data-dir: /var/lib/qgraph/data
    listen: :7400
    http-listen: :7401
    tls-ca: /etc/qgraph/ca.pem
    # A new pod joins the cluster through these, once the Job has created it.
    join: [qgraph-0.qgraph.qgraph.svc:7400, qgraph-1.qgraph.qgraph.svc:7400, qgraph-2.qgraph.qgraph.svc:7400]
    memory: 6GiB # three quarters of the container's limit
    log-format: json
---
# Gives each pod its name. Servers must find each other before they are ready.
apiVersion: v1
kind: Service
metadata: { name: qgraph, namespace: qgraph }
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: { app.kubernetes.io/name: qgraph }
  ports:
    - { name: client, port: 7400 }
    - { name: https, port: 7401 }
---
# Balances HTTP, gRPC and TypeScript clients over the ready pods.
apiVersion: v1
kind: Service
metadata: { name: qgraph-api, namespace: qgraph }
spec:
  selector: { app.kubernetes.io/name: qgraph }
  ports:
    - { name: https, port: 7401 }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: { name: qgraph, namespace: qgraph }
spec:
  maxUnavailable: 1 # leaves room for one failure during a node's drain
  selector:
    matchLabels: { app.kubernetes.io/name: qgraph }
---
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: qgraph, namespace: qgraph }
spec:
  serviceName: qgraph
  replicas: 5
  podManagementPolicy: Parallel # after an outage, no server is ready until the others run
  minReadySeconds: 10
  selector:
    matchLabels: { app.kubernetes.io/name: qgraph }
  template:
    metadata:
      labels: { app.kubernetes.io/name: qgraph }
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false # their variables would start with QGRAPH_
      terminationGracePeriodSeconds: 60
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { app.kubernetes.io/name: qgraph }
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: { app.kubernetes.io/name: qgraph }
      initContainers:
        # A secret in this template would give every node all servers' private keys. So each key is on its server's volume,
        # where `kubectl exec` stores it through this sidecar. The server starts once the file exists.
        - name: credential
          image: busybox:1.37
          restartPolicy: Always
          command: [sh, -c, "trap exit TERM; sleep 2147483647 & wait"]
          startupProbe:
            exec: { command: [test, -s, /var/lib/qgraph/server.pem] }
            periodSeconds: 1
            failureThreshold: 86400
          resources:
            requests: { cpu: 10m, memory: 32Mi }
            limits: { memory: 32Mi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: data, mountPath: /var/lib/qgraph }
      containers:
        - name: qgraph
          image: registry.example.com/qgraph:v1.0.0
          args: [server]
          env:
            - { name: QGRAPH_CONFIG, value: /etc/qgraph/qgraph.yaml }
            - name: QGRAPH_NAME
              valueFrom: { fieldRef: { fieldPath: metadata.name } }
            - name: QGRAPH_ZONE
              valueFrom: { fieldRef: { fieldPath: "metadata.labels['topology.kubernetes.io/zone']" } }
            - { name: QGRAPH_ADVERTISE, value: "$(QGRAPH_NAME).qgraph.qgraph.svc:7400" }
            # A variable, because commands that `kubectl exec` runs do not read the settings file.
            - { name: QGRAPH_TLS_CERT, value: /var/lib/qgraph/server.pem }
          ports:
            - { name: client, containerPort: 7400 }
            - { name: https, containerPort: 7401 }
          # Readiness also paces rolling updates and drains, so it waits until the server has caught up.
          readinessProbe:
            httpGet: { path: /healthz, port: https, scheme: HTTPS }
            periodSeconds: 2
            timeoutSeconds: 5
          livenessProbe:
            httpGet: { path: /livez, port: https, scheme: HTTPS }
            periodSeconds: 10
            timeoutSeconds: 15
            failureThreshold: 6
          resources: # no CPU limit, because throttling looks like a failure to the other servers
            requests: { cpu: "4", memory: 8Gi }
            limits: { memory: 8Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: settings, mountPath: /etc/qgraph, readOnly: true }
            - { name: data, mountPath: /var/lib/qgraph }
            - { name: temporary, mountPath: /tmp }
      volumes:
        - name: temporary
          emptyDir: {}
        - name: settings
          projected:
            defaultMode: 0440
            sources:
              - configMap: { name: qgraph }
              - configMap: { name: qgraph-ca }
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 100Gi }
