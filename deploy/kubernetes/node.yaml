# A pod's memory is --memory, the heap and 1 GiB. Its volume is twice --memory, and --pin-disk.
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: node}
spec:
  serviceName: peers
  replicas: 3
  podManagementPolicy: Parallel
  # A rolling update of Parallel pods stops one while another is down. ./restart does not.
  updateStrategy: {type: OnDelete}
  minReadySeconds: 15
  selector:
    matchLabels: &labels {app.kubernetes.io/name: tidemark, app.kubernetes.io/component: node}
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
        - name: node
          image: tidemark
          args:
            - node
            - --id=$(POD)
            - --dir=/var/lib/tidemark/data
            - --host=0.0.0.0
            - --tls-dir=/etc/tidemark/tls
            - --log-format=json
            - --advertise=$(POD).$(PEERS)
            - --store=$(STORE)
            - --coordinators=coordinator-0.$(PEERS):7410,coordinator-1.$(PEERS):7410,coordinator-2.$(PEERS):7410
            - --machine=$(MACHINE)
            - --memory=8g
            - --pin-disk=16g
            - --cores=4
            - --tokens=/etc/tidemark/tokens/tokens.json
          envFrom:
            - configMapRef: {name: tidemark}
            - secretRef: {name: tidemark-store, optional: true}
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: MACHINE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: TIDEMARK_JAVA_OPTS, value: -Xmx2g}
          ports:
            - {name: cluster, containerPort: 7401}
            - {name: https, containerPort: 7400}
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
          lifecycle:
            # It goes on serving until load balancers have heard that it is leaving.
            preStop: {exec: {command: [sleep, "5"]}}
          resources:
            requests: {cpu: "4", memory: 11Gi}
            limits: {memory: 11Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/tidemark}
            - {name: tmp, mountPath: /tmp}
            - {name: tls, mountPath: /etc/tidemark/tls, readOnly: true}
            - {name: tokens, mountPath: /etc/tidemark/tokens, readOnly: true}
      volumes:
        - {name: tmp, emptyDir: {}}
        - {name: tls, secret: {secretName: tidemark-tls}}
        - {name: tokens, secret: {secretName: tidemark-tokens}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 32Gi}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: node}
spec:
  maxUnavailable: 1
  # Otherwise two pods that are not ready could never be restarted.
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: {app.kubernetes.io/name: tidemark, app.kubernetes.io/component: node}
