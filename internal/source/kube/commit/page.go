package commit

import (
	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
)

// MaxPageBytes bounds the response for one page of a list. That is 1,000 objects of 32 KiB, or about twenty of the largest.
const MaxPageBytes = 32 << 20

// PageSizer selects the number of objects of each page of one list. A store limits only that, and not their bytes.
type PageSizer struct {
	// Limit is the number of objects to request next.
	Limit    int64
	maxLimit int64
}

// NewPageSizer returns a sizer that starts with maxLimit, and never exceeds it.
func NewPageSizer(maxLimit int64) PageSizer { return PageSizer{maxLimit, maxLimit} }

// ReduceLimit follows a page that exceeded MaxPageBytes. It returns false if that had one object, or no limit.
func (s *PageSizer) ReduceLimit() bool {
	if s.Limit <= 1 {
		return false
	}
	s.Limit = max(1, s.Limit/8)
	return true
}

// RecordPage follows a page of byteCount bytes, and raises the limit if twice as many would fit easily.
func (s *PageSizer) RecordPage(byteCount int) {
	if byteCount <= MaxPageBytes/4 {
		s.Limit = min(s.maxLimit, 2*s.Limit)
	}
}

// EstimateSize returns about the length of the encoding of object.
func EstimateSize(object Object) int {
	if content, isUnstructured := object.(*unstructured.Unstructured); isUnstructured {
		return estimateValueSize(content.Object)
	}
	return object.(interface{ Size() int }).Size()
}

func estimateValueSize(value any) int {
	size := 8
	switch typed := value.(type) {
	case string:
		size += len(typed)
	case []any:
		for _, element := range typed {
			size += estimateValueSize(element)
		}
	case map[string]any:
		for key, element := range typed {
			size += len(key) + estimateValueSize(element)
		}
	}
	return size
}
