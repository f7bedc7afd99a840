# Three nodes. docs/operate/operations.md has the commands that make secrets.json and tls/ beside this file.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources: [nodes.yaml, services.yaml]

images:
  - name: reprise
    newName: images.example.com/reprise
    newTag: 0.1.0

# A change to any of these files restarts the nodes, one at a time.
configMapGenerator:
  - name: reprise
    files: [node.toml]
secretGenerator:
  - name: reprise-secrets
    files: [secrets.json]
  - name: reprise-tls
    files:
      - tls/authority.pem
      - tls/reprise-0.pem
      - tls/reprise-0.key
      - tls/reprise-1.pem
      - tls/reprise-1.key
      - tls/reprise-2.pem
      - tls/reprise-2.key
