package offheap

import "unsafe"

// List is a slice in a Heap. The zero value is empty. A copy shares its elements, and only one of the two may be changed or
// freed.
type List[T any] struct {
	first            *T
	length, capacity uint32
}

// Len returns the number of elements.
func (l *List[T]) Len() int { return int(l.length) }

// Elements returns the elements. After the list has grown they are a stale copy, which is readable until Heap.Reclaim.
func (l *List[T]) Elements() []T {
	return *(*[]T)(unsafe.Pointer(&sliceHeader{unsafe.Pointer(l.first), int(l.length), int(l.length)}))
}

// sliceHeader spares Elements the checks of unsafe.Slice, which made an access too costly to inline.
type sliceHeader struct {
	first            unsafe.Pointer
	length, capacity int
}

// Reserve makes the capacity at least capacity.
func (l *List[T]) Reserve(heap *Heap, capacity int) {
	if capacity > int(l.capacity) {
		l.move(heap, capacity, (*Heap).free)
	}
}

func (l *List[T]) move(heap *Heap, capacity int, free func(*Heap, unsafe.Pointer)) {
	previous := *l
	l.first = NewArray[T](heap, capacity)
	l.capacity = uint32(capacity)
	if previous.first != nil {
		copy(l.Elements(), previous.Elements())
		free(heap, unsafe.Pointer(previous.first))
	}
}

// growCapacity adds only a quarter, because most lists keep their size for long.
func (l *List[T]) growCapacity() int { return int(l.capacity + l.capacity/4 + 1) }

// Grow appends zero values up to length.
func (l *List[T]) Grow(heap *Heap, length int) {
	if length > int(l.capacity) {
		l.Reserve(heap, max(length, l.growCapacity()))
	}
	l.length = max(l.length, uint32(length))
}

// Append appends an element.
func (l *List[T]) Append(heap *Heap, element T) {
	l.Grow(heap, l.Len()+1)
	l.Elements()[l.length-1] = element
}

// AppendExclusive is Append for a list whose Elements nothing keeps, so that growing leaves no garbage.
func (l *List[T]) AppendExclusive(heap *Heap, element T) {
	if l.length == l.capacity {
		l.move(heap, l.growCapacity()+3, (*Heap).freeNow)
	}
	l.length++
	l.Elements()[l.length-1] = element
}

// Insert inserts an element at index.
func (l *List[T]) Insert(heap *Heap, index int, element T) {
	l.Grow(heap, l.Len()+1)
	elements := l.Elements()
	copy(elements[index+1:], elements[index:])
	elements[index] = element
}

// Delete removes the element at index, and keeps the order of the others.
func (l *List[T]) Delete(index int) {
	elements := l.Elements()
	copy(elements[index:], elements[index+1:])
	l.Pop()
}

// Pop removes and returns the last element.
func (l *List[T]) Pop() (last T) {
	element := &l.Elements()[l.length-1]
	last, *element = *element, last
	l.length--
	return last
}

// Free empties the list. It frees nothing that the elements refer to.
func (l *List[T]) Free(heap *Heap) {
	if l.first != nil {
		Free(heap, l.first)
	}
	*l = List[T]{}
}

// Unshare moves the elements. An earlier copy of the list keeps the old ones until Heap.Reclaim.
func (l *List[T]) Unshare(heap *Heap) {
	if l.first != nil {
		l.move(heap, int(l.capacity), (*Heap).free)
	}
}

// NewList returns a list with copies of elements.
func NewList[T any](heap *Heap, elements ...T) (list List[T]) {
	list.Grow(heap, len(elements))
	copy(list.Elements(), elements)
	return list
}

// Freeze returns a read-only list with shallow copies of the elements, in the Go heap.
func (l *List[T]) Freeze() List[T] {
	return List[T]{first: unsafe.SliceData(append([]T(nil), l.Elements()...)), length: l.length}
}
