apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: reprise
spec:
  serviceName: reprise-peers
  # These are the founders that node.toml names. Further nodes join from a set of their own.
  replicas: 3
  # No node is ready until its peers run, so none may wait for another before it is created.
  podManagementPolicy: Parallel
  # Under that policy a rolling update takes a pod while another is down. roll.sh evicts them instead, which heeds the budget below.
  updateStrategy: { type: OnDelete, rollingUpdate: null }
  selector:
    matchLabels: { app: reprise }
  template:
    metadata:
      labels: { app: reprise }
    spec:
      terminationGracePeriodSeconds: 10
      automountServiceAccountToken: false
      # These would set variables that begin with REPRISE_, as the node's own do.
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { app: reprise }
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: { app: reprise }
      containers:
        - name: node
          image: reprise
          args: [node, --config=/etc/reprise/config/node.toml, --name=$(POD_NAME)]
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: { fieldPath: metadata.name }
            # Kubernetes copies this label from the machine from version 1.35 on. Without it the node has no zone.
            - name: REPRISE_ZONE
              valueFrom:
                fieldRef: { fieldPath: "metadata.labels['topology.kubernetes.io/zone']" }
          ports:
            - { name: public, containerPort: 7001 }
            - { name: peer, containerPort: 7101 }
          # There is no limit on the processor, since a node that is throttled looks dead to its peers.
          resources:
            requests: { cpu: "4", memory: 16Gi }
            limits: { memory: 16Gi }
          startupProbe:
            httpGet: { path: /v1/alive, port: public, scheme: HTTPS }
            periodSeconds: 2
            failureThreshold: 300
          livenessProbe:
            httpGet: { path: /v1/alive, port: public, scheme: HTTPS }
            timeoutSeconds: 5
            failureThreshold: 6
          # A new pod counts as a reboot, and needs both peers. This keeps an eviction from taking the next one too soon.
          readinessProbe:
            httpGet: { path: /v1/ready, port: public, scheme: HTTPS }
            periodSeconds: 2
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: data, mountPath: /var/lib/reprise }
            - { name: marks, mountPath: /run/reprise }
            - { name: temporary, mountPath: /tmp }
            - { name: config, mountPath: /etc/reprise/config }
            - { name: secrets, mountPath: /etc/reprise/secrets }
            - { name: tls, subPathExpr: $(POD_NAME), mountPath: /etc/reprise/tls }
      volumes:
        # It outlives a restart of the container, and not the pod.
        - { name: marks, emptyDir: { medium: Memory } }
        - { name: temporary, emptyDir: {} }
        - { name: config, configMap: { name: reprise } }
        - { name: secrets, secret: { secretName: reprise-secrets } }
        # Each container mounts only the folder with its own key.
        - name: tls
          secret:
            secretName: reprise-tls
            items:
              - { key: authority.pem, path: reprise-0/authority.pem }
              - { key: reprise-0.pem, path: reprise-0/reprise-0.pem }
              - { key: reprise-0.key, path: reprise-0/reprise-0.key }
              - { key: authority.pem, path: reprise-1/authority.pem }
              - { key: reprise-1.pem, path: reprise-1/reprise-1.pem }
              - { key: reprise-1.key, path: reprise-1/reprise-1.key }
              - { key: authority.pem, path: reprise-2/authority.pem }
              - { key: reprise-2.pem, path: reprise-2/reprise-2.pem }
              - { key: reprise-2.key, path: reprise-2/reprise-2.key }
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 100Gi }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: reprise
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app: reprise }
