apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: catena
resources: [members.yaml, nodes.yaml, budget.yaml]
images:
  - {name: catena, newName: registry.example/catena, newTag: unset}
