package adapters_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	networkingv1 "k8s.io/api/networking/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/source/kube/adapters"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
)

func TestHostAccess(t *testing.T) {
	for specFields, expected := range map[string][]string{
		`hostIPC: true, hostPID: true`:                                                               {"hostIPC", "hostPID"},
		`initContainers: [{securityContext: {privileged: true}}]`:                                    {"privileged"},
		`ephemeralContainers: [{securityContext: {capabilities: {add: [cap_sys_admin]}}}]`:           {"capability SYS_ADMIN"},
		`securityContext: {windowsOptions: {hostProcess: true}}`:                                     {"hostProcess"},
		`volumes: [{emptyDir: {}}, {hostPath: {path: /}}]`:                                           {"hostPath"},
		`containers: [{securityContext: {capabilities: {add: [IPC_LOCK, NET_ADMIN], drop: [ALL]}}}]`: nil,
		`hostUsers: false, containers: [{securityContext: {capabilities: {add: [SYS_ADMIN]}}}]`:      nil,
	} {
		s := newScenario(t)
		require.Equal(t, expected, s.MapPut(s.newRunningPod("acme", "web", specFields))[0].(*action.Bind).HostAccess, specFields)
	}
}

func TestEphemeralContainerGivesRunningPodHostAccess(t *testing.T) {
	s := newScenario(t)
	s.RequirePut(s.newRunningPod("acme", "web", ""))
	s.RequirePut(s.newRunningPod("acme", "web", `ephemeralContainers: [{securityContext: {privileged: true}}]`), api.RuleHostAccess)
}

func TestWorkloadOutlivesItsRevisions(t *testing.T) {
	for owner, expected := range map[string]string{"ReplicaSet/web-5d4f": "Deployment/web", "Job/report-29990411": "CronJob/report", "Job/train-1": "Job/train-1"} {
		s := newScenario(t)
		pod := s.newRunningPod("acme", "web", "hostPID: true")
		kind, name, _ := strings.Cut(owner, "/")
		pod.Labels, pod.OwnerReferences = map[string]string{"pod-template-hash": "5d4f"}, []metav1.OwnerReference{{Kind: kind, Name: name, Controller: new(true)}}
		require.Equal(t, expected, s.MapPut(pod)[0].(*action.Bind).Workload)
	}
}

const bindingFormat = `{apiVersion: rbac.authorization.k8s.io/v1, kind: %s, metadata: {namespace: %q, name: %s}, roleRef: {kind: ClusterRole, name: role}, subjects: [%s]}`

func TestRoleBindingSubjects(t *testing.T) {
	foreign := []api.Rule{api.RuleForeignRoleBinding}
	for subject, expected := range map[string][]api.Rule{
		`{kind: ServiceAccount, namespace: globex, name: ci}`:   foreign,
		`{kind: User, name: "system:serviceaccount:globex:ci"}`: foreign,
		`{kind: Group, name: "system:serviceaccounts:globex"}`:  foreign,
		`{kind: Group, name: "system:serviceaccounts"}`:         foreign,
		`{kind: Group, name: "system:authenticated"}`:           foreign,
		`{kind: ServiceAccount, name: ci}`:                      nil,
		`{kind: Group, name: "system:serviceaccounts:acme"}`:    nil,
		`{kind: User, name: "system:serviceaccounts:globex"}`:   nil,
	} {
		s := newScenario(t)
		s.RequirePut(s.parseObject(bindingFormat, "RoleBinding", "acme", "binding", subject), expected...)
	}
}

func TestClusterRoleThatIsWidenedUnderItsBinding(t *testing.T) {
	for rule, isViolation := range map[string]bool{
		`apiGroups: [""], resources: [secrets], verbs: [get]`:                              true,
		`apiGroups: ["*"], resources: [pods/exec], verbs: [create]`:                        true,
		`apiGroups: [apps], resources: ["*"], verbs: [list]`:                               true,
		`apiGroups: [""], resources: [nodes/proxy], verbs: [get]`:                          true,
		`apiGroups: [""], resources: [users], verbs: [impersonate]`:                        true,
		`apiGroups: [""], resources: [namespaces], verbs: [patch]`:                         true,
		`apiGroups: [rbac.authorization.k8s.io], resources: [clusterroles], verbs: [bind]`: true,
		`apiGroups: [example.com], resources: [certificates], verbs: [get]`:                true,
		`apiGroups: [example.com], resources: [issuers], verbs: ["*"]`:                     false,
		`apiGroups: [""], resources: [namespaces, nodes, nodes/metrics], verbs: [get]`:     false,
		`apiGroups: [authorization.k8s.io], resources: ["*"], verbs: [create]`:             false,
		`nonResourceURLs: [/metrics], verbs: [get]`:                                        false,
	} {
		t.Run(rule, func(t *testing.T) {
			s := newScenario(t)
			for plural, scope := range map[string]string{"certificates": "Namespaced", "issuers": "Cluster"} {
				s.RequirePut(s.parseObject(`{apiVersion: apiextensions.k8s.io/v1, kind: CustomResourceDefinition, metadata: {name: %s.example.com}, spec: {scope: %s}}`, plural, scope))
			}
			s.RequirePut(s.parseObject(bindingFormat, "ClusterRoleBinding", "", "binding", `{kind: ServiceAccount, namespace: acme, name: ci}`))
			var expected []api.Rule
			if isViolation {
				expected = append(expected, api.RuleClusterRoleBinding)
			}
			s.RequirePut(s.parseObject(`{apiVersion: rbac.authorization.k8s.io/v1, kind: ClusterRole, metadata: {name: role}, rules: [{%s}]}`, rule), expected...)
		})
	}
}

