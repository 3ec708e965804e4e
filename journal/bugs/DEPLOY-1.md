# DEPLOY-1: `restart` could not restart two pods that were not ready

**Found by** a model that read the manifests of 0.5.0 beside Kubernetes' documents.

**Cause.** By default a disruption budget lets an unready pod be evicted only while the budget is met. With two unready pods it never is, so `restart` asked for ever. Behind that lay a second wait: the script wanted each pod ready before it evicted the next, and one mended coordinator of three has no majority.

**Fix.** Every budget has `unhealthyPodEvictionPolicy: AlwaysAllow`, and `restart` evicts all unready pods before it waits for any. `node.yaml` also gave a node twice `--memory` of disk and nothing for pins. It now names `--pin-disk`, and its volume has room for both.

**Test.** `KubernetesRestartTest`, against a mock of `kubectl`. It has not run on Kubernetes.

**Cost.** Draining a machine may now evict a pod that is unready only because others are down. Its volume stays, so that costs time and no data.
