# Creates the cluster from the first five pods. It changes nothing if the cluster exists.
apiVersion: batch/v1
kind: Job
metadata: { name: qgraph-init, namespace: qgraph }
spec:
  template:
    spec:
      restartPolicy: OnFailure
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        fsGroup: 65532
        seccompProfile: { type: RuntimeDefault }
      containers:
        - name: init
          image: registry.example.com/qgraph:v1.0.0
          args:
            - init
            - qgraph-0.qgraph.qgraph.svc:7400
            - qgraph-1.qgraph.qgraph.svc:7400
            - qgraph-2.qgraph.qgraph.svc:7400
            - qgraph-3.qgraph.qgraph.svc:7400
            - qgraph-4.qgraph.qgraph.svc:7400
          env:
            - { name: QGRAPH_TLS_CA, value: /etc/qgraph/ca.pem }
            - { name: QGRAPH_TLS_CERT, value: /etc/qgraph/client-operator.pem }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: credentials, mountPath: /etc/qgraph, readOnly: true }
      volumes:
        - name: credentials
          secret: { secretName: qgraph-operator, defaultMode: 0440 }
