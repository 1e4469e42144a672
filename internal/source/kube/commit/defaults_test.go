package commit

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
	"sigs.k8s.io/yaml"
)

func TestDefaultsFollowSchemaOfEitherDefinitionVersion(t *testing.T) {
	parseObject := func(text string) Object {
		object := &unstructured.Unstructured{}
		require.NoError(t, yaml.Unmarshal([]byte(text), &object.Object))
		return object
	}
	const schema = `{openAPIV3Schema: {properties: {absent: {default: 1}, set: {default: 1}, empty: {default: 1}, nullable: {default: 1, nullable: true},
		parent: {properties: {child: {default: 1}}}, list: {items: {properties: {child: {default: 1}}}}, map: {additionalProperties: {properties: {child: {default: 1}}}}}}}`
	const stored = `{apiVersion: example.com/v1, set: 2, empty: null, nullable: null, list: [{}], map: {key: {}}}`
	expected := parseObject(`{apiVersion: example.com/v1, absent: 1, set: 2, empty: 1, nullable: null, list: [{child: 1}], map: {key: {child: 1}}}`)
	for _, format := range []string{`{spec: {versions: [{name: v1, schema: %s}]}}`, `{spec: {versions: [{name: v1}], validation: %s}}`} {
		object := parseObject(stored)
		require.Equal(t, expected, ParseDefaults(parseObject(fmt.Sprintf(format, schema))).ApplyDefaults(object))
		require.Equal(t, parseObject(stored), object)
	}
}

func TestServedObjectGetsOnlyDefaultsThatEveryVersionHas(t *testing.T) {
	const schema = `{openAPIV3Schema: {properties: {seats: {default: 2}}}}`
	for firstSchema, isDefaulted := range map[string]bool{schema: true, "{}": false} {
		var definition, object unstructured.Unstructured
		require.NoError(t, yaml.Unmarshal(fmt.Appendf(nil, `{spec: {versions: [{name: v1, schema: %s}, {name: v2, schema: %s}]}}`, firstSchema, schema), &definition.Object))
		object.SetAPIVersion("example.com/v2")
		_, found := ParseDefaults(&definition).SelectForServedObjects().ApplyDefaults(&object).(*unstructured.Unstructured).Object["seats"]
		require.Equal(t, isDefaulted, found)
	}
}
