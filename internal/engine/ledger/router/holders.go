package router

import (
	"iter"

	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
)

// IterateLiveObjects iterates over the live pods or claims, between batches.
func (d *Directory) IterateLiveObjects(kind ObjectKind) iter.Seq[store.Handle] {
	return func(yield func(store.Handle) bool) {
		for handle, record := range d.objects[kind].All() {
			if record.Header.isLive() && d.isIndexed(kind, handle) && !yield(handle) {
				return
			}
		}
	}
}

// IsAdoptable reports whether an owner of the namespace name would adopt its objects.
func (d *Directory) IsAdoptable(name string) bool {
	index, found := d.namespaces.Find(name)
	return found && d.namespaces.Get(index).isAdoptable
}
