package mapping

import (
	"bytes"
	"cmp"
	"iter"
	"maps"
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/source/kube/adapters"
)

// contributor identifies one subject's contribution under one key.
type contributor struct {
	subject *subject
	key     keyHash
}

// bodyEntry is the contribution that applies to a key. Its subject is nil if there is none.
type bodyEntry struct {
	subject *subject
	body    storedBody
	source  adapters.BodySource
}

func (e bodyEntry) isPlaceholder() bool { return e.source == adapters.PlaceholderSource{} }

// bodyTable knows whose contribution applies to each key, and what the current commit has changed. The contributions are in
// subject.content.
type bodyTable struct {
	// owners has the first contributor to each key by compareSubjects, whose body applies. successors has any others, sorted.
	owners     map[keyHash]*subject
	successors map[keyHash][]*subject
	// sources has each Contribution.Source.
	sources   map[contributor]adapters.BodySource
	buffer    storedBodies
	templates templateTable

	// before holds, for each key that the commit has written, the entry that applied before it. It is nil during the load.
	before map[keyHash]bodyEntry
	// evaluated and events hold the newest output of each subject that the commit has evaluated.
	evaluated map[contributor]adapters.Contribution
	events    map[*subject][]adapters.Event
	// isRestating makes each key of before count as changed, if it has a body.
	isRestating bool
	// isAdopting reports that the commit gives a namespace without an owner one.
	isAdopting bool
	// transfersHolders is feature.SharedClaimQueues.
	transfersHolders bool
}

func newBodyTable() bodyTable {
	return bodyTable{owners: map[keyHash]*subject{}, successors: map[keyHash][]*subject{}, sources: map[contributor]adapters.BodySource{}}
}

func (t *bodyTable) startRecording() {
	t.isRestating = false
	t.before, t.evaluated, t.events = map[keyHash]bodyEntry{}, map[contributor]adapters.Contribution{}, map[*subject][]adapters.Event{}
}

func (t *bodyTable) getEntry(key keyHash) bodyEntry {
	owner := t.owners[key]
	if owner == nil {
		return bodyEntry{}
	}
	return bodyEntry{owner, owner.content.getBodies().findBody(key), t.sources[contributor{owner, key}]}
}

// replaceContributions makes those of call the only ones of s, and stores them with the encoded object. It returns the gaps of
// those that the cell would refuse, and of the placeholders.
func (t *bodyTable) replaceContributions(s *subject, call *adapters.Context, encode func() []byte) (gaps []adapters.Gap) {
	output := &call.Output
	if t.events != nil && len(output.Events)+len(t.events[s]) > 0 {
		t.events[s] = output.Events
	}
	for body := range s.content.getBodies().iterateBodies {
		t.recordKey(body.getKey())
		t.removeContributor(contributor{s, body.getKey()})
	}
	t.buffer = t.buffer[:0]
	keepsObjects := call.Options.FeatureVersion.Has(feature.ObjectLimits)
	for _, contribution := range output.Contributions {
		if _, isValid := t.addContribution(s, contribution); !isValid {
			gaps = append(gaps, adapters.NewInvalidBodyGap(call))
			if keepsObjects {
				call.KeepBody(contribution.Body)
			}
		}
	}
	for _, placeholder := range output.Placeholders {
		if isAdded, _ := t.addContribution(s, placeholder); isAdded && placeholder.Source != nil && keepsObjects {
			gaps = append(gaps, adapters.Gap{OmittedKinds: []string{action.FormatOmittedObject(action.GetKey(placeholder.Body))}})
		}
	}
	s.content, s.bodyKinds = t.templates.packContent(s, t.buffer, encode(), s.bodyKinds == 0), 0
	for body := range t.buffer.iterateBodies {
		s.bodyKinds |= getKindBit(body.getKind())
	}
	return gaps
}

// addContribution appends the body to t.buffer, unless the cell would refuse it, or s already contributes to its key.
func (t *bodyTable) addContribution(s *subject, contribution adapters.Contribution) (isAdded, isValid bool) {
	if action.NormalizeBody(contribution.Body) != nil {
		return false, false
	}
	extended := t.buffer.appendBody(contribution.Body)
	if len(extended)-len(t.buffer) > maxBodyBytes {
		return false, false
	}
	added := contributor{s, storedBody(extended[len(t.buffer):]).getKey()}
	t.recordKey(added.key)
	if !t.addContributor(added) {
		return false, true
	}
	t.buffer = extended
	if contribution.Source != nil {
		t.sources[added] = contribution.Source
	}
	if t.evaluated != nil {
		t.evaluated[added] = contribution
	}
	return true, true
}

