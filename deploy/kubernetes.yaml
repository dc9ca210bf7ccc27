# Three nodes with every role. docs/operations.md has the steps.
apiVersion: v1
kind: Service
metadata:
  name: lockstep-peers
spec:
  clusterIP: None
  # A node becomes ready only after it has reached its peers.
  publishNotReadyAddresses: true
  selector: {app: lockstep}
  ports:
    - {name: peer, port: 5434}
---
apiVersion: v1
kind: Service
metadata:
  name: lockstep
spec:
  selector: {app: lockstep}
  ports:
    - {name: sql, port: 5433}
    - {name: http, port: 5435}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: lockstep
spec:
  # Restarting a node while another is down pauses the shards that they share.
  maxUnavailable: 1
  selector:
    matchLabels: {app: lockstep}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: lockstep
spec:
  serviceName: lockstep-peers
  replicas: 3
  # A cold start needs every replica, so with OrderedReady the first pod would wait forever. Updates still take one pod at a time.
  podManagementPolicy: Parallel
  minReadySeconds: 30
  selector:
    matchLabels: {app: lockstep}
  template:
    metadata:
      labels: {app: lockstep}
    spec:
      # The variables of a service named lockstep would be read as options.
      enableServiceLinks: false
      terminationGracePeriodSeconds: 60
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: lockstep}
      containers:
        - name: lockstep
          image: lockstep
          imagePullPolicy: IfNotPresent
          args: [node]
          env:
            - name: LOCKSTEP_NODE_ID
              valueFrom:
                fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}
            - name: NAMESPACE
              valueFrom:
                fieldRef: {fieldPath: metadata.namespace}
            - name: PEERS
              value: lockstep-peers.$(NAMESPACE).svc
            - name: LOCKSTEP_ADVERTISE
              value: lockstep-$(LOCKSTEP_NODE_ID).$(PEERS)
            - name: LOCKSTEP_SEEDS
              value: 0=lockstep-0.$(PEERS):5434,1=lockstep-1.$(PEERS):5434,2=lockstep-2.$(PEERS):5434
            - name: LOCKSTEP_MEMORY
              value: 7g
            - name: LOCKSTEP_THREADS
              value: "4"
            - name: LOCKSTEP_CLUSTER_SECRET
              valueFrom:
                secretKeyRef: {name: lockstep, key: cluster-secret}
            - name: LOCKSTEP_PASSWORD
              valueFrom:
                secretKeyRef: {name: lockstep, key: password}
          ports:
            - {name: sql, containerPort: 5433}
            - {name: peer, containerPort: 5434}
            - {name: http, containerPort: 5435}
          resources:
            # No CPU limit, since its throttling stalls the event loops.
            requests: {cpu: "4", memory: 8Gi}
            limits: {memory: 8Gi}
          # No liveness probe: a node exits by itself when it is stuck, and a restart during its recovery only repeats that.
          readinessProbe:
            httpGet: {path: /health/ready, port: http}
            periodSeconds: 2
            timeoutSeconds: 2
          volumeMounts:
            - {name: data, mountPath: /var/lib/lockstep}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
