package server

import (
	"cmp"
	"encoding/json"
	"maps"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/test/recording"
)

// loadOpenAPI returns the document, and its operations by route pattern.
func loadOpenAPI(t *testing.T) (*openapi3.T, map[string]*openapi3.Operation) {
	document, err := openapi3.NewLoader().LoadFromFile("../../../api/openapi.yaml")
	require.NoError(t, err)
	require.NoError(t, document.Validate(t.Context()))
	operations := map[string]*openapi3.Operation{}
	for path, item := range document.Paths.Map() {
		if path == "/" {
			path = "/{$}"
		}
		for method, operation := range item.Operations() {
			operations[method+" "+path] = operation
		}
	}
	return document, operations
}

func TestOpenAPIListsEveryRouteWithItsRole(t *testing.T) {
	_, operations := loadOpenAPI(t)
	documented, served := map[string]any{}, map[string]any{}
	for pattern, operation := range operations {
		documented[pattern] = operation.Extensions["x-role"]
	}
	for _, route := range New(Options{}).listRoutes() {
		served[route.pattern] = string(route.access)
	}
	require.Equal(t, documented, served)
}

func requireLinesMatchSchema(t *testing.T, schema *openapi3.SchemaRef, lines string) {
	require.NotEmpty(t, lines)
	for line := range strings.Lines(lines) {
		var value any
		require.NoError(t, json.Unmarshal([]byte(line), &value))
		require.NoError(t, schema.Value.VisitJSON(value), line)
	}
}

