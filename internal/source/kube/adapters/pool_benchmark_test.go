package adapters_test

import (
	"fmt"
	"testing"

	resourcev1 "k8s.io/api/resource/v1"
	"k8s.io/apimachinery/pkg/watch"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
)

const devicesPerSlice = 128

// newLargePool returns sliceCount slices, each with its own counter set. Every device consumes memory.
func newLargePool(sliceCount int, memory string) (pool []*resourcev1.ResourceSlice) {
	for index := range sliceCount {
		name, costs := fmt.Sprint("gpu-", index), map[string]string{}
		for deviceIndex := range devicesPerSlice {
			costs[fmt.Sprint(name, "-", deviceIndex)] = memory
		}
		slice := newPoolSlice(name, name, 0, costs)
		slice.Spec.Pool.ResourceSliceCount = int64(sliceCount)
		pool = append(pool, slice)
	}
	return pool
}

// BenchmarkRepublish measures one new generation of a pool, in which the cost of every device changes.
func BenchmarkRepublish(b *testing.B) { measureRepublish(b, "2Gi", func(*action.Action) {}) }

func BenchmarkRepublishWithEqualCosts(b *testing.B) {
	measureRepublish(b, "1Gi", func(*action.Action) {})
}

func BenchmarkRepublishAndEncode(b *testing.B) {
	var encoded []byte
	measureRepublish(b, "2Gi", func(mapped *action.Action) { encoded = action.AppendBinary(encoded[:0], mapped) })
}

// measureRepublish alternates the cost of every device between 1Gi and otherMemory.
func measureRepublish(b *testing.B, otherMemory string, consumeAction func(*action.Action)) {
	for _, sliceCount := range []int{1, 2, 16, 128, 600} {
		b.Run(fmt.Sprint("devices=", sliceCount*devicesPerSlice), func(b *testing.B) {
			pools := [2][]*resourcev1.ResourceSlice{newLargePool(sliceCount, "1Gi"), newLargePool(sliceCount, otherMemory)}
			mapper := kubetest.NewMapper()
			for _, slice := range pools[0] {
				mapper.LoadObject(commit.ResourceSlices, slice)
			}
			mapper.FinishLoading()
			for generation := int64(1); b.Loop(); generation++ {
				for _, slice := range pools[generation%2] {
					slice.Spec.Pool.Generation = generation
					for _, part := range mapper.MapEvent(commit.Event{Kind: commit.ResourceSlices, Type: watch.Modified, Object: slice}) {
						consumeAction(&part)
					}
				}
			}
		})
	}
}
