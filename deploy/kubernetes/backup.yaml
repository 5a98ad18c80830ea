# A continuous backup of the cluster of tierkv.yaml. Set the image and the destination; see docs/guide/backup.md.
# The service account must be allowed to use both buckets.

apiVersion: apps/v1
kind: Deployment
metadata:
  name: tierkv-backup
spec:
  replicas: 1
  selector:
    matchLabels: { app.kubernetes.io/name: tierkv-backup }
  template:
    metadata:
      labels: { app.kubernetes.io/name: tierkv-backup }
    spec:
      serviceAccountName: tierkv
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        seccompProfile: { type: RuntimeDefault }
      containers:
        - name: backup
          image: tierkv:0.4.0
          args: [backup, --follow, --to=s3://features-backup/production, --to-region=eu-central-1]
          envFrom:
            - configMapRef: { name: tierkv }
          resources:
            requests: { cpu: "2", memory: 4Gi }
            limits: { memory: 4Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