func TestEveryOperationMatchesOpenAPI(t *testing.T) {
	_, operations := loadOpenAPI(t)
	s := startCells(t, 2)[0]
	s.checkActions(t, formatOvercommit("eu-1", 1)+formatOvercommit("eu-2", 1)+formatOvercommit("eu-3", 1))
	untested := maps.Clone(operations)
	for _, test := range []struct {
		requestLine, body string
		code              int
	}{
		{requestLine: "GET /healthz"},
		{requestLine: "GET /readyz"},
		{requestLine: "GET /metrics"},
		{requestLine: "GET /v1/sign-in?redirect_uri=http://127.0.0.1:7429/"},
		{requestLine: "POST /v1/sign-in", body: `{"refresh_token":"r"}`, code: http.StatusNotFound},
		{requestLine: "GET /v1/actions/stream", code: http.StatusUpgradeRequired},
		{requestLine: "GET /"},
		{requestLine: "GET /console/assets/console.js"},
		{requestLine: "GET /console/overview?cluster=eu-1"},
		{requestLine: "GET /console/alerts/eu-1:2"},
		{requestLine: "GET /v1/status?cluster=eu-1"},
		{requestLine: "POST /v1/actions", body: formatOvercommit("eu-1", 1)},
		{requestLine: "GET /v1/actions/watermark"},
		{requestLine: "POST /v1/leases/eu-1", body: `{"holder":"agent"}`},
		{requestLine: "POST /v1/audit/eu-1", body: `{"is_receiving":true}`},
		{requestLine: "GET /v1/verdicts?cluster=eu-1"},
		{requestLine: "GET /v1/window?cluster=eu-1&from=1&to=2"},
		{requestLine: "GET /v1/export?cluster=eu-1&from=2&to=2"},
		{requestLine: "GET /v1/holders?cluster=eu-1&version=2"},
		{requestLine: "GET /console/holders?cluster=eu-1&node=node7&at=" + time.Now().UTC().Format(time.RFC3339)},
		{requestLine: "GET /v1/report?since=2020-01-01T00:00:00Z"},
		{requestLine: "GET /v1/resource-hours?tenant=acme&since=2020-01-01T00:00:00Z"},
		{requestLine: "GET /v1/alerts?after=0"},
		{requestLine: "GET /v1/alerts/eu-1:2"},
		{requestLine: "GET /v1/findings?cluster=eu-1"},
		{requestLine: "GET /v1/incidents?resolved=true"},
		{requestLine: "POST /v1/incidents/eu-1:2:node-overcommit/acknowledge?revision=CURRENT", body: `{"comment":"draining"}`},
		{requestLine: "PUT /v1/silences/upgrade?revision=CURRENT", body: `{"node":"node-1","duration":"1h","comment":"upgrade"}`},
		{requestLine: "GET /console/incidents?resolved=true"},
		{requestLine: "GET /console/incidents/eu-1:2:node-overcommit"},
		{requestLine: "GET /console/findings?cluster=eu-1"},
		{requestLine: "GET /console/alerts?before=2"},
		{requestLine: "GET /console/silences?node=node-1"},
		{requestLine: "DELETE /v1/silences/upgrade?revision=CURRENT"},
		{requestLine: "GET /v1/silences?ended=true"},
		{requestLine: "POST /v1/incidents/eu-1:2:node-overcommit/close?revision=CURRENT"},
		{requestLine: "GET /v1/incidents/eu-1:2:node-overcommit"},
		{requestLine: "GET /v1/config/revision"},
		{requestLine: "PUT /v1/config?revision=1", body: "{}"},
		{requestLine: "GET /v1/clusters/eu-3"},
		{requestLine: "GET /v1/clusters/eu-1/own-counters"},
		{requestLine: "GET /v1/clusters/eu-1/state"},
		{requestLine: "DELETE /v1/clusters/eu-3/stale-history", code: http.StatusConflict},
		{requestLine: "DELETE /v1/clusters/eu-3?generation=0"},
		{requestLine: "GET /v1/config"},
		{requestLine: "GET /v1/changes"},
		{requestLine: "GET /v1/backup"},
		{requestLine: "POST /v1/moves", body: `{"cluster":"eu-2","to":"c2"}`},
		{requestLine: "PUT /v1/moves/eu-2", body: `{"generation":1,"from":"c1","to":"c2","done":true}`},
		{requestLine: "GET /v1/moves/eu-2/alerts?generation=1&raised_in=c1", code: http.StatusServiceUnavailable},
		{requestLine: "GET /v1/moves/eu-2/lease?generation=1", code: http.StatusConflict},
		{requestLine: "GET /v1/moves/eu-2/state?generation=1", code: http.StatusConflict},
		{requestLine: "GET /v1/moves/eu-2/verdicts?generation=1", code: http.StatusConflict},
		{requestLine: "GET /v1/moves/eu-2"},
		{requestLine: "GET /v1/moves/eu-1/history?generation=1"},
		{requestLine: "PUT /v1/moves/eu-2/history", body: `{"move":{"generation":1,"from":"c2","to":"c1","done":false},"source_id":1}`},
		{requestLine: "DELETE /v1/moves/eu-1", code: http.StatusConflict},
		{requestLine: "GET /v1/directory?digest="},
		{requestLine: "POST /v1/directory", body: `{"sender":{"cell":"c2","instance":2}}`, code: http.StatusConflict},
		{requestLine: "POST /v1/directory/sync"},
		{requestLine: "POST /v1/directory/servers", body: `{"revision":9,"servers":["http://127.0.0.1:1"],"signature":"invalid"}`, code: http.StatusBadRequest},
		{requestLine: "GET /v1/directory/load"},
		{requestLine: "GET /v1/directory/removed-cells/c2"},
		{requestLine: "POST /v1/pins", body: `{"pattern":"eu-*","cell":"c1"}`},
		{requestLine: "GET /v1/fleet/plan"},
		{requestLine: "PUT /v1/cells/c2?revision=2", body: `{"state":"draining"}`},
		{requestLine: "PUT /v1/fleet/balancing?revision=3", body: `{"enabled":false}`},
		{requestLine: "GET /v1/cells/c2/alerts?after=0", code: http.StatusNotFound},
		{requestLine: "GET /v1/verdicts?cluster=eu-2", code: http.StatusTemporaryRedirect},
		{requestLine: "GET /v1/cells"},
		{requestLine: "POST /v1/moves/eu-2/incidents", body: `{"generation":1}`, code: http.StatusConflict},
		{requestLine: "GET /v1/fleet/status"},
		{requestLine: "PUT /v1/config?revision=2&fleet=true", body: `{"fleet_limits":[{"name":"cpu","resource":"cpu","limit":1}]}`},
		{requestLine: "GET /v1/usage"},
		{requestLine: "GET /v1/limits"},
		{requestLine: "GET /v1/fleet/alerts?cursor=c1:1"},
		{requestLine: "GET /v1/fleet/alerts/eu-2:2"},
		{requestLine: "POST /v1/recovery/force?revision=1", code: http.StatusConflict},
		{requestLine: "PUT /v1/members/n2", body: `{"address":"` + s.Listener.Addr().String() + `"}`},
		{requestLine: "DELETE /v1/members/n2?version=2"},
	} {
		t.Run(test.requestLine, func(t *testing.T) {
			if prefix, found := strings.CutSuffix(test.requestLine, "CURRENT"); found {
				_, current, _ := strings.Cut(s.sendRequest(prefix+"1", strings.NewReader(test.body)).body, `"revision":`)
				test.requestLine = prefix + strings.TrimRight(current, "}\n")
			}
			method, target, _ := strings.Cut(test.requestLine, " ")
			_, pattern := s.handler.mux.Handler(httptest.NewRequest(method, target, nil))
			operation := operations[pattern]
			delete(untested, pattern)
			if test.body != "" {
				content := operation.RequestBody.Value.Content
				requireLinesMatchSchema(t, cmp.Or(content["application/json"], content[action.ContentTypeJSONLines]).Schema, test.body)
			}
			if strings.Contains(target, "?") {
				requireDocumentedParameters(t, operation, s.sendRequest(test.requestLine+"&unknown=1", strings.NewReader(test.body)))
			}
			actual := s.sendRequest(test.requestLine, strings.NewReader(test.body))
			require.Equal(t, cmp.Or(test.code, http.StatusOK), actual.code, actual.body)
			response := cmp.Or(operation.Responses.Status(actual.code), operation.Responses.Default())
			mediaType := response.Value.Content.Get(actual.header.Get("Content-Type"))
			require.NotNil(t, mediaType, "undocumented Content-Type %s", actual.header.Get("Content-Type"))
			if mediaType.Schema != nil {
				requireLinesMatchSchema(t, mediaType.Schema, actual.body)
			}
		})
	}
	require.Empty(t, slices.Collect(maps.Keys(untested)))
}

