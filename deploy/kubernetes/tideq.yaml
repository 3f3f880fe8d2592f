# A cluster of three nodes, for Kubernetes 1.31 or later. docs/operations/containers.md has the steps.
apiVersion: v1
kind: Service
metadata: {name: tideq, namespace: tideq}
spec:
  selector: {app.kubernetes.io/name: tideq}
  ports:
    - {name: client, port: 9324}
---
# Gives each pod its name. A node needs its peers to become ready, so they are listed before that.
apiVersion: v1
kind: Service
metadata: {name: tideq-nodes, namespace: tideq}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: tideq}
  ports:
    - {name: client, port: 9324}
    - {name: peer, port: 10324}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: tideq, namespace: tideq}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: tideq}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: tideq, namespace: tideq}
spec:
  replicas: 3
  ordinals: {start: 1}
  serviceName: tideq-nodes
  # No node becomes ready alone. Updates still go one pod at a time.
  podManagementPolicy: Parallel
  # A busy node takes its leads back after it is ready, and the next must not stop until it has them.
  minReadySeconds: 45
  selector:
    matchLabels: {app.kubernetes.io/name: tideq}
  template:
    metadata:
      labels: {app.kubernetes.io/name: tideq}
    spec:
      terminationGracePeriodSeconds: 60
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: tideq}
      # A pod's volume holds it in its zone, so this only places one that has lost its volume.
      # DoNotSchedule would keep pods from restarting in the other zones while one is down.
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app.kubernetes.io/name: tideq}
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
        - name: tideq
          image: tideq:latest
          args: [node, --dir, /var/lib/tideq, --config, "/etc/tideq/settings/node$(ORDINAL).yaml"]
          env:
            - name: ORDINAL
              valueFrom:
                fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}
            - {name: TIDEQ_LOG_FORMAT, value: json}
          ports:
            - {name: client, containerPort: 9324}
            - {name: peer, containerPort: 10324}
          # The node sizes itself from the memory limit. A limit on CPU would pause it in mid-call.
          resources:
            requests: {cpu: "2", memory: 4Gi}
            limits: {memory: 4Gi}
          # The client port opens only after recovery and warm-up.
          startupProbe:
            httpGet: {path: /health/live, port: client, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 900
          readinessProbe:
            httpGet: {path: /health/ready, port: client, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 2
          # Patient, since to restart a node that is only overloaded would add to the others' load.
          livenessProbe:
            httpGet: {path: /health/live, port: client, scheme: HTTPS}
            periodSeconds: 20
            timeoutSeconds: 15
            failureThreshold: 9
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
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 100Gi}}