// getKindBit is equal for some kinds.
func getKindBit(kind action.Kind) uint16 { return 1 << (kind % 16) }

// addContributor returns false if the subject already contributes to the key.
func (t *bodyTable) addContributor(added contributor) bool {
	owner, successor := t.owners[added.key], added.subject
	if owner == nil || owner == successor {
		t.owners[added.key] = successor
		return owner == nil
	}
	if compareSubjects(successor, owner) < 0 {
		t.owners[added.key], successor = successor, owner
	}
	index, found := slices.BinarySearchFunc(t.successors[added.key], successor, compareSubjects)
	if !found {
		t.successors[added.key] = slices.Insert(t.successors[added.key], index, successor)
	}
	return !found
}

func (t *bodyTable) removeContributor(removed contributor) {
	delete(t.sources, removed)
	delete(t.evaluated, removed)
	successors := t.successors[removed.key]
	switch {
	case t.owners[removed.key] != removed.subject:
		successors = slices.DeleteFunc(successors, func(s *subject) bool { return s == removed.subject })
	case len(successors) > 0:
		t.owners[removed.key] = successors[0]
		successors = slices.Delete(successors, 0, 1)
	default:
		delete(t.owners, removed.key)
	}
	if len(successors) > 0 {
		t.successors[removed.key] = successors
	} else {
		delete(t.successors, removed.key)
	}
}

func (t *bodyTable) recordKey(key keyHash) {
	if _, isRecorded := t.before[key]; t.before != nil && !isRecorded {
		t.before[key] = t.getEntry(key)
	}
}

// collectChanges returns the bodies that lead from the state before the commit to the current one, in the order in which
// they apply, and starts the next commit. committed is the subject that the commit wrote, or nil. principal is the change
// that best describes what the commit's author did, or nil.
func (t *bodyTable) collectChanges(committed *subject, definesSubject func(s, other *subject) bool) (changes []action.Body, principal action.Body) {
	var ownChanges, transfers []action.Body
	for key, previous := range t.before {
		current := t.getEntry(key)
		isOwnCommit := committed != nil && definesSubject(committed, cmp.Or(current.subject, previous.subject))
		change := t.computeChange(previous, current, isOwnCommit)
		if change == nil {
			continue
		}
		if t.outlivesPod(previous, change) {
			transfers = append(transfers, change)
			continue
		}
		if several, isSeveral := change.(*action.Transaction); isSeveral {
			changes = append(changes, several.Changes...)
		} else {
			changes = append(changes, change)
		}
		if isOwnCommit {
			ownChanges = append(ownChanges, changes[len(changes)-1])
		}
	}
	slices.SortFunc(changes, compareChanges)
	slices.SortFunc(transfers, compareChanges)
	changes = slices.Insert(changes, max(0, slices.IndexFunc(changes, func(change action.Body) bool { return change.Kind() == action.KindUnbind })), transfers...)
	for _, event := range t.events[committed] {
		if key := hashKey(event.Removed); t.before[key].subject != nil && t.owners[key] == nil && !isTentative(t.before[key].body.decode()) {
			changes = append(changes, event.Body)
		}
	}
	t.startRecording()
	if len(ownChanges) > 0 {
		principal = slices.MinFunc(ownChanges, compareChanges)
	}
	return changes, principal
}

