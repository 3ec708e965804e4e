# Workers keep nothing, and are a StatefulSet only for their names.
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: worker}
spec:
  serviceName: peers
  replicas: 2
  podManagementPolicy: Parallel
  # A rolling update of Parallel pods stops one while another is down. ./restart does not.
  updateStrategy: {type: OnDelete}
  minReadySeconds: 0
  selector:
    matchLabels: &labels {app.kubernetes.io/name: tidemark, app.kubernetes.io/component: worker}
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
      containers:
        - name: worker
          image: tidemark
          args:
            - worker
            - --id=$(POD)
            - --dir=/var/lib/tidemark/data
            - --host=0.0.0.0
            - --tls-dir=/etc/tidemark/tls
            - --log-format=json
            - --http-port=7421
            - --advertise=$(POD).$(PEERS)
            - --store=$(STORE)
            - --coordinators=coordinator-0.$(PEERS):7410,coordinator-1.$(PEERS):7410,coordinator-2.$(PEERS):7410
          envFrom:
            - configMapRef: {name: tidemark}
            - secretRef: {name: tidemark-store, optional: true}
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: TIDEMARK_JAVA_OPTS, value: -Xmx4g}
          ports:
            - {name: cluster, containerPort: 7420}
            - {name: https, containerPort: 7421}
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
            requests: {cpu: "4", memory: 6Gi}
            limits: {memory: 6Gi}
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
        - {name: data, emptyDir: {}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: worker}
spec:
  maxUnavailable: 1
  # Otherwise two pods that are not ready could never be restarted.
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: {app.kubernetes.io/name: tidemark, app.kubernetes.io/component: worker}
