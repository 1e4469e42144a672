package security

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
	"sigs.k8s.io/yaml"

	"github.com/to-harbor/plimsoll/internal/base/strictyaml"
)

// secretPrefix lets secret scanners recognize a leaked token.
const secretPrefix = "plimsoll_"

type tokenFile struct {
	Tokens []Token `json:"tokens"`
}

// ReadTokenFile returns the tokens in the file at path.
func ReadTokenFile(path string) ([]Token, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return parseTokenFile(path, content)
}

// CreateToken adds token to the file at path, which it creates if necessary, and returns the new secret.
func CreateToken(path string, token Token) (string, error) {
	unlock, err := lockFile(path)
	if err != nil {
		return "", err
	}
	defer unlock()
	tokens, err := ReadTokenFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	if slices.ContainsFunc(tokens, func(existing Token) bool { return existing.Name == token.Name }) {
		return "", fmt.Errorf("%s already has a token named %q", path, token.Name)
	}
	secret := secretPrefix + rand.Text()
	token.SHA256 = hashSecret(secret)
	if err := token.validate(); err != nil {
		return "", err
	}
	if err := writeTokenFile(path, append(tokens, token)); err != nil {
		return "", err
	}
	return secret, nil
}

// RevokeToken removes the token with the given name from the file at path.
func RevokeToken(path, name string) error {
	unlock, err := lockFile(path)
	if err != nil {
		return err
	}
	defer unlock()
	tokens, err := ReadTokenFile(path)
	if err != nil {
		return err
	}
	remaining := slices.DeleteFunc(tokens, func(token Token) bool { return token.Name == name })
	if len(remaining) == len(tokens) {
		return fmt.Errorf("%s has no token named %q", path, name)
	}
	return writeTokenFile(path, remaining)
}

// ReadSecretFile returns the secret in the file at path, without surrounding white space.
func ReadSecretFile(path string) (string, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		if strings.HasPrefix(path, secretPrefix) {
			return "", errors.New("expected the path of a file that contains a token, not the token itself")
		}
		return "", err
	}
	if content, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), content); err != nil {
		return "", fmt.Errorf("decode %s: %w", path, err)
	}
	fields := strings.Fields(string(content))
	if len(fields) != 1 {
		return "", fmt.Errorf("%s must contain one token and nothing else", path)
	}
	return fields[0], nil
}

func parseTokenFile(path string, content []byte) ([]Token, error) {
	var file tokenFile
	if err := strictyaml.Unmarshal(content, &file); err != nil {
		return nil, fmt.Errorf("token file %s: %w", path, err)
	}
	for i := range file.Tokens {
		if err := file.Tokens[i].validate(); err != nil {
			return nil, fmt.Errorf("token file %s: tokens[%d]: %w", path, i, err)
		}
	}
	return file.Tokens, nil
}

func writeTokenFile(path string, tokens []Token) error {
	content, err := yaml.Marshal(tokenFile{tokens})
	if err != nil {
		return err
	}
	return replaceFile(path, content, 0o600)
}
