package router

import (
	"slices"
	"strings"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
)

// seizedOwnerBytes is the size of an element of Router.seizedOwners besides its name.
const seizedOwnerBytes = 64

func (r *Router) addSeizedOwner(namespaceIndex uint32, owner string) {
	owners := r.seizedOwners[namespaceIndex]
	if position, found := slices.BinarySearch(owners, owner); !found && owner != "" {
		store.Put(&r.seizedOwners, namespaceIndex, slices.Insert(slices.Clip(owners), position, strings.Clone(owner)))
		r.byteCount += int64(seizedOwnerBytes + len(owner))
	}
}

// findSeizedNamespace returns the index of subject if that is a namespace in r.seizedOwners.
func (r *Router) findSeizedNamespace(subject api.Subject) (index uint32, found bool) {
	if len(r.seizedOwners) == 0 || subject != (api.Subject{Namespace: subject.Namespace}) {
		return 0, false
	}
	index, found = r.directory.namespaces.Find(subject.Namespace)
	return index, found && r.seizedOwners[index] != nil
}

func (r *Router) removeSeizedOwners(subject api.Subject) {
	if index, found := r.findSeizedNamespace(subject); found {
		for _, owner := range r.seizedOwners[index] {
			r.byteCount -= int64(seizedOwnerBytes + len(owner))
		}
		delete(r.seizedOwners, index)
	}
}

func (l *Loader) readSeizedNamespace() {
	name, owner := l.reader.ReadString(), l.reader.ReadString()
	if index, found := l.router.directory.namespaces.Find(name); found && l.router.directory.namespaces.Get(index).write.isForeign {
		l.router.addSeizedOwner(index, owner)
	} else {
		l.reader.Fail("the seized namespace %q has no foreign write", name)
	}
}
