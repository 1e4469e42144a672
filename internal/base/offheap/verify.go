package offheap

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"sync"
	"unsafe"
)

// Verify panics unless root reaches exactly the heap's allocations, every text has as many references as it counts, and
// every pointer from the heap into the Go heap is pinned. It follows a Reclaim, and returns the number of values it read.
func (h *Heap) Verify(root any) (visitCount int) {
	v := &verifier{heap: h, regions: ListRegions(), textCounts: map[Text]int32{}, pinCounts: map[unsafe.Pointer]int{}}
	for chunk := range h.chunks {
		for current := chunk + headerBytes; current.countWords() > 0; current = current.getNext() {
			if !current.isFree() {
				v.allocations = append(v.allocations, allocation{block: current})
			}
		}
	}
	slices.SortFunc(v.allocations, func(a, b allocation) int { return cmp.Compare(a.block, b.block) })
	v.visitCopy(reflect.ValueOf(root))
	v.visitCopy(reflect.ValueOf(h.texts.index))
	for text, count := range v.textCounts {
		// The index has one reference that it does not count.
		if counted := text.header.referenceCount.Load(); counted != count-1 || counted == 0 {
			panic(fmt.Sprintf("offheap: text %q counts %d references, but has %d", text, counted, count-1))
		}
	}
	for _, current := range v.allocations {
		if !current.isReached {
			panic(fmt.Sprintf("offheap: an allocation of %d bytes is unreachable", len(current.getBytes())))
		}
	}
	for object, count := range h.pins {
		if v.pinCounts[object] != count {
			panic(fmt.Sprintf("offheap: an object is pinned %d times, but has %d references", count, v.pinCounts[object]))
		}
	}
	return v.visitCount
}

// CountAllocations returns the number of allocations so far.
func (h *Heap) CountAllocations() int { return h.allocationCount }

// VerifyDetached panics if value reaches the memory of any Heap.
func VerifyDetached(value any) {
	(&verifier{regions: ListRegions()}).visitCopy(reflect.ValueOf(value))
}

type allocation struct {
	block
	isReached bool
}

type typedPointer struct {
	pointer     unsafe.Pointer
	elementType reflect.Type
}

type verifier struct {
	// heap is nil if no pointer may lead into a region.
	heap        *Heap
	regions     Regions
	allocations []allocation
	visited     map[typedPointer]struct{}
	textCounts  map[Text]int32
	pinCounts   map[unsafe.Pointer]int
	visitCount  int
}

// verifiable is a type of this package with a pointer that needs its own check.
type verifiable interface{ verify(*verifier) }

func (*Heap) verify(*verifier) {}

func (l *List[T]) verify(v *verifier) {
	v.visitElements(unsafe.Pointer(l), unsafe.Pointer(l.first), reflect.TypeFor[T](), l.Len(), true)
}

func (t *Text) verify(v *verifier) {
	if t.header != nil {
		v.checkPointer(unsafe.Pointer(t), unsafe.Pointer(t.header), reflect.TypeFor[Text](), true)
		v.textCounts[*t]++
	}
}

func (p *Pinned[T]) verify(v *verifier) {
	if object := unsafe.Pointer(p.object); object != nil {
		if v.heap.pins[object] == 0 {
			panic(fmt.Sprintf("offheap: a %v is not pinned", reflect.TypeFor[T]()))
		}
		v.pinCounts[object]++
		v.visitValue(object, reflect.TypeFor[T]())
	}
}

// checkPointer checks a pointer that is stored at source. Unless isOwner is set, it does not make its target reachable.
func (v *verifier) checkPointer(source, target unsafe.Pointer, targetType reflect.Type, isOwner bool) {
	if !v.regions.has(target) {
		if v.regions.has(source) {
			panic(fmt.Sprintf("offheap: a heap refers to a %v in the Go heap", targetType))
		}
		return
	}
	index, _ := slices.BinarySearchFunc(v.allocations, block(uintptr(target)), func(a allocation, b block) int { return cmp.Compare(a.block, b) })
	if index == 0 || block(uintptr(target)) >= v.allocations[index-1].getNext() {
		panic(fmt.Sprintf("offheap: a %v is in freed memory, or in a heap that it may not refer to", targetType))
	}
	if isOwner {
		v.allocations[index-1].isReached = true
	}
}

func (v *verifier) visitElements(source, first unsafe.Pointer, elementType reflect.Type, length int, isOwner bool) {
	if first == nil || length == 0 && !isOwner || elementType.Size() == 0 {
		return
	}
	v.checkPointer(source, first, elementType, isOwner)
	if !getLayout(elementType).hasPointers {
		return
	}
	for index := range uintptr(length) {
		v.visitValue(unsafe.Add(first, index*elementType.Size()), elementType)
	}
}