func TestCapsuleProvisionerIsExemptOnlyForNamespaces(t *testing.T) {
	const roleFormat = `{apiVersion: rbac.authorization.k8s.io/v1, kind: ClusterRole, metadata: {name: role}, rules: [{apiGroups: [""], resources: [%s], verbs: [create]}]}`
	s := newScenario(t)
	s.RequirePut(s.parseObject(roleFormat, "namespaces"))
	s.RequirePut(s.parseObject(bindingFormat, "ClusterRoleBinding", "", "capsule-namespace-provisioner", `{kind: ServiceAccount, namespace: acme, name: owner}`))
	s.RequirePut(s.parseObject(roleFormat, "namespaces, pods"), api.RuleClusterRoleBinding)
}

func TestForeignPolicyOfRelease020ExcludesOnlyNamespacesThatItCanProtect(t *testing.T) {
	const (
		cilium = "cilium.io/v2, kind: CiliumClusterwideNetworkPolicy, "
		calico = "crd.projectcalico.org/v1, kind: GlobalNetworkPolicy, "
	)
	for policy, expectedNamespaces := range map[string]string{
		cilium + `spec: {endpointSelector: {matchLabels: {app: web}}, ingress: [{}]}`:                                                                                           "acme globex",
		cilium + `specs: [{endpointSelector: {matchLabels: {"k8s:io.kubernetes.pod.namespace": acme}}, ingressDeny: [{}]}]`:                                                     "acme",
		cilium + `spec: {endpointSelector: {matchLabels: {io.cilium.k8s.namespace.labels.plimsoll.io/tenant: globex}}, ingress: [{}]}`:                                          "globex",
		cilium + `spec: {endpointSelector: {}, egress: [{}]}`:                                                                                                                   "",
		cilium + `spec: {nodeSelector: {}, ingress: [{}]}`:                                                                                                                      "",
		cilium + `spec: {endpointSelector: {matchLabels: {"reserved:health": ""}}, ingress: [{}]}`:                                                                              "",
		calico + `spec: {selector: all()}`:                                                                                                                                      "acme globex",
		calico + `spec: {namespaceSelector: "has(plimsoll.io/tenant) && projectcalico.org/name not in {'globex', 'other'}"}`:                                                    "acme",
		calico + `spec: {selector: "projectcalico.org/namespace == 'globex' && app == 'web'"}`:                                                                                  "globex",
		calico + `spec: {namespaceSelector: "projectcalico.org/name == 'acme' || projectcalico.org/name == 'globex'"}`:                                                          "acme globex",
		calico + `spec: {namespaceSelector: "!(projectcalico.org/name == 'acme')"}`:                                                                                             "acme globex",
		calico + `spec: {namespaceSelector: global()}`:                                                                                                                          "",
		calico + `spec: {types: [Egress]}`:                                                                                                                                      "",
		`policy.networking.k8s.io/v1alpha2, kind: ClusterNetworkPolicy, spec: {ingress: [{}], subject: {pods: {namespaceSelector: {matchLabels: {plimsoll.io/tenant: acme}}}}}`: "acme",
	} {
		t.Run(policy, func(t *testing.T) {
			s := newScenario(t, func(options *adapters.Options) { options.FeatureVersion = feature.Release020 })
			object := s.parseObject(`{metadata: {name: policy}, apiVersion: %s}`, policy)
			s.RequirePut(object)
			for _, name := range []string{"acme", "globex"} {
				namespace := kubetest.NewNamespace(name, name)
				namespace.Labels[corev1.LabelMetadataName] = name
				s.RequirePut(namespace)
				s.RequireDelete(kubetest.NewPolicy(name, "deny"))
				if strings.Contains(expectedNamespaces, name) {
					s.RequirePut(s.newRunningPod(name, "web", ""))
					require.Contains(t, s.FormatCoverage(), name)
				} else {
					s.RequirePut(s.newRunningPod(name, "web", ""), api.RuleNetworkUnprotected)
				}
			}
			if expectedNamespaces != "" {
				s.RequireDelete(object, api.RuleNetworkUnprotected)
			}
		})
	}
}

