// Command analyzer answers the requests of ../program_test.go with netpol-analyzer.
package main

import (
	"encoding/json"
	"log"
	"os"
	"slices"
	"time"

	"github.com/np-guard/netpol-analyzer/pkg/logger"
	"github.com/np-guard/netpol-analyzer/pkg/manifests/parser"
	"github.com/np-guard/netpol-analyzer/pkg/netpol/eval"
	corev1 "k8s.io/api/core/v1"
	networkingv1 "k8s.io/api/networking/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/util/intstr"
	policyv1alpha1 "sigs.k8s.io/network-policy-api/apis/v1alpha1"
)

type request struct {
	Namespaces map[string]*corev1.Namespace
	Pods       []*corev1.Pod
	Policies   []json.RawMessage
	Change     json.RawMessage
	Pairs      [][2]int
	Ports      []struct {
		Protocol string
		Number   intstr.IntOrString
	}
}

func main() {
	for decoder := json.NewDecoder(os.Stdin); decoder.More(); {
		var r request
		exitOnError(decoder.Decode(&r))
		var response struct {
			Allowed        string
			ChangeDuration time.Duration
		}
		if r.Change != nil {
			response.ChangeDuration = timeChange(&r)
			r.Policies = append(r.Policies, r.Change)
		}
		// An engine reports only the result of both directions.
		ingress, egress := newEngine(&r, networkingv1.PolicyTypeIngress), newEngine(&r, networkingv1.PolicyTypeEgress)
		var allowed []byte
		for _, pair := range r.Pairs {
			allowed = egress.appendAllowed(ingress.appendAllowed(allowed, pair[1], pair[0]), pair[0], pair[1])
		}
		response.Allowed = string(allowed)
		exitOnError(json.NewEncoder(os.Stdout).Encode(response))
	}
}

// timeChange adds the NetworkPolicy r.Change, and evaluates only the connections to the pods of its namespace.
func timeChange(r *request) time.Duration {
	e := newEngine(r, networkingv1.PolicyTypeIngress, networkingv1.PolicyTypeEgress)
	start := time.Now()
	policy := decodeObject[networkingv1.NetworkPolicy](r.Change)
	exitOnError(e.InsertObject(policy))
	for receiver, pod := range r.Pods {
		for sender := 0; pod.Namespace == policy.Namespace && sender < len(r.Pods); sender++ {
			e.appendAllowed(nil, sender, receiver)
		}
	}
	return time.Since(start)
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

type engine struct {
	*eval.PolicyEngine
	request *request
	// peers has the order of request.Pods.
	peers []eval.Peer
}

// newEngine returns an engine that has only the rules of directions.
func newEngine(r *request, directions ...networkingv1.PolicyType) *engine {
	var objects []parser.K8sObject
	for _, namespace := range r.Namespaces {
		objects = append(objects, parser.K8sObject{Kind: parser.Namespace, Namespace: namespace})
	}
	for _, pod := range r.Pods {
		objects = append(objects, parser.K8sObject{Kind: parser.Pod, Pod: pod})
	}
	hasIngress, hasEgress := slices.Contains(directions, networkingv1.PolicyTypeIngress), slices.Contains(directions, networkingv1.PolicyTypeEgress)
	for _, manifest := range r.Policies {
		switch kind := decodeObject[metav1.TypeMeta](manifest).Kind; kind {
		case parser.NetworkPolicy:
			policy := decodeObject[networkingv1.NetworkPolicy](manifest)
			policy.Spec.PolicyTypes = slices.DeleteFunc(policy.Spec.PolicyTypes, func(d networkingv1.PolicyType) bool { return !slices.Contains(directions, d) })
			if len(policy.Spec.PolicyTypes) > 0 {
				objects = append(objects, parser.K8sObject{Kind: kind, NetworkPolicy: policy})
			}
		case parser.AdminNetworkPolicy:
			policy := decodeObject[policyv1alpha1.AdminNetworkPolicy](manifest)
			policy.Spec.Ingress, policy.Spec.Egress = keepRules(hasIngress, policy.Spec.Ingress), keepRules(hasEgress, policy.Spec.Egress)
			objects = append(objects, parser.K8sObject{Kind: kind, AdminNetworkPolicy: policy})
		default:
			policy := decodeObject[policyv1alpha1.BaselineAdminNetworkPolicy](manifest)
			policy.Spec.Ingress, policy.Spec.Egress = keepRules(hasIngress, policy.Spec.Ingress), keepRules(hasEgress, policy.Spec.Egress)
			objects = append(objects, parser.K8sObject{Kind: kind, BaselineAdminNetworkPolicy: policy})
		}
	}
	policyEngine, err := eval.NewPolicyEngineWithOptionsList(eval.WithLogger(logger.NewDefaultLoggerWithVerbosity(logger.LowVerbosity)), eval.WithObjectsList(objects))
	exitOnError(err)
	peers, err := policyEngine.GetWorkloadPeersList()
	exitOnError(err)
	peersByName := map[[2]string]eval.Peer{}
	for _, peer := range peers {
		peersByName[[2]string{peer.Namespace(), peer.Name()}] = peer
	}
	e := &engine{PolicyEngine: policyEngine, request: r}
	for _, pod := range r.Pods {
		e.peers = append(e.peers, peersByName[[2]string{pod.Namespace, pod.Name}])
	}
	return e
}

func keepRules[Rule any](isKept bool, rules []Rule) []Rule {
	if isKept {
		return rules
	}
	return nil
}

// appendAllowed appends the result of each port between two indexes of pods.
func (e *engine) appendAllowed(allowed []byte, sender, receiver int) []byte {
	connections, err := e.AllAllowedConnectionsBetweenWorkloadPeers(e.peers[sender], e.peers[receiver])
	exitOnError(err)
	for _, port := range e.request.Ports {
		if connections.Contains(port.Number.String(), port.Protocol) {
			allowed = append(allowed, '1')
		} else {
			allowed = append(allowed, '0')
		}
	}
	return allowed
}
