package reference

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	metricPrefix      = "plimsoll_"
	agentMetricPrefix = "plimsoll_agent_"
)

// stringConstants maps the names of a file's string constants to their values.
type stringConstants map[string]string

// listStrings returns the constant strings in expressions, including the elements of composite literals.
func (c stringConstants) listStrings(expressions ...ast.Expr) (values []string) {
	for _, expression := range expressions {
		switch node := expression.(type) {
		case *ast.BasicLit:
			if value, err := strconv.Unquote(node.Value); err == nil {
				values = append(values, value)
			}
		case *ast.Ident:
			if value, found := c[node.Name]; found {
				values = append(values, value)
			}
		case *ast.BinaryExpr:
			values = append(values, strings.Join(c.listStrings(node.X, node.Y), ""))
		case *ast.KeyValueExpr:
			values = append(values, c.listStrings(node.Value)...)
		case *ast.CompositeLit:
			values = append(values, c.listStrings(node.Elts...)...)
		}
	}
	return values
}

// addMetricRows adds a row for each call in file whose strings are a metric's name, its help and then its labels.
// It reads the source because a registry has some metrics only with TLS, an archive or a Kubernetes cluster.
func addMetricRows(rows map[string]string, file *ast.File) {
	constants := stringConstants{}
	for node := range ast.Preorder(file) {
		if specification, isValue := node.(*ast.ValueSpec); isValue && len(specification.Values) == 1 {
			if literal, isLiteral := specification.Values[0].(*ast.BasicLit); isLiteral && literal.Kind == token.STRING {
				constants[specification.Names[0].Name] = constants.listStrings(literal)[0]
			}
		}
	}
	for node := range ast.Preorder(file) {
		call, isCall := node.(*ast.CallExpr)
		if !isCall {
			continue
		}
		if values := constants.listStrings(call.Args...); len(values) >= 2 && strings.HasPrefix(values[0], metricPrefix) {
			labels := ""
			if len(values) > 2 {
				labels = "`" + strings.Join(values[2:], "`, `") + "`"
			}
			rows[values[0]] = FormatRow("`"+values[0]+"`", labels, EscapeText(values[1]))
		}
	}
}

func TestMetricReferenceIsCurrent(t *testing.T) {
	rows := map[string]string{}
	require.NoError(t, filepath.WalkDir("../../internal", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := os.ReadFile(path)
		if err != nil || !strings.Contains(string(source), "client_golang/prometheus") {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, source, parser.SkipObjectResolution)
		if err == nil {
			addMetricRows(rows, file)
		}
		return err
	}))
	header := FormatHeader("Metric", "Labels", "Meaning")
	nodeTable, agentTable := "\n## Metrics of a node\n"+header, "\n## Metrics of an agent\n"+header
	for _, name := range slices.Sorted(maps.Keys(rows)) {
		if strings.HasPrefix(name, agentMetricPrefix) {
			agentTable += rows[name]
		} else {
			nodeTable += rows[name]
		}
	}
	RequireCurrent(t, "../../docs/reference/metrics.md", nodeTable+agentTable)
}
