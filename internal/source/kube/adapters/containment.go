package adapters

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"runtime/debug"
	"slices"
	"time"

	"golang.org/x/time/rate"
	corev1 "k8s.io/api/core/v1"
	rbacv1 "k8s.io/api/rbac/v1"
	resourcev1 "k8s.io/api/resource/v1"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

// This file calls the functions of one object so that a failure affects only that object. A function that exceeds its limit or
// panics keeps the publications and bodies that it has made so far. Withdrawing them could change what it reads, and so its cost.

// The reasons for which an object is not evaluated, besides errLimitExceeded. Each completes a sentence about several objects.
var (
	errPanicked = errors.New("an adapter failed on them, which is a bug")
	// ErrCycle is for an object whose output depends on itself.
	ErrCycle = errors.New("their evaluation does not converge, which is a bug")
	// ErrInvalidBody is for an object with a body that the cell would refuse.
	ErrInvalidBody = errors.New("a name or value in them exceeds the limits of an action")
)

// unevaluatedScope is the scope of the partial rules in the gap of such an object before feature.ObjectLimits.
const unevaluatedScope = "unevaluated"

var panicWarning = rate.Sometimes{Interval: time.Minute}

// CallHandlers makes c.Output that of handlers. object is nil for an index key. It never panics.
func CallHandlers(c *Context, handlers []Handler, object commit.Object) {
	c.namespace = findNamespace(c, handlers, object)
	if err := c.callWithinLimit(func() { object = restoreObject(c, object) }); err != nil {
		SkipHandlers(c, handlers, object, err)
		return
	}
	for index := range handlers {
		handler := &handlers[index]
		err := c.callWithinLimit(func() {
			if object != nil {
				handler.HandleObject(c, object)
			} else {
				handler.HandleKey(c, c.Subject)
			}
		})
		if err != nil {
			SkipHandlers(c, handlers[index:index+1], object, err)
		}
	}
}

// SkipHandlers adds to c.Output what stands for the output of handlers, which cause has prevented.
func SkipHandlers(c *Context, handlers []Handler, object commit.Object, cause error) {
	c.namespace, c.Memo = findNamespace(c, handlers, object), nil
	c.budget.spent, c.budget.limit = cost{}, platformLimit
	var rules []api.Rule
	for _, handler := range handlers {
		rules = append(rules, handler.rules...)
		if handler.HandleFailure != nil {
			handler.HandleFailure(c, object)
		}
	}
	keepOwnBodies(c, object)
	c.Output.Gaps = append(c.Output.Gaps, newUnevaluatedGap(c, cause, rules))
}

func findNamespace(c *Context, handlers []Handler, object commit.Object) string {
	switch {
	case object != nil:
		return object.GetNamespace()
	case handlers[0].isKeyNamespace:
		return c.Subject
	default:
		return ""
	}
}

func (c *Context) callWithinLimit(function func()) (err error) {
	c.budget.spent, c.budget.limit, c.budget.tierCount = cost{}, ordinaryLimit, 0
	gapCount := len(c.Output.Gaps)
	defer func() {
		value := recover()
		if value == nil {
			return
		}
		// Functions add gaps in the order of maps, so a part of them differs between agents.
		c.Output.Gaps, err = c.Output.Gaps[:gapCount], errLimitExceeded
		if cause, _ := value.(error); !errors.Is(cause, errLimitExceeded) {
			err = errPanicked
			panicWarning.Do(func() {
				slog.Error("an adapter has panicked", "kind", c.Group, "object", ShortenName(c.Subject), "error", value, "stack", string(debug.Stack()))
			})
		}
	}()
	function()
	return nil
}

// keepOwnBodies keeps the bodies that state object itself. The holders of a pod last as long as its bind.
func keepOwnBodies(c *Context, object commit.Object) {
	switch typed := object.(type) {
	case *corev1.Pod:
		if typed.Spec.NodeName != "" && !isFinished(typed) {
			c.KeepBody(&action.Bind{Pod: string(typed.UID), Namespace: typed.Namespace, Node: typed.Spec.NodeName})
		}
	case *resourcev1.ResourceClaim:
		if typed.Status.Allocation != nil {
			c.KeepBody(&action.Allocate{Claim: string(typed.UID)})
		}
	case *rbacv1.RoleBinding, *rbacv1.ClusterRoleBinding:
		c.KeepBody(&action.PutRoleBinding{Namespace: object.GetNamespace(), Name: ShortenName(object.GetName())})
	case *corev1.Namespace:
		c.KeepBody(&action.PutNamespace{Name: typed.Name})
	case *corev1.Node:
		c.KeepBody(&action.PutNode{Name: typed.Name})
	}
}

// PlaceholderSource is the Contribution.Source of a placeholder whose body is the removal of its key.
type PlaceholderSource struct{}

// BuildBody implements BodySource. A snapshot has the key in its OmittedSources instead.
func (PlaceholderSource) BuildBody() action.Body { return nil }

// KeepBody adds a placeholder for a body that cannot be stated. A mapper that has just loaded the object does not know what it stated
// earlier, so only the ledger can keep that. The end of the placeholder is sent as a removal.
func (c *Context) KeepBody(body action.Body) {
	placeholder := Contribution{Body: action.NewRemoval(body), Source: PlaceholderSource{}}
	if holder, isHolder := body.(*action.PutCharges); isHolder && IsTiedToPod(holder) {
		return
	}
	if bind, isBind := body.(*action.Bind); isBind && keepsCharges(c) {
		placeholder = newTentativeBind(bind.Pod, bind.Namespace, bind.Node)
	}
	c.Output.Placeholders = append(c.Output.Placeholders, placeholder)
}

// NewInvalidBodyGap returns the gap of an object with a body that the cell would refuse, after CallHandlers.
func NewInvalidBodyGap(c *Context) Gap {
	if !hasObjectLimits(c) {
		return Gap{Reason: fmt.Sprintf("some %s are not fully checked, because %s", c.Group, ErrInvalidBody), Example: c.Subject}
	}
	return newUnevaluatedGap(c, ErrInvalidBody, nil)
}

// newUnevaluatedGap names rules, which the skipped functions feed, only for a cell that does not know action.FormatUnevaluatedRule.
func newUnevaluatedGap(c *Context, cause error, rules []api.Rule) Gap {
	tenant := GetOwner(c.State.ListValues, c.namespace)
	if c.Kind == commit.Namespaces {
		tenant = GetOwner(c.State.ListValues, c.Subject)
	}
	gap := Gap{
		Reason:  fmt.Sprintf("some objects of %s are not checked, because %s", cmp.Or(tenant, "no tenant"), cause),
		Example: c.Group + " " + c.Subject[:min(len(c.Subject), action.MaxNameBytes/2+32)],
		Rules:   []api.Rule{api.Rule(ShortenName(action.FormatUnevaluatedRule(tenant)))}, IsUnevaluated: true,
	}
	if !hasObjectLimits(c) {
		for _, rule := range slices.Compact(slices.Sorted(slices.Values(rules))) {
			gap.Rules = append(gap.Rules, api.Rule(action.FormatPartialRule(string(rule), unevaluatedScope)))
		}
	}
	return gap
}
