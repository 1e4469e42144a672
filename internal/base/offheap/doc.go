// Package offheap allocates memory that the garbage collector neither scans nor counts.
//
// A Heap belongs to one owner, and is freed as a whole. Values in it may point to other values in the same Heap. They
// must not point into the Go heap, except through a Pinned. Nothing that outlives the Heap may point into it, and that
// includes the strings that Text.String returns. Heap.Verify and VerifyDetached check these rules.
//
// What is freed stays readable until Heap.Reclaim. So between two calls of that, code can treat the memory as if it
// were garbage collected. journal/off-heap-ledger.md has the alternatives and the measurements.
package offheap
