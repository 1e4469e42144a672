package response

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"strings"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
	"github.com/to-harbor/plimsoll/internal/engine/offline/export"
)

const (
	findingPageSize = 1000
	// podCountResource is the only resource of a quota that a finished pod is charged for.
	podCountResource = "count/pods"
)

// simulation is a private copy of a ledger, to which evictions are applied as the agent would report them.
type simulation struct {
	*ledger.Ledger
	// podHolders has the holders of named counters by the pod that they end with.
	podHolders map[string][]string
	// alerts has those that the evictions have raised.
	alerts []api.Alert
}

// simulate passes run a new copy of the ledger in state, which is an export.
func simulate(state []byte, run func(*simulation)) error {
	err := errors.New("the cluster's state has no ledger")
	options := export.Options{ReadLedger: func(copied *ledger.Ledger, _ *config.Evaluation) {
		s := &simulation{Ledger: copied, podHolders: map[string][]string{}}
		for _, holder := range copied.ListHolderIDs() {
			pod := getHolderPod(holder)
			s.podHolders[pod] = append(s.podHolders[pod], holder)
		}
		run(s)
		err = nil
	}}
	if err := export.Evaluate(bytes.NewReader(state), options, func(*cluster.EpochOutcome) error { return nil }); err != nil {
		return err
	}
	return err
}

// scanFindings yields the findings that no exception covers, and keeps only a page of them in memory.
func (s *simulation) scanFindings(yield func(*api.Finding) bool) {
	query := ledger.FindingQuery{Limit: findingPageSize}
	for isLastPage := false; !isLastPage; isLastPage = query.After == "" {
		var findings []api.Finding
		findings, query.After = s.ListFindings(query)
		for index := range findings {
			if !findings[index].Excepted && !yield(&findings[index]) {
				return
			}
		}
	}
}

// getUnboundPodName returns the pod of a quota's holder that the agent calls "pod NAME". A quota charges a pod from its creation,
// but the ledger has only bound pods.
func getUnboundPodName(subject api.Subject, holder api.Holder) (name string, isPod bool) {
	name, isPod = strings.CutPrefix(holder.Name, "pod ")
	return name, isPod && subject.Family == string(action.FamilyQuota) && strings.Contains(holder.Holder, "/")
}

// getHolderPod returns the pod of a holder that the agent names UID/PURPOSE. For any other holder the result is no live pod.
func getHolderPod(holder string) string {
	pod, _, _ := strings.Cut(holder, "/")
	return pod
}

// listPods returns the pods that must all end for the charge of holder on subject to end. It is empty if no eviction ends that.
func (s *simulation) listPods(subject api.Subject, holder api.Holder) []string {
	pod := holder.Pod
	switch {
	case holder.Holder != "":
		pod = getHolderPod(holder.Holder)
	case pod == "" && subject.Pool != "" && subject.Counter != "" && subject.Device == "":
		return s.listDevicePods(subject.Pool, holder.Device)
	case pod == "":
		return s.ListClaimPods(holder.Claim)
	}
	_, isLive := s.FindPod(pod)
	if _, isPod := getUnboundPodName(subject, holder); isLive || isPod {
		return []string{pod}
	}
	return nil
}

// listDevicePods is listPods for a pool's counter, on which the oldest claim of a device stands for all that share it.
func (s *simulation) listDevicePods(pool, device string) (pods []string) {
	holdings, _ := s.ListHolders(api.HolderFilter{Pool: pool, Device: device}, math.MaxInt)
	for _, holding := range holdings {
		if !slices.ContainsFunc(holding.Devices, func(held api.HeldDevice) bool { return held.Hold == api.HoldExclusive || held.Hold == api.HoldShare }) {
			continue
		}
		claimPods := s.ListClaimPods(holding.Claim)
		if len(claimPods) == 0 {
			return nil
		}
		pods = append(pods, claimPods...)
	}
	slices.Sort(pods)
	return slices.Compact(pods)
}

// evictPods ends pods, and then releases each of their claims that has no other pod, as Kubernetes does.
func (s *simulation) evictPods(pods []string) {
	var changes []action.Body
	var claims []string
	for _, id := range pods {
		if pod, isLive := s.FindPod(id); isLive {
			claims, changes = append(claims, pod.Claims...), append(changes, &action.Unbind{Pod: id})
		}
		for _, holder := range s.podHolders[id] {
			changes = append(changes, &action.DeleteCharges{Holder: holder})
		}
	}
	s.applyChanges(changes)
	changes = nil
	slices.Sort(claims)
	for _, claim := range slices.Compact(claims) {
		if len(s.ListClaimPods(claim)) == 0 {
			changes = append(changes, &action.Release{Claim: claim})
		}
	}
	s.applyChanges(changes)
}

func (s *simulation) applyChanges(changes []action.Body) {
	if len(changes) > 0 {
		applied := &action.Action{Version: s.Version() + 1, PrevVersion: s.Version(), Body: &action.Transaction{Parts: 1, Changes: changes}}
		s.alerts = append(s.alerts, s.Apply([]*action.Action{applied}, s.GetTime()).Alerts...)
	}
}