// requireDocumentedParameters compares operation with the parameters that the refusal of an unknown one lists.
func requireDocumentedParameters(t *testing.T, operation *openapi3.Operation, refusal reply) {
	var documented []string
	for _, parameter := range operation.Parameters {
		if parameter.Value.In == openapi3.ParameterInQuery {
			documented = append(documented, parameter.Value.Name)
		}
	}
	_, list, _ := strings.Cut(refusal.body, "[")
	list, _, _ = strings.Cut(list, "]")
	require.ElementsMatch(t, documented, strings.Split(list, ", "))
}

// A sample reply lacks the optional fields, so this test compares the schemas with the Go types.
func TestOpenAPISchemasHaveEveryField(t *testing.T) {
	document, _ := loadOpenAPI(t)
	for _, value := range []any{
		api.Acknowledgement{}, api.AddMemberRequest{}, api.Alert{}, api.Error{}, api.Finding{}, api.FleetAlert{}, api.FleetStatus{},
		api.FindingLine{}, api.Incident{}, api.IncidentChange{}, api.Silence{}, api.SilenceRequest{},
		api.CellChange{}, api.Pin{}, api.Plan{}, api.Lease{}, api.AuditReport{}, api.AuditReply{}, api.MoveRequest{}, api.Status{}, api.Verdict{}, api.Window{},
		api.HolderList{}, api.UsageReport{}, api.Report{},
	} {
		goType := reflect.TypeOf(value)
		requireSameFields(t, goType, document.Components.Schemas[goType.Name()].Value)
	}
}

func requireSameFields(t *testing.T, goType reflect.Type, schema *openapi3.Schema) {
	switch goType.Kind() {
	case reflect.Pointer:
		requireSameFields(t, goType.Elem(), schema)
	case reflect.Slice:
		requireSameFields(t, goType.Elem(), schema.Items.Value)
	case reflect.Map:
		requireSameFields(t, goType.Elem(), schema.AdditionalProperties.Schema.Value)
	case reflect.Struct:
		properties := openapi3.Schemas{}
		maps.Copy(properties, schema.Properties)
		for _, part := range slices.Concat(schema.AllOf, schema.OneOf) {
			maps.Copy(properties, part.Value.Properties)
		}
		for _, field := range reflect.VisibleFields(goType) {
			if name, _, _ := strings.Cut(field.Tag.Get("json"), ","); name != "" && name != "-" {
				require.NotNil(t, properties[name], "api/openapi.yaml lacks the field %s of %s", name, goType)
				requireSameFields(t, field.Type, properties[name].Value)
				delete(properties, name)
			}
		}
		require.Empty(t, properties, "api/openapi.yaml has fields that %s lacks", goType)
	}
}

func TestOpenAPIActionSchemaAcceptsConformanceCases(t *testing.T) {
	document, _ := loadOpenAPI(t)
	paths, err := filepath.Glob("../../../test/conformance/testdata/*.jsonl")
	require.NoError(t, err)
	paths = slices.DeleteFunc(paths, func(path string) bool { return strings.HasSuffix(path, ".expected.jsonl") })
	actions, err := recording.ReadAll(t.Context(), paths...)
	require.NoError(t, err)
	var lines []byte
	for i := range actions {
		lines = action.AppendJSON(lines, &actions[i])
	}
	requireLinesMatchSchema(t, document.Components.Schemas["Action"], string(lines))
}
