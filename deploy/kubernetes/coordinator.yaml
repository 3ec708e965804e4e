# The number of coordinators is fixed when the group is founded. Their volumes hold the catalog.
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: coordinator}
spec:
  serviceName: peers
  replicas: 3
  # No member of a new group is ready until all are up, so they cannot start in order.
  podManagementPolicy: Parallel
  # A rolling update of Parallel pods stops one while another is down. ./restart does not.
  updateStrategy: {type: OnDelete}
  minReadySeconds: 10
  selector:
    matchLabels: &labels {app.kubernetes.io/name: tidemark, app.kubernetes.io/component: coordinator}
  template:
    metadata:
      labels: *labels
    spec:
      serviceAccountName: tidemark
      enableServiceLinks: false
      terminationGracePeriodSeconds: 45
      securityContext:
        runAsNonRoot: true
        fsGroup: 7400
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: {matchLabels: *labels}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector: {matchLabels: *labels}
      containers:
        - name: coordinator
          image: tidemark
          args:
            - coordinator
            - --id=$(POD)
            - --dir=/var/lib/tidemark/data
            - --host=0.0.0.0
            - --tls-dir=/etc/tidemark/tls
            - --log-format=json
            - --http-port=7411
            - --members=coordinator-0=coordinator-0.$(PEERS):7410,coordinator-1=coordinator-1.$(PEERS):7410,coordinator-2=coordinator-2.$(PEERS):7410
          envFrom:
            - configMapRef: {name: tidemark}
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: TIDEMARK_JAVA_OPTS, value: -Xmx2g}
          ports:
            - {name: cluster, containerPort: 7410}
            - {name: https, containerPort: 7411}
          startupProbe:
            httpGet: &alive {scheme: HTTPS, port: https, path: /healthz}
            periodSeconds: 2
            failureThreshold: 150
          livenessProbe:
            httpGet: *alive
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {scheme: HTTPS, port: https, path: /readyz}
            periodSeconds: 2
            timeoutSeconds: 2
          resources:
            requests: {cpu: "2", memory: 3Gi}
            limits: {memory: 3Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/tidemark}
            - {name: tmp, mountPath: /tmp}
            - {name: tls, mountPath: /etc/tidemark/tls, readOnly: true}
      volumes:
        - {name: tmp, emptyDir: {}}
        - {name: tls, secret: {secretName: tidemark-tls}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 20Gi}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: coordinator}
spec:
  maxUnavailable: 1
  # Otherwise two pods that are not ready could never be restarted.
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: {app.kubernetes.io/name: tidemark, app.kubernetes.io/component: coordinator}
