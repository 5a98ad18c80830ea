# Checked against the Kubernetes schemas; not run on Kubernetes. See docs/guide/deployment.md.
# Set the image, the ConfigMap, the sizes and the storage class, and create the Secret `tierkv`.

apiVersion: v1
kind: ConfigMap
metadata:
  name: tierkv
data:
  TIERKV_STORE: s3://features/production
  TIERKV_REGION: eu-west-1
  # 80% of the container's memory, and 90% of its volume.
  TIERKV_MEMORY_LIMIT: 12800MiB
  TIERKV_DISK_CACHE: 180GiB
  TIERKV_THREADS: "4"
  TIERKV_LOG_FORMAT: json
  # A StatefulSet ends a pod before it replaces it. Never force-delete a pod whose machine may still run.
  TIERKV_PRESUME_EXIT: "true"
  # Further files of the Secret. The certificate must name both Services; see docs/guide/security.md.
  # TIERKV_TLS_CERTIFICATE: /etc/tierkv/tls.crt
  # TIERKV_TLS_KEY: /etc/tierkv/tls.key
  # TIERKV_USERS_FILE: /etc/tierkv/users.toml
  # TIERKV_AUDIT_LOG: /dev/stdout
---
# Bind this account to a cloud role that may use the bucket.
apiVersion: v1
kind: ServiceAccount
metadata:
  name: tierkv
automountServiceAccountToken: false
---
# Gives each pod the stable DNS name that it advertises to clients.
apiVersion: v1
kind: Service
metadata:
  name: tierkv-nodes
spec:
  clusterIP: None
  # Clients are redirected to a node that is joining or draining.
  publishNotReadyAddresses: true
  selector: { app.kubernetes.io/name: tierkv }
  ports:
    - { name: client, port: 7000 }
    - { name: http, port: 9000 }
---
# The endpoint (10000), the shard port (11000), and the first connection of a direct reader (7000).
apiVersion: v1
kind: Service
metadata:
  name: tierkv
spec:
  selector: { app.kubernetes.io/name: tierkv }
  ports:
    - { name: client, port: 7000 }
    - { name: proxy, port: 10000 }
    - { name: shard, port: 11000 }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: tierkv
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app.kubernetes.io/name: tierkv }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: tierkv
spec:
  serviceName: tierkv-nodes
  replicas: 3
  # Nodes start in any order. Updates still replace one pod at a time.
  podManagementPolicy: Parallel
  # Lets a restarted node take its namespaces back, and DNS caches expire, before the next stops.
  minReadySeconds: 45
  selector:
    matchLabels: { app.kubernetes.io/name: tierkv }
  template:
    metadata:
      labels: { app.kubernetes.io/name: tierkv }
    spec:
      serviceAccountName: tierkv
      enableServiceLinks: false
      # Longer than shutdown_timeout, shutdown_delay and the closing of connections together.
      terminationGracePeriodSeconds: 60
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        # Otherwise each start would open the cache files to the group.
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: { app.kubernetes.io/name: tierkv }
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { app.kubernetes.io/name: tierkv }
      containers:
        - name: tierkv
          image: tierkv:0.4.0
          args: [serve]
          envFrom:
            - configMapRef: { name: tierkv }
          env:
            - name: TIERKV_NODE_ID
              valueFrom: { fieldRef: { fieldPath: metadata.name } }
            # Empty, which means no zone, unless the pod has this label.
            - name: TIERKV_ZONE
              valueFrom:
                fieldRef: { fieldPath: "metadata.labels['topology.kubernetes.io/zone']" }
            - name: POD_NAMESPACE
              valueFrom: { fieldRef: { fieldPath: metadata.namespace } }
            - name: POD_IP
              valueFrom: { fieldRef: { fieldPath: status.podIP } }
            - { name: TIERKV_LISTEN, value: "0.0.0.0:7000" }
            # The node ID is bound to this address, so it cannot be the pod's changing IP.
            - name: TIERKV_ADVERTISE
              value: $(TIERKV_NODE_ID).tierkv-nodes.$(POD_NAMESPACE).svc:7000
            - { name: TIERKV_SHARD_ADVERTISE, value: "tierkv.$(POD_NAMESPACE).svc:11000" }
            - { name: TIERKV_PEER_ADVERTISE, value: "$(POD_IP):8000" }
            - { name: TIERKV_CACHE_DIR, value: /var/cache/tierkv/node }
            - { name: TIERKV_PASSWORD_FILE, value: /etc/tierkv/password }
          ports:
            - { name: client, containerPort: 7000 }
            - { name: peer, containerPort: 8000, protocol: UDP }
            - { name: peer-link, containerPort: 8000, protocol: TCP }
            - { name: http, containerPort: 9000 }
            - { name: proxy, containerPort: 10000 }
            - { name: shard, containerPort: 11000 }
          startupProbe:
            httpGet: { path: /healthz, port: http }
            periodSeconds: 2
            failureThreshold: 150
          livenessProbe:
            httpGet: { path: /healthz, port: http }
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: { path: /readyz, port: http }
            periodSeconds: 2
            timeoutSeconds: 2
          # No CPU limit: throttling would delay heartbeats and read confirmations.
          resources:
            requests: { cpu: "4", memory: 16Gi }
            limits: { memory: 16Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: cache, mountPath: /var/cache/tierkv }
            - { name: secret, mountPath: /etc/tierkv, readOnly: true }
      volumes:
        - name: secret
          secret: { secretName: tierkv, defaultMode: 0440 }
  volumeClaimTemplates:
    - metadata:
        name: cache
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 200Gi }
