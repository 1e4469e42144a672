package audit

import (
	"cmp"
	"encoding/json"
	"slices"
	"sync"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"
	auditv1 "k8s.io/apiserver/pkg/apis/audit/v1"
	"k8s.io/utils/lru"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

// maxPendingDeletions bounds each half of a deletionJoin, at about 10 MB.
const maxPendingDeletions = 50_000

// deletionKinds lists the kinds whose deletion can be a violation. deploy/audit/policy.yaml has the same list.
var deletionKinds = []*commit.Kind{commit.Namespaces, commit.NetworkPolicies, commit.Nodes, commit.ResourceClaims, commit.ResourceSlices}

// deletionJoin matches, by UID and in either order, the user of an audit event with the version of a watch event.
// An audit event has no version, and a watch event no user.
type deletionJoin struct {
	mutex sync.Mutex
	// halves maps a types.UID to an api.AuditedVersion with one field set.
	halves *lru.Cache
	// complete holds what the cell has not confirmed, in order of completion.
	complete []api.AuditedVersion
}

func (j *deletionJoin) addHalf(uid types.UID, added api.AuditedVersion) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	stored, _ := j.halves.Get(uid)
	known, _ := stored.(api.AuditedVersion)
	// The first user stands: later requests find the object already terminating.
	joined := api.AuditedVersion{Version: cmp.Or(known.Version, added.Version), User: cmp.Or(known.User, added.User)}
	if joined.Version == 0 || joined.User == "" {
		j.halves.Add(uid, joined)
		return
	}
	j.halves.Remove(uid)
	if len(j.complete) < maxPendingDeletions {
		j.complete = append(j.complete, joined)
	}
}

// listComplete returns the oldest versions, which the cell checks first.
func (j *deletionJoin) listComplete() []api.AuditedVersion {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	slices.SortFunc(j.complete, func(a, b api.AuditedVersion) int { return cmp.Compare(a.Version, b.Version) })
	return slices.Clone(j.complete[:min(len(j.complete), api.MaxAuditItems)])
}

// removeConfirmed reports whether the cell has confirmed all of sent.
func (j *deletionJoin) removeConfirmed(sent []api.AuditedVersion, checkedVersion int64) bool {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	count := len(j.complete)
	j.complete = slices.DeleteFunc(j.complete, func(deletion api.AuditedVersion) bool {
		return deletion.Version <= checkedVersion && slices.Contains(sent, deletion)
	})
	return count-len(j.complete) >= len(sent)
}

// listDeletedUIDs returns the objects of deletionKinds that event, for which isWrite holds, has deleted. The response is
// a Status, the object or a list, and only the first is part of an event below the level RequestResponse.
func listDeletedUIDs(event *auditv1.Event) (uids []types.UID) {
	isTarget := func(kind *commit.Kind) bool {
		return kind.Resource.Group == event.ObjectRef.APIGroup && kind.Resource.Resource == event.ObjectRef.Resource
	}
	if !isDeletion(event) || !slices.ContainsFunc(deletionKinds, isTarget) {
		return nil
	}
	if details := event.ResponseStatus.Details; details != nil && details.UID != "" {
		return []types.UID{details.UID}
	}
	var response struct {
		metav1.PartialObjectMetadata
		Items []metav1.PartialObjectMetadata `json:"items"`
	}
	if event.ResponseObject == nil || json.Unmarshal(event.ResponseObject.Raw, &response) != nil {
		return nil
	}
	for _, object := range append(response.Items, response.PartialObjectMetadata) {
		if object.UID != "" {
			uids = append(uids, object.UID)
		}
	}
	return uids
}
