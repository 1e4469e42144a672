// Package traces locates the recordings of real Kubernetes control planes that README.md describes.
package traces

import (
	"os"
	"path/filepath"
)

// GetPath returns the path of the file name of a recording, from the directory of any package of the module.
func GetPath(name string) string {
	root, _ := os.Getwd()
	for root != filepath.Dir(root) {
		if _, err := os.Stat(filepath.Join(root, "go.mod")); err == nil {
			break
		}
		root = filepath.Dir(root)
	}
	return filepath.Join(root, "test", "traces", "testdata", name)
}
