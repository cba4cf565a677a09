# Members and nodes share one budget, so no pod is evicted while any other is away or catching up.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: catena
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: catena}
