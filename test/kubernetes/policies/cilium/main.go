// Command cilium answers the requests of ../program_test.go with the policy engine of Cilium's agent.
package main

import (
	"encoding/json"
	"log"
	"log/slog"
	"math"
	"os"
	"time"

	"github.com/cilium/cilium/pkg/endpoint/regeneration"
	envoypolicy "github.com/cilium/cilium/pkg/envoy/policy"
	"github.com/cilium/cilium/pkg/identity"
	"github.com/cilium/cilium/pkg/identity/identitymanager"
	ipcachetypes "github.com/cilium/cilium/pkg/ipcache/types"
	"github.com/cilium/cilium/pkg/k8s"
	ciliumv2 "github.com/cilium/cilium/pkg/k8s/apis/cilium.io/v2"
	slimnetworkingv1 "github.com/cilium/cilium/pkg/k8s/slim/k8s/api/networking/v1"
	k8sutils "github.com/cilium/cilium/pkg/k8s/utils"
	"github.com/cilium/cilium/pkg/labels"
	"github.com/cilium/cilium/pkg/labelsfilter"
	"github.com/cilium/cilium/pkg/option"
	"github.com/cilium/cilium/pkg/policy"
	policyapi "github.com/cilium/cilium/pkg/policy/api"
	policytypes "github.com/cilium/cilium/pkg/policy/types"
	policyutils "github.com/cilium/cilium/pkg/policy/utils"
	testpolicy "github.com/cilium/cilium/pkg/testutils/policy"
	"github.com/cilium/cilium/pkg/u8proto"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	policyv1alpha2 "sigs.k8s.io/network-policy-api/apis/v1alpha2"
)

const (
	clusterName = "default"
	// firstIdentity is above the reserved identities.
	firstIdentity = 1000
)

var logger = slog.New(slog.DiscardHandler)

type request struct {
	Namespaces map[string]*corev1.Namespace
	Pods       []*corev1.Pod
	Policies   []json.RawMessage
	Change     json.RawMessage
	Pairs      [][2]int
	Ports      []struct {
		Protocol string
		Number   uint16
	}
}

func main() {
	// These are the agent's defaults.
	option.Config.ClusterName, option.Config.EnableNonDefaultDenyPolicies, option.Config.EnableIPv4 = clusterName, true, true
	option.Config.EnableL7Proxy, option.Config.EnableICMPRules = true, true
	policyapi.InitEntities(clusterName)
	exitOnError(labelsfilter.ParseLabelPrefixCfg(logger, nil, nil, ""))
	policy.SetPolicyEnabled(option.DefaultEnforcement)
	for decoder := json.NewDecoder(os.Stdin); decoder.More(); {
		var r request
		exitOnError(decoder.Decode(&r))
		e := newEngine(&r)
		start := time.Now()
		if r.Change != nil {
			for _, index := range e.putPolicy(r.Change) {
				e.computePolicy(index)
			}
		}
		exitOnError(json.NewEncoder(os.Stdout).Encode(map[string]any{"ChangeDuration": time.Since(start), "Allowed": e.listAllowed(&r)}))
	}
}

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func decodeObject[Typed any](manifest []byte) *Typed {
	typed := new(Typed)
	exitOnError(json.Unmarshal(manifest, typed))
	return typed
}

// engine is a policy repository, with the policy that it has computed for each pod.
type engine struct {
	repository *policy.Repository
	identities []*identity.Identity
	computed   map[int]*policy.EndpointPolicy
}

