package mapping_test

import (
	"fmt"
	"testing"

	resourcev1 "k8s.io/api/resource/v1"
	"k8s.io/apimachinery/pkg/watch"

	"github.com/to-harbor/plimsoll/internal/kube/commit"
)

// BenchmarkRepublish measures one new generation of a pool, in which the cost of every device changes.
func BenchmarkRepublish(b *testing.B) {
	const devicesPerSlice = 128
	for _, sliceCount := range []int{2, 16, 128, 600} {
		var events [2][]commit.Event
		for index := range 2 * sliceCount {
			name, costs := fmt.Sprint("gpu-", index/2), map[string]string{}
			for deviceIndex := range devicesPerSlice {
				costs[fmt.Sprint(name, "-", deviceIndex)] = fmt.Sprint(1+index%2, "Gi")
			}
			slice := newPoolSlice(name, name, 0, costs)
			slice.Spec.Pool.ResourceSliceCount = int64(sliceCount)
			events[index%2] = append(events[index%2], commit.Event{Kind: commit.ResourceSlices, Type: watch.Modified, Object: slice})
		}
		b.Run(fmt.Sprint("devices=", sliceCount*devicesPerSlice), func(b *testing.B) {
			mapper := newMapper()
			for _, event := range events[0] {
				mapper.LoadObject(event.Object)
			}
			for generation := int64(1); b.Loop(); generation++ {
				for _, event := range events[generation%2] {
					event.Object.(*resourcev1.ResourceSlice).Spec.Pool.Generation = generation
					mapper.MapEvent(event)
				}
			}
		})
	}
}