func TestPodThatLosesItsPolicysLabelIsUnprotected(t *testing.T) {
	s := newScenario(t)
	policy, pod := kubetest.NewPolicy("acme", "deny"), s.newRunningPod("acme", "web", "")
	pod.Labels = map[string]string{"app": "web"}
	policy.Spec.PodSelector.MatchLabels = pod.Labels
	s.RequirePut(pod)
	s.RequirePut(policy)
	s.RequirePut(s.newRunningPod("acme", "web", ""), api.RuleNetworkUnprotected)
}

func TestOnlyTheAPIPortOfAVirtualClusterMayBeOpen(t *testing.T) {
	const policyFormat = `{apiVersion: networking.k8s.io/v1, kind: NetworkPolicy, metadata: {namespace: acme, name: control-plane},
		spec: {podSelector: {matchLabels: {release: team}}, policyTypes: [Ingress],
			ingress: [{ports: [%s]}, {from: [{podSelector: {matchLabels: {vcluster.loft.sh/managed-by: %s}}}]}]}}`
	s := newScenario(t)
	for _, fields := range [][]any{{"{port: 8443}, {port: 22}", "team"}, {"{port: 8443, endPort: 9000}", "team"}, {"", "team"}, {"{port: 8443}", "other"}} {
		s.RequirePut(s.parseObject(policyFormat, "{port: 8443}", "team"))
		s.RequirePut(s.parseObject(policyFormat, fields...), api.RuleNetworkExposed)
	}
}

func TestWhatTenantsCanWriteHidesNothing(t *testing.T) {
	s := newScenario(t)
	namespace := kubetest.NewNamespace("acme", "globex")
	namespace.Labels[adapters.CapsuleTenantLabel] = "acme"
	require.Equal(t, "acme", s.MapPut(namespace)[0].(*action.PutNamespace).Tenant)

	policy := kubetest.NewPolicy("acme", "open", networkingv1.NetworkPolicyPeer{NamespaceSelector: &metav1.LabelSelector{}})
	policy.Annotations = map[string]string{adapters.PublicAnnotation: "true"}
	s.RequirePut(policy, api.RuleNetworkExposed)
	require.Contains(t, s.FormatCoverage(), "only an exception in the configuration exempts: acme/open\n")

	s = newScenario(t, selectRelease030)
	s.RequirePut(policy)
	require.Contains(t, s.FormatCoverage(), "which a tenant can write: acme/open\n")
}

func TestVolumeDataReachesAnotherTenant(t *testing.T) {
	const volumeFormat = `{apiVersion: v1, kind: PersistentVolume, metadata: {name: %s}, spec: {claimRef: {namespace: %s}, persistentVolumeReclaimPolicy: %s, %s}}`
	const onNode = `nodeAffinity: {required: {nodeSelectorTerms: [{matchExpressions: [{values: [%s]}]}]}}`
	s := newScenario(t)
	s.RequirePut(s.parseObject(volumeFormat, "a", "acme", "Retain", "nfs: {server: filer, path: /data}"))
	s.RequirePut(s.parseObject(volumeFormat, "b", "globex", "Retain", "nfs: {server: filer, path: /data/, readOnly: true}"), api.RuleVolumeConflict)

	retained := s.parseObject(volumeFormat, "c", "acme", "Retain", "local: {path: /disk}, "+fmt.Sprintf(onNode, "first"))
	s.RequirePut(retained)
	s.RequirePut(s.parseObject(volumeFormat, "d", "globex", "Retain", "local: {path: /disk}, "+fmt.Sprintf(onNode, "second")))
	s.RequireDelete(retained)
	s.RequirePut(s.parseObject(volumeFormat, "e", "globex", "Retain", "local: {path: /disk}, "+fmt.Sprintf(onNode, "first")), api.RuleVolumeConflict)

	recycled := s.parseObject(volumeFormat, "f", "acme", "Recycle", "nfs: {server: filer, path: /scratch}").(*corev1.PersistentVolume)
	s.RequirePut(recycled)
	recycled.Spec.ClaimRef = nil
	s.RequirePut(recycled)
	recycled.Spec.ClaimRef = &corev1.ObjectReference{Namespace: "globex"}
	s.RequirePut(recycled)
}
