package minimize

import (
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

// The selections of this file are guesses, which save evaluations of the whole history. Each is verified, so names of
// different kinds may collide.

// appendReferences appends the names of the objects on which the evaluation of body depends.
func appendReferences(names []string, body action.Body) []string {
	switch body := body.(type) {
	case *action.Bind:
		return append(append(names, body.Namespace, body.Node), body.Claims...)
	case *action.Reject:
		return append(names, body.Namespace, body.Node)
	case *action.Allocate:
		for _, entry := range body.Devices {
			names = append(names, entry.Pool)
		}
		return append(names, body.Namespace)
	case *action.PutCharges:
		for _, charge := range body.Charges {
			names = append(names, charge.Counter)
		}
		return append(names, body.Namespace)
	case *action.PutCounter:
		return append(names, body.Parent)
	case *action.PutNamespace:
		return append(names, body.Tenant)
	case *action.PutRoleBinding:
		return append(append(names, body.Namespace), body.SubjectNamespaces...)
	default:
		return names
	}
}

// getObjectName files a policy under its namespace, since a namespace without its policies is unprotected.
func getObjectName(key action.Key) string {
	if key.Kind == action.KindPutPolicy {
		return key.Scope
	}
	return key.Name
}

// objectGraph has the references between the objects of a history, by name.
type objectGraph struct {
	changes    []*change
	references map[string][]string
}

func newObjectGraph(changes []*change) *objectGraph {
	g := &objectGraph{changes: changes, references: map[string][]string{}}
	for _, next := range changes {
		for _, member := range next.bodies {
			if names := appendReferences(g.references[next.objectName], member.body); names != nil {
				g.references[next.objectName] = names
			}
		}
	}
	return g
}

// listReferrers returns the objects that refer to any of names.
func (g *objectGraph) listReferrers(names []string) (referrers []string) {
	isListed := map[string]bool{}
	for _, name := range names {
		isListed[name] = name != ""
	}
	for name, references := range g.references {
		if slices.ContainsFunc(references, func(reference string) bool { return isListed[reference] }) {
			referrers = append(referrers, name)
		}
	}
	return referrers
}

// selectChanges returns the changes of the objects with names and of all that they refer to, and those without a name.
func (g *objectGraph) selectChanges(names []string) []*change {
	isSelected := map[string]bool{"": true}
	for pending := slices.Clone(names); len(pending) > 0; pending = pending[1:] {
		if name := pending[0]; !isSelected[name] {
			isSelected[name] = true
			pending = append(pending, g.references[name]...)
		}
	}
	return slices.DeleteFunc(slices.Clone(g.changes), func(next *change) bool { return !isSelected[next.objectName] })
}

// keepRelatedObjects tries ever wider selections around the alert's evidence, and reports whether one has raised it.
func (m *minimizer) keepRelatedObjects(alert *api.Alert) (bool, error) {
	var named, resources, owners []string
	for _, evidence := range alert.Evidence {
		subject := evidence.Subject
		resources = append(resources, subject.Node, subject.Pool, subject.Counter, subject.Claim)
		owners = append(owners, append(slices.Clone(evidence.Tenants), subject.Namespace, subject.Tenant)...)
		named = append(named, subject.Pod, subject.RoleBinding)
		for _, holder := range evidence.Holders {
			named = append(named, holder.Pod, holder.Claim, holder.Holder)
		}
	}
	for _, next := range m.kept {
		// A snapshot has every object.
		if next.actionIndex == len(m.history.actions)-1 && alert.Kind != action.KindSnapshot.String() {
			named = append(named, next.objectName)
		}
	}
	g := newObjectGraph(m.kept)
	named = slices.Concat(named, resources, owners)
	listNamespaces := func() []string { return append(g.listReferrers(owners), owners...) }
	for _, listFurtherNames := range []func() []string{
		func() []string { return nil },
		func() []string { return g.listReferrers(resources) },
		listNamespaces,
		func() []string { return g.listReferrers(listNamespaces()) },
	} {
		named = append(named, listFurtherNames()...)
		if isKept, err := m.tryCandidate(g.selectChanges(named)); isKept || err != nil {
			return isKept, err
		}
	}
	return false, nil
}
