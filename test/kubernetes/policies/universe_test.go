// Package policies_test compares the verdicts on random network policies with those of independent implementations.
package policies_test

import (
	"encoding/json"
	"fmt"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/types"

	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
)

// Plimsoll evaluates every pod and port that could exist, and an oracle only given ones. So the universe has one member of each class
// of pods and ports that the generated policies can distinguish.

type object = map[string]any

type direction int

const (
	ingress direction = iota
	egress
)

var (
	// Each of tenantNames is a namespace, and by default its tenant.
	tenantNames = []string{"a", "b", "c"}
	ports       = []port{{"TCP", 79}, {"TCP", 80}, {"TCP", 81}, {"TCP", 443}, {"UDP", 79}, {"UDP", 80}, {"UDP", 81}, {"UDP", 443}, {"SCTP", 79}, {"SCTP", 80}, {"SCTP", 81}, {"SCTP", 443}}
)

type port struct {
	Protocol string
	Number   uint16
}

type endpoint struct {
	// index is the position in universe.endpoints.
	index     int
	namespace *corev1.Namespace
	pod       *corev1.Pod
}

type universe struct {
	endpoints   []endpoint
	byNamespace map[string][]endpoint
}

// newUniverse returns pods with each of the service accounts in the namespaces of teams, which has their label team or an empty string.
func newUniverse(accounts []string, teams ...map[string]string) *universe {
	u := &universe{byNamespace: map[string][]endpoint{}}
	for _, group := range teams {
		for _, name := range sortKeys(group) {
			namespace := newNamespace(name, name, group[name])
			for _, app := range []string{"web", "other", ""} {
				for _, account := range accounts {
					u.addPod(namespace, app, account)
				}
			}
		}
	}
	return u
}

func (u *universe) addPod(namespace *corev1.Namespace, app, account string) {
	index := len(u.endpoints)
	pod := kubetest.BindPod(kubetest.NewPod(namespace.Name, fmt.Sprint("pod-", index), "0"), "node")
	if app != "" {
		pod.Labels = map[string]string{"app": app}
		for _, key := range ciliumIgnoredKeys {
			pod.Labels[key] = app
		}
	}
	address := fmt.Sprintf("10.0.%d.%d", index/250, index%250+1)
	pod.UID, pod.Spec.ServiceAccountName = types.UID(pod.Name), account
	pod.Status.Phase, pod.Status.HostIP, pod.Status.PodIP, pod.Status.PodIPs = corev1.PodRunning, "172.16.0.1", address, []corev1.PodIP{{IP: address}}
	added := endpoint{index, namespace, pod}
	u.endpoints, u.byNamespace[namespace.Name] = append(u.endpoints, added), append(u.byNamespace[namespace.Name], added)
}

func newNamespace(name, tenant, team string) *corev1.Namespace {
	namespace := kubetest.NewNamespace(name, tenant)
	namespace.Labels[corev1.LabelMetadataName] = name
	if team != "" {
		namespace.Labels["team"], namespace.Labels[betaTeamKey.key] = team, team
	}
	return namespace
}

// decider reports whether the policies of subject in one direction allow a connection with peer on an element of ports.
type decider func(d direction, subject, peer endpoint, portIndex int) bool

func encodeJSON(value any) []byte {
	content, err := json.Marshal(value)
	requireNoError(err)
	return content
}

func decodeObject[Typed any](manifest object) *Typed {
	typed := new(Typed)
	requireNoError(json.Unmarshal(encodeJSON(manifest), typed))
	return typed
}

// requireNoError panics, because an oracle rejects only what a faulty generator produces.
func requireNoError(err error) {
	if err != nil {
		panic(err)
	}
}
