# See docs/kubernetes.md. The namespace is part of the names in the certificate and below.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: tidemark
resources: [services.yaml, coordinator.yaml, worker.yaml, node.yaml]

images:
  - {name: tidemark, newName: registry.example.com/tidemark, newTag: 0.7.0}

configMapGenerator:
  - name: tidemark
    literals:
      - STORE=s3://my-bucket/tidemark?region=eu-west-1
      - PEERS=peers.tidemark.svc
