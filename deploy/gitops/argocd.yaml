# A cell and the agents of 60 clusters, for Argo CD. Set repoURL to a repository with this deploy directory.
apiVersion: argoproj.io/v1alpha1
kind: Application
metadata: {name: plimsoll, namespace: argocd}
spec:
  project: default
  destination: {name: in-cluster, namespace: plimsoll}
  source:
    repoURL: https://git.example.com/platform.git
    targetRevision: main
    path: deploy/helm/plimsoll
    helm:
      releaseName: plimsoll
      valueFiles: [../../gitops/cell-values.yaml]
  syncPolicy:
    automated: {}
    syncOptions: [CreateNamespace=true]
---
apiVersion: argoproj.io/v1alpha1
kind: ApplicationSet
metadata: {name: plimsoll-agents, namespace: argocd}
spec:
  goTemplate: true
  goTemplateOptions: [missingkey=error]
  generators:
    - git:
        repoURL: https://git.example.com/platform.git
        revision: main
        files: [{path: deploy/gitops/clusters.yaml}]
  template:
    metadata: {name: "plimsoll-agent-{{ .name }}"}
    spec:
      project: default
      destination: {name: "{{ .name }}", namespace: plimsoll}
      source:
        repoURL: https://git.example.com/platform.git
        targetRevision: main
        path: deploy/helm/plimsoll-agent
        helm:
          releaseName: plimsoll-agent
          valueFiles: [../../gitops/agent-values.yaml]
          parameters:
            - {name: cluster, value: "{{ .name }}", forceString: true}
            - {name: orderProof, value: "{{ .orderProof }}"}
      syncPolicy:
        automated: {}
        syncOptions: [CreateNamespace=true]