func newEngine(r *request) *engine {
	e, identities := &engine{computed: map[int]*policy.EndpointPolicy{}}, identity.IdentityMap{}
	for index, pod := range r.Pods {
		podLabels := k8sutils.SanitizePodLabels(pod.Labels, r.Namespaces[pod.Namespace], pod.Spec.ServiceAccountName, clusterName)
		identityLabels, _ := labelsfilter.Filter(labels.Map2Labels(podLabels, labels.LabelSourceK8s))
		added := identity.NewIdentity(identity.NumericIdentity(firstIdentity+index), identityLabels)
		e.identities, identities[added.ID] = append(e.identities, added), added.LabelArray
	}
	e.repository = policy.NewPolicyRepository(logger, identities, nil, envoypolicy.NewEnvoyL7RulesTranslator(logger, nil), identitymanager.NewIDManager(logger), testpolicy.NewPolicyMetricsNoop())
	e.repository.UpdateIdentities(identities, nil)
	for _, manifest := range r.Policies {
		e.putPolicy(manifest)
	}
	return e
}

// putPolicy adds or replaces manifest, and returns the indexes of the pods that it affects.
func (e *engine) putPolicy(manifest []byte) (affected []int) {
	var entries policytypes.PolicyEntries
	var err error
	header := decodeObject[metav1.PartialObjectMetadata](manifest)
	switch header.Kind {
	case "NetworkPolicy":
		entries, err = k8s.ParseNetworkPolicy(logger, clusterName, decodeObject[slimnetworkingv1.NetworkPolicy](manifest))
	case "ClusterNetworkPolicy":
		entries, err = k8s.ParseClusterNetworkPolicy(logger, clusterName, decodeObject[policyv1alpha2.ClusterNetworkPolicy](manifest))
	default:
		var rules policyapi.Rules
		rules, err = decodeObject[ciliumv2.CiliumNetworkPolicy](manifest).Parse(logger, clusterName)
		entries = policyutils.RulesToPolicyEntries(rules)
	}
	// The API server stores a policy that the agent rejects, which then has no effect.
	if err != nil {
		return nil
	}
	identities, _, _ := e.repository.ReplaceByResource(entries, ipcachetypes.ResourceID(header.Kind+"/"+header.Namespace+"/"+header.Name))
	for id := range identities.Members() {
		affected = append(affected, int(id)-firstIdentity)
	}
	return affected
}

// computePolicy does for one pod what policy.LookupFlow does for both ends of every flow.
func (e *engine) computePolicy(index int) {
	selectorPolicy, _, err := e.repository.ComputeSelectorPolicy(e.identities[index])
	exitOnError(err)
	computed := selectorPolicy.DistillPolicy(logger, owner(index), map[string]uint16{policy.FallbackRedirectID: math.MaxUint16})
	exitOnError(computed.Ready())
	computed.Detach(logger)
	selectorPolicy.Supersede()
	e.computed[index] = computed
}

func (e *engine) listAllowed(r *request) string {
	var allowed []byte
	for _, pair := range r.Pairs {
		if e.computed[pair[0]] == nil {
			e.computePolicy(pair[0])
		}
		for _, key := range []policy.Key{policy.IngressKey(), policy.EgressKey()} {
			for _, port := range r.Ports {
				protocol, err := u8proto.ParseProtocol(port.Protocol)
				exitOnError(err)
				entry, _, _ := e.computed[pair[0]].Lookup(key.WithIdentity(e.identities[pair[1]].ID).WithPortProto(protocol, port.Number))
				allowed = append(allowed, formatBit(!entry.IsDeny()))
			}
		}
	}
	return string(allowed)
}

func formatBit(isSet bool) byte {
	if isSet {
		return '1'
	}
	return '0'
}

// owner implements policy.PolicyOwner for a pod without named ports.
type owner uint64

func (o owner) GetID() uint64                                    { return uint64(o) }
func (owner) GetIngressNamedPort(string, u8proto.U8proto) uint16 { return 0 }
func (owner) PolicyDebug(string, ...any)                         {}
func (owner) IsHost() bool                                       { return false }
func (owner) PreviousMapStateSizes() policy.MapStateSizes        { return policy.MapStateSizes{} }

func (owner) RegenerateIfAlive(*regeneration.ExternalRegenerationMetadata) <-chan bool {
	done := make(chan bool)
	close(done)
	return done
}
