// Package textfile decodes text as editors and shells store it.
package textfile

import (
	"fmt"
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Decode removes the byte order mark of content, and converts it to UTF-8 if that mark indicates UTF-16.
func Decode(content []byte) ([]byte, error) {
	decoded, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	return decoded, err
}

// Read returns the decoded content of the file at path.
func Read(path string) ([]byte, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if content, err = Decode(content); err != nil {
		return nil, fmt.Errorf("decode %s: %w", path, err)
	}
	return content, nil
}
