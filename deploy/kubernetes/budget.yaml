# A pod is ready only once any one process can be stopped, so members and nodes share one budget.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: catena
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: catena}
