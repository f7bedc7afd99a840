# Peers must find one another before any is ready.
apiVersion: v1
kind: Service
metadata:
  name: reprise-peers
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: { app: reprise }
  ports: [{ name: peer, port: 7101 }]
---
# Clients choose their node, so each node has an address of its own. One that is not ready may still serve most worlds.
# The policy `Local` keeps a player's address, which the limits for each address need.
apiVersion: v1
kind: Service
metadata:
  name: reprise-0
spec:
  type: LoadBalancer
  externalTrafficPolicy: Local
  publishNotReadyAddresses: true
  selector: { statefulset.kubernetes.io/pod-name: reprise-0 }
  ports: [{ name: public, port: 7001 }]
---
apiVersion: v1
kind: Service
metadata:
  name: reprise-1
spec:
  type: LoadBalancer
  externalTrafficPolicy: Local
  publishNotReadyAddresses: true
  selector: { statefulset.kubernetes.io/pod-name: reprise-1 }
  ports: [{ name: public, port: 7001 }]
---
apiVersion: v1
kind: Service
metadata:
  name: reprise-2
spec:
  type: LoadBalancer
  externalTrafficPolicy: Local
  publishNotReadyAddresses: true
  selector: { statefulset.kubernetes.io/pod-name: reprise-2 }
  ports: [{ name: public, port: 7001 }]
