package config

import (
	"fmt"
	"reflect"
	"regexp"

	"github.com/prometheus/common/model"
	"go.yaml.in/yaml/v3"
	"k8s.io/apimachinery/pkg/api/resource"
)

// largeExponent matches a quantity for which resource.ParseQuantity takes unbounded time.
var largeExponent = regexp.MustCompile(`[eE][-+]?\d{4}`)

// checkValue refuses a value that Config cannot distinguish from an absent field, which matches everything or has a default.
func checkValue(key string, node *yaml.Node, target reflect.Type) error {
	if node.Kind != yaml.ScalarNode {
		isSelection := key == "subject" || key == "rules" && target.Kind() == reflect.Slice || key == "clusters" && target == reflect.TypeFor[[]string]()
		if isSelection && len(node.Content) == 0 {
			return fmt.Errorf("%q has no value: give one, or remove the field", key)
		}
		return nil
	}
	var isZero bool
	switch target {
	case reflect.TypeFor[Duration]():
		duration, err := model.ParseDuration(node.Value)
		isZero = err == nil && duration == 0
	case reflect.TypeFor[Quantity]():
		quantity, err := parseQuantity([]byte(node.Value))
		isZero = err == nil && quantity.IsZero()
	case reflect.TypeFor[resource.Quantity]():
		if len(node.Value) > maxQuantityBytes || largeExponent.MatchString(node.Value) {
			_, err := parseQuantity([]byte(node.Value))
			return fmt.Errorf("%s: %w", key, err)
		}
	}
	if isZero {
		return fmt.Errorf("%s is %.100q: expected a value above 0; remove the field for its default", key, node.Value)
	}
	return nil
}
