package reference

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"k8s.io/apimachinery/pkg/api/resource"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/config"
)

// getScalarName returns the name under which the manual describes a value of valueType, or "" for a list, a map or an object.
func getScalarName(valueType reflect.Type) string {
	switch valueType {
	case reflect.TypeFor[config.Duration]():
		return "duration"
	case reflect.TypeFor[config.Quantity](), reflect.TypeFor[resource.Quantity]():
		return "size or limit"
	case reflect.TypeFor[action.Selector]():
		return "[selector](actions.md#bodies)"
	case reflect.TypeFor[time.Time]():
		return "time"
	}
	switch value := reflect.Zero(valueType); {
	case value.Kind() == reflect.String:
		return "text"
	case value.Kind() == reflect.Bool:
		return "boolean"
	case value.CanInt() || value.CanUint():
		return "integer"
	case value.CanFloat():
		return "number"
	default:
		return ""
	}
}

// formatFields returns a row for each scalar at or below path, which has a value of valueType.
func formatFields(t *testing.T, path string, valueType reflect.Type) (rows string) {
	if name := getScalarName(valueType); name != "" {
		return FormatRow("`"+strings.TrimPrefix(path, ".")+"`", name)
	}
	switch valueType.Kind() {
	case reflect.Pointer:
		return formatFields(t, path, valueType.Elem())
	case reflect.Slice:
		return formatFields(t, path+"[]", valueType.Elem())
	case reflect.Map:
		return formatFields(t, path+".KEY", valueType.Elem())
	}
	require.Equal(t, reflect.Struct, valueType.Kind(), "the type of %s", path)
	for _, field := range reflect.VisibleFields(valueType) {
		if name, _, _ := strings.Cut(field.Tag.Get("json"), ","); name != "" && name != "-" {
			rows += formatFields(t, path+"."+name, field.Type)
		}
	}
	require.NotEmpty(t, rows, "%s has the type %s, which has no JSON field and no name in getScalarName", path, valueType)
	return rows
}

func TestConfigurationReferenceIsCurrent(t *testing.T) {
	RequireCurrent(t, "../../docs/reference/configuration.md", FormatHeader("Field", "Type")+formatFields(t, "", reflect.TypeFor[config.Config]()))
}
