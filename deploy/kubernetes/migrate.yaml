# Migrates a stopped node's data from before format 9. Replace ORDINAL: docs/operations/upgrades.md.
apiVersion: batch/v1
kind: Job
metadata:
  name: tideq-migrate-ORDINAL
  namespace: tideq
  labels: {app.kubernetes.io/name: tideq-migrate}
spec:
  template:
    spec:
      restartPolicy: Never
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: migrate
          image: tideq:latest
          args: [migrate, /var/lib/tideq]
          resources:
            limits: {memory: 512Mi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/tideq}
      volumes:
        - name: data
          persistentVolumeClaim: {claimName: data-tideq-ORDINAL}
