package adapters

import (
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/to-harbor/plimsoll/action"
)

// newPodHolder returns the holder of the charges that one adapter, named by purpose, states for pod.
func newPodHolder(pod *corev1.Pod, purpose string) *action.PutCharges {
	return newObjectHolder(pod, "pod", purpose)
}

// newObjectHolder is newPodHolder for any object. Alerts show noun before its name.
func newObjectHolder(object metav1.Object, noun, purpose string) *action.PutCharges {
	return &action.PutCharges{Holder: string(object.GetUID()) + "/" + purpose, Namespace: object.GetNamespace(), Name: noun + " " + object.GetName()}
}

// emitCharges emits holder unless it has no charge.
func emitCharges(c *Context, holder *action.PutCharges) {
	if len(holder.Charges) > 0 {
		c.Emit(holder)
	}
}
