package reference

import (
	"cmp"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/stretchr/testify/require"
)

// isInternal reports whether only another cell or the console's own page calls the operation.
func isInternal(route string, operation *openapi3.Operation) bool {
	return strings.HasPrefix(operation.Summary, "Called by ") || strings.HasPrefix(route, "/console/")
}

func formatParameter(parameter *openapi3.Parameter) string {
	location, schema := parameter.In, parameter.Schema.Value
	if parameter.Required && location != openapi3.ParameterInPath {
		location += ", required"
	}
	valueType := cmp.Or(schema.Format, strings.Join(schema.Type.Slice(), " or "))
	if reference := parameter.Schema.Ref; reference != "" && valueType == "string" {
		valueType = path.Base(reference)
	}
	meaning := EscapeText(parameter.Description)
	if parameter.Schema.Ref == "" && schema.Enum != nil {
		meaning += fmt.Sprintf(" The value is `%s`.", strings.Join(strings.Fields(strings.Trim(fmt.Sprint(schema.Enum), "[]")), "` or `"))
	}
	if schema.Default != nil {
		meaning += fmt.Sprintf(" The default is %v.", schema.Default)
	}
	return FormatRow("`"+parameter.Name+"`", location, valueType, strings.TrimSpace(meaning))
}

// formatContent lists the media types of a body, each with the name of its schema.
func formatContent(content openapi3.Content) string {
	var alternatives []string
	for _, mediaType := range slices.Sorted(maps.Keys(content)) {
		text := "`" + mediaType + "`"
		if schema := content[mediaType].Schema; schema != nil && schema.Ref != "" {
			text += " (`" + path.Base(schema.Ref) + "`)"
		}
		alternatives = append(alternatives, text)
	}
	return strings.Join(alternatives, " or ")
}

func formatOperation(request string, operation *openapi3.Operation, pathParameters openapi3.Parameters) string {
	section := fmt.Sprintf("\n### %s\n\n%s\n\n", request, EscapeText(operation.Summary+" "+operation.Description))
	if body := operation.RequestBody; body != nil {
		section += "- **Body:** " + formatContent(body.Value.Content) + "\n"
	}
	responses := operation.Responses.Map()
	for _, code := range slices.Sorted(maps.Keys(responses)) {
		if response := responses[code].Value; code != "default" {
			section += strings.TrimSpace(fmt.Sprintf("- **Reply %s:** %s %s", code, EscapeText(*response.Description), formatContent(response.Content))) + "\n"
		}
	}
	for index, parameter := range slices.Concat(pathParameters, operation.Parameters) {
		if index == 0 {
			section += FormatHeader("Parameter", "In", "Type", "Meaning")
		}
		section += formatParameter(parameter.Value)
	}
	return section
}

func TestEndpointReferenceIsCurrent(t *testing.T) {
	specification, err := openapi3.NewLoader().LoadFromFile("../../api/openapi.yaml")
	require.NoError(t, err)
	header := FormatHeader("Request", "Role", "Summary")
	index, sections := "\n## All endpoints\n"+header, ""
	internal := "\n## Internal endpoints\n\nOnly other cells and the console call these endpoints.\n" + header
	anchorReplacer := strings.NewReplacer(" ", "-", "/", "", "{", "", "}", "")
	routes := specification.Paths.Map()
	for _, route := range slices.Sorted(maps.Keys(routes)) {
		operations := routes[route].Operations()
		for _, method := range slices.Sorted(maps.Keys(operations)) {
			request, operation := method+" "+route, operations[method]
			role, hasRole := operation.Extensions["x-role"].(string)
			require.True(t, hasRole, "%s has no x-role", request)
			if isInternal(route, operation) {
				internal += FormatRow("`"+request+"`", role, EscapeText(operation.Summary))
				continue
			}
			index += FormatRow(fmt.Sprintf("[`%s`](#%s)", request, anchorReplacer.Replace(strings.ToLower(request))), role, EscapeText(operation.Summary))
			sections += formatOperation(request, operation, routes[route].Parameters)
		}
	}
	RequireCurrent(t, "../../docs/reference/endpoints.md", index+sections+internal)
}
