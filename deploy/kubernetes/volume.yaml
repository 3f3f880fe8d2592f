# Makes and formats the volume of a node that has never run. Replace ORDINAL and ZONE, and use it
# once, by hand: docs/operations/containers.md. Keep it from any tool that applies files again and again,
# which would found a new, empty cluster once the volumes were lost.
apiVersion: v1
kind: PersistentVolumeClaim
metadata: {name: data-tideq-ORDINAL, namespace: tideq}
spec:
  accessModes: [ReadWriteOnce]
  resources: {requests: {storage: 100Gi}}
---
apiVersion: batch/v1
kind: Job
metadata:
  name: tideq-format-ORDINAL
  namespace: tideq
  labels: {app.kubernetes.io/name: tideq-format}
spec:
  backoffLimit: 0
  template:
    spec:
      restartPolicy: Never
      # The volume is made in this zone, and the node's pod follows it there.
      nodeSelector: {topology.kubernetes.io/zone: "ZONE"}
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
        - name: format
          image: tideq:latest
          args: [format, --dir, /var/lib/tideq, --config, /etc/tideq/settings/nodeORDINAL.yaml]
          resources:
            limits: {memory: 512Mi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/tideq}
            - {name: settings, mountPath: /etc/tideq/settings, readOnly: true}
            - {name: secrets, mountPath: /etc/tideq/secrets, readOnly: true}
      volumes:
        - name: settings
          configMap: {name: tideq-settings}
        - name: secrets
          secret: {secretName: tideq-secrets, defaultMode: 288} # 0440
        - name: data
          persistentVolumeClaim: {claimName: data-tideq-ORDINAL}