func (v *verifier) visitCopy(value reflect.Value) {
	if getLayout(value.Type()).hasPointers {
		copied := reflect.New(value.Type())
		copied.Elem().Set(value)
		v.visitValue(copied.UnsafePointer(), value.Type())
	}
}

func (v *verifier) visitValue(pointer unsafe.Pointer, valueType reflect.Type) {
	v.visitCount++
	described := getLayout(valueType)
	if described.isVerifiable {
		// A reference counts once, however many pointers and slices lead to it.
		if v.markVisited(typedPointer{pointer, nil}) {
			reflect.NewAt(valueType, pointer).Interface().(verifiable).verify(v)
		}
		return
	}
	switch valueType.Kind() {
	case reflect.Struct:
		for _, field := range described.pointerFields {
			v.visitValue(unsafe.Add(pointer, field.Offset), field.Type)
		}
	case reflect.Array:
		v.visitElements(pointer, pointer, valueType.Elem(), valueType.Len(), false)
	case reflect.String:
		text := *(*string)(pointer)
		v.visitElements(pointer, unsafe.Pointer(unsafe.StringData(text)), reflect.TypeFor[byte](), len(text), false)
	case reflect.Slice:
		slice := (*sliceHeader)(pointer)
		v.visitElements(pointer, slice.first, valueType.Elem(), slice.length, false)
	case reflect.Pointer:
		v.visitPointer(pointer, typedPointer{*(*unsafe.Pointer)(pointer), valueType.Elem()})
	case reflect.Map, reflect.Interface, reflect.Func, reflect.Chan:
		v.visitRuntimeValue(pointer, reflect.NewAt(valueType, pointer).Elem())
	}
}

func (v *verifier) markVisited(target typedPointer) (isNew bool) {
	if v.visited == nil {
		v.visited = map[typedPointer]struct{}{}
	}
	count := len(v.visited)
	v.visited[target] = struct{}{}
	return len(v.visited) > count
}

func (v *verifier) visitPointer(source unsafe.Pointer, target typedPointer) {
	length := 0
	if target.pointer != nil && v.markVisited(target) {
		length = 1
	}
	v.visitElements(source, target.pointer, target.elementType, length, true)
}

// visitRuntimeValue visits a value whose memory the runtime manages. It cannot see what a function has captured.
func (v *verifier) visitRuntimeValue(source unsafe.Pointer, value reflect.Value) {
	switch {
	case value.IsNil():
	case v.regions.has(source):
		panic(fmt.Sprintf("offheap: a heap holds a %v", value.Type()))
	case value.Kind() == reflect.Interface:
		v.visitCopy(value.Elem())
	case value.Kind() == reflect.Map && (getLayout(value.Type().Key()).hasPointers || getLayout(value.Type().Elem()).hasPointers):
		for key, element := range value.Seq2() {
			v.visitCopy(key)
			v.visitCopy(element)
		}
	}
}

// layout caches what a verifier needs to know of a type.
type layout struct {
	hasPointers, isVerifiable bool
	pointerFields             []reflect.StructField
}

var layouts sync.Map

// isOwnType reports whether a type is unnamed or of this module. Those of libraries can be large, and shared with other
// goroutines.
func isOwnType(described reflect.Type) bool {
	module, _, _ := strings.Cut(reflect.TypeFor[Heap]().PkgPath(), "internal/")
	return described.PkgPath() == "" || strings.HasPrefix(described.PkgPath(), module)
}

func getLayout(described reflect.Type) *layout {
	if cached, found := layouts.Load(described); found {
		return cached.(*layout)
	}
	added := &layout{isVerifiable: described.PkgPath() == reflect.TypeFor[Heap]().PkgPath() && reflect.PointerTo(described).Implements(reflect.TypeFor[verifiable]())}
	switch described.Kind() {
	case reflect.Struct:
		for field := range described.Fields() {
			if isOwnType(described) && getLayout(field.Type).hasPointers {
				added.pointerFields = append(added.pointerFields, field)
			}
		}
		added.hasPointers = len(added.pointerFields) > 0
	case reflect.Array:
		added.hasPointers = getLayout(described.Elem()).hasPointers
	case reflect.String, reflect.Slice, reflect.Pointer, reflect.Map, reflect.Interface, reflect.Func, reflect.Chan:
		added.hasPointers = true
	}
	layouts.Store(described, added)
	return added
}