// computeChange returns the body that replaces previous with current, or nil.
func (t *bodyTable) computeChange(previous, current bodyEntry, isOwnCommit bool) action.Body {
	switch {
	case previous.source == current.source && bytes.Equal(previous.body, current.body) && (!t.isRestating || current.subject == nil):
		return nil
	case current.subject == nil:
		removed := previous.body.decode()
		if t.isKeptByPod(removed) {
			return nil
		}
		return action.NewRemoval(removed)
	case current.isPlaceholder():
		return nil
	case previous.isPlaceholder():
		previous = bodyEntry{}
	}
	contribution, isEvaluated := t.evaluated[contributor{current.subject, current.body.getKey()}]
	if !isEvaluated { // A successor has taken over.
		contribution.Body = current.buildBody()
	}
	if contribution.Restate != nil {
		return contribution.Restate(adapters.Contribution{Body: previous.body.decode(), Source: previous.source}, isOwnCommit)
	}
	if charges, isCharges := contribution.Body.(*action.PutCharges); isCharges && !isOwnCommit && (!contribution.BlamesAnyCommit || t.isAdopting) {
		existing := *charges
		existing.Existing = true
		return &existing
	}
	return contribution.Body
}

// isKeptByPod reports whether body is a holder of a pod that is still bound. That it is no longer stated is then no release.
func (t *bodyTable) isKeptByPod(body action.Body) bool {
	holder, isHolder := body.(*action.PutCharges)
	return isHolder && adapters.IsTiedToPod(holder) && t.owners[hashKey(action.Key{Kind: action.KindBind, Name: holder.Pod})] != nil
}

// outlivesPod reports whether change passes a holder from a pod that the commit unbinds to another. It must precede that unbind,
// which would delete what the ledger keeps for the holder.
func (t *bodyTable) outlivesPod(previous bodyEntry, change action.Body) bool {
	holder, isHolder := change.(*action.PutCharges)
	if !t.transfersHolders || !isHolder || holder.Pod == "" || previous.subject == nil {
		return false
	}
	former, exists := previous.body.decode().(*action.PutCharges)
	return exists && former.Pod != "" && former.Pod != holder.Pod && t.owners[hashKey(action.Key{Kind: action.KindBind, Name: former.Pod})] == nil
}

func isTentative(body action.Body) bool {
	bind, isBind := body.(*action.Bind)
	return isBind && bind.Tentative
}

func (e bodyEntry) buildBody() action.Body {
	if e.source != nil {
		return e.source.BuildBody()
	}
	return e.body.decode()
}

// changeOrder is the order of the changes of a transaction, and of the objects of a snapshot. Whatever a change refers to is
// put before it and deleted after it.
var changeOrder = []action.Kind{
	action.KindPutNamespace, action.KindPutNode, action.KindPutPool, action.KindPutPolicy, action.KindPutCounter,
	action.KindUnbind, action.KindRelease, action.KindAllocate, action.KindBind, action.KindDeleteCharges, action.KindPutCharges,
	action.KindDeleteRoleBinding, action.KindPutRoleBinding,
	action.KindDeleteCounter, action.KindDeletePolicy, action.KindDeletePool, action.KindDeleteNode, action.KindDeleteNamespace,
}

func compareKinds(a, b action.Kind) int {
	return cmp.Or(cmp.Compare(slices.Index(changeOrder, a), slices.Index(changeOrder, b)), cmp.Compare(a, b))
}

func compareChanges(a, b action.Body) int {
	if a.Kind() != b.Kind() {
		return compareKinds(a.Kind(), b.Kind())
	}
	first, second := action.GetKey(a), action.GetKey(b)
	return cmp.Or(cmp.Compare(first.Scope, second.Scope), cmp.Compare(first.Name, second.Name))
}

// iterateBodies yields the bodies of subjects that apply, by kind and then in the order of subjects. It decodes one at a time.
func (t *bodyTable) iterateBodies(subjects []*subject) iter.Seq[action.Body] {
	kinds := map[action.Kind]bool{}
	for _, s := range subjects {
		for body := range s.content.getBodies().iterateBodies {
			kinds[body.getKind()] = true
		}
	}
	return func(yield func(action.Body) bool) {
		for _, kind := range slices.SortedFunc(maps.Keys(kinds), compareKinds) {
			for _, s := range subjects {
				if s.bodyKinds&getKindBit(kind) == 0 {
					continue
				}
				for body := range s.content.getBodies().iterateBodies {
					if body.getKind() != kind || t.owners[body.getKey()] != s {
						continue
					}
					if entry := (bodyEntry{s, body, t.sources[contributor{s, body.getKey()}]}); !entry.isPlaceholder() && !yield(entry.buildBody()) {
						return
					}
				}
			}
		}
	}
}
