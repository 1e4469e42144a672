// Package architecture_test checks the import rules of docs/internals/architecture.md. Test files are exempt.
package architecture_test

import (
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	repositoryRoot = "../.."
	modulePrefix   = "github.com/to-harbor/plimsoll/"
)

// forbiddenDependencies lists, for each directory, the directories that no package in or below it may depend on,
// directly or not. Imports follow the path of an action: source, cell, raftlog, engine, alerting.
var forbiddenDependencies = map[string][]string{
	"action":            {"api", "client", "internal/alerting", "internal/cell", "internal/config", "internal/engine", "internal/source"},
	"api":               {"client", "internal/alerting", "internal/cell", "internal/config", "internal/engine", "internal/source"},
	"client":            {"internal/alerting", "internal/cell", "internal/engine", "internal/raftlog", "internal/source"},
	"internal/base":     {"api", "internal/alerting", "internal/cell", "internal/config", "internal/engine", "internal/source"},
	"internal/config":   {"internal/alerting", "internal/cell", "internal/raftlog", "internal/source"},
	"internal/engine":   {"client", "internal/cell", "internal/fleet", "internal/raftlog", "internal/source/agent", "internal/source/kube"},
	"internal/raftlog":  {"action", "internal/alerting", "internal/cell", "internal/engine"},
	"internal/source":   {"internal/alerting", "internal/cell", "internal/migrate", "internal/raftlog"},
	"internal/security": {"internal/alerting", "internal/cell", "internal/engine", "internal/source"},

	// The ground truth of the tests is independent of the checker.
	"internal/source/simulator": {"internal/engine"},
	"test/model":                {"internal/engine"},
}

func isWithin(directory, root string) bool { return strings.HasPrefix(directory+"/", root+"/") }

// importGraph maps the directory of each package to its import paths, under all build tags.
type importGraph map[string][]string

func readImportGraph(t *testing.T) importGraph {
	graph := importGraph{}
	require.NoError(t, fs.WalkDir(os.DirFS(repositoryRoot), ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil || name == ".":
			return err
		case entry.IsDir() && (entry.Name()[0] == '.' || slices.Contains([]string{"bin", "dist", "testdata"}, entry.Name())):
			return fs.SkipDir
		case path.Ext(name) != ".go" || strings.HasSuffix(name, "_test.go"):
			return nil
		}
		file, err := parser.ParseFile(token.NewFileSet(), filepath.Join(repositoryRoot, name), nil, parser.ImportsOnly)
		require.NoError(t, err)
		for _, imported := range file.Imports {
			graph[path.Dir(name)] = append(graph[path.Dir(name)], strings.Trim(imported.Path.Value, `"`))
		}
		return nil
	}))
	return graph
}

// listDependencies returns the packages that the package in directory imports, directly or not.
func (g importGraph) listDependencies(directory string) []string {
	reached := []string{directory}
	for index := 0; index < len(reached); index++ {
		for _, imported := range g[reached[index]] {
			if next, isLocal := strings.CutPrefix(imported, modulePrefix); isLocal && !slices.Contains(reached, next) {
				reached = append(reached, next)
			}
		}
	}
	return reached[1:]
}

// listPackages returns the packages in and below each of roots.
func (g importGraph) listPackages(t *testing.T, roots ...string) (directories []string) {
	for _, root := range roots {
		require.DirExists(t, filepath.Join(repositoryRoot, root))
		for directory := range g {
			if isWithin(directory, root) {
				directories = append(directories, directory)
			}
		}
	}
	return directories
}

func TestImportsFollowThePathOfAnAction(t *testing.T) {
	graph := readImportGraph(t)
	for root, forbiddenRoots := range forbiddenDependencies {
		for _, directory := range graph.listPackages(t, root) {
			for _, dependency := range graph.listDependencies(directory) {
				for _, forbiddenRoot := range forbiddenRoots {
					assert.False(t, isWithin(dependency, forbiddenRoot), "%s depends on %s", directory, dependency)
				}
			}
		}
	}
}

func TestAgentKnowsNothingOfKubernetes(t *testing.T) {
	graph := readImportGraph(t)
	for _, directory := range append(graph.listDependencies("internal/source/agent"), "internal/source/agent") {
		for _, imported := range graph[directory] {
			assert.NotRegexp(t, `^k8s\.io/|/source/kube`, imported, directory)
		}
	}
}

// migrationImports lists the imports of internal/migrate from outside it: each package that is handed stored data, and
// the one package to which it passes that of an earlier release.
var migrationImports = map[string]string{
	"internal/cell/checkpoint":       "internal/migrate/legacy/manifest",
	"internal/cell/node":             "internal/migrate",
	"internal/engine/offline/export": "internal/migrate/ledgerv2",
}

func TestOldFormatsStayBehindMigrate(t *testing.T) {
	graph := readImportGraph(t)
	for directory, imports := range graph {
		for _, imported := range imports {
			imported = strings.TrimPrefix(imported, modulePrefix)
			if isWithin(imported, "internal/migrate") && !isWithin(directory, "internal/migrate") {
				assert.Equal(t, migrationImports[directory], imported, "import in %s", directory)
			}
		}
	}
}

// The import graph covers all build tags, so this asks go list for that of a release build.
func TestReleaseBuildHasNoTestCode(t *testing.T) {
	output, err := exec.CommandContext(t.Context(), "go", "list", "-tags=", "-deps", modulePrefix+"cmd/plimsoll").Output()
	require.NoError(t, err)
	dependencies := strings.Fields(string(output))
	require.Contains(t, dependencies, modulePrefix+"internal/cell/node")
	for _, dependency := range dependencies {
		if directory, isLocal := strings.CutPrefix(dependency, modulePrefix); isLocal {
			assert.NotRegexp(t, `^test/|test$|/simulated$`, directory)
		}
	}
}

// These packages reach storage only through a kv.Store that the caller passes in.
func TestPurePackagesImportNoIO(t *testing.T) {
	graph := readImportGraph(t)
	for _, directory := range graph.listPackages(t,
		"action", "internal/source/kube/mapping", "internal/cell/control", "internal/engine/ledger", "internal/raftlog/recovery", "internal/engine/chain", "internal/cell/status", "internal/base/versionmap") {
		for _, imported := range graph[directory] {
			assert.NotRegexp(t, `^(os|net|syscall|log|io/fs|(math|crypto)/rand)(/|$)|/pebble/|/internal/(base/platform|raftlog)`, imported, directory)
		}
	}
}
