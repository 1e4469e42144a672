package security

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/to-harbor/plimsoll/internal/base/strictyaml"
	"github.com/to-harbor/plimsoll/internal/base/textfile"
)

// secretPrefix lets secret scanners recognize a leaked token.
const secretPrefix = "plimsoll_"

// TokenFile is the content of a token file.
type TokenFile struct {
	Provider        *provider        `json:"oidc,omitempty"`
	ServiceAccounts []ServiceAccount `json:"service_accounts,omitempty"`
	Tokens          []Token          `json:"tokens"`
}

// ReadTokenFile returns the content of the file at path.
func ReadTokenFile(path string) (*TokenFile, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return parseTokenFile(path, content)
}

// editTokenFile replaces the file at path with the result of edit, if that is valid.
func editTokenFile(path string, mayCreate bool, edit func(*TokenFile) error) error {
	unlock, err := lockFile(path)
	if err != nil {
		return err
	}
	defer unlock()
	file, err := ReadTokenFile(path)
	if mayCreate && errors.Is(err, fs.ErrNotExist) {
		file, err = &TokenFile{}, nil
	}
	if err != nil {
		return err
	}
	if err := edit(file); err != nil {
		return err
	}
	if err := file.validate(); err != nil {
		return err
	}
	return writeTokenFile(path, file)
}

// CreateToken adds token to the file at path, which it creates if necessary, and returns the new secret.
func CreateToken(path string, token Token) (string, error) {
	secret := secretPrefix + rand.Text()
	token.SHA256 = hashSecret(secret)
	err := editTokenFile(path, true, func(file *TokenFile) error {
		if slices.ContainsFunc(file.Tokens, func(existing Token) bool { return existing.Name == token.Name }) {
			return fmt.Errorf("%s already has a token named %q", path, token.Name)
		}
		file.Tokens = append(file.Tokens, token)
		return token.validate()
	})
	if err != nil {
		return "", err
	}
	return secret, nil
}

// RevokeToken removes the token with the given name from the file at path.
func RevokeToken(path, name string) error {
	return editTokenFile(path, false, func(file *TokenFile) error {
		remaining := slices.DeleteFunc(file.Tokens, func(token Token) bool { return token.Name == name })
		if len(remaining) == len(file.Tokens) {
			return fmt.Errorf("%s has no token named %q", path, name)
		}
		file.Tokens = remaining
		return nil
	})
}

// ReadSecretFile returns the secret in the file at path, without surrounding white space.
func ReadSecretFile(path string) (string, error) {
	content, err := textfile.Read(path)
	if err != nil {
		if strings.HasPrefix(path, secretPrefix) {
			return "", errors.New("expected the path of a file that contains a token, not the token itself")
		}
		return "", err
	}
	fields := strings.Fields(string(content))
	if len(fields) != 1 {
		return "", fmt.Errorf("%s must contain one token and nothing else", path)
	}
	return fields[0], nil
}

func parseTokenFile(path string, content []byte) (*TokenFile, error) {
	var file TokenFile
	err := strictyaml.Unmarshal(content, &file, strictyaml.Options{})
	if err == nil {
		err = file.validate()
	}
	if err != nil {
		return nil, fmt.Errorf("token file %s: %w", path, err)
	}
	return &file, nil
}

func (f *TokenFile) validate() error {
	for i := range f.Tokens {
		if err := f.Tokens[i].validate(); err != nil {
			return fmt.Errorf("tokens[%d]: %w", i, err)
		}
	}
	usedAudiences := map[string]bool{}
	if f.Provider != nil {
		if err := f.Provider.validate(); err != nil {
			return fmt.Errorf("oidc: %w", err)
		}
		usedAudiences[f.Provider.ClientID] = true
	}
	return validateServiceAccounts(f.ServiceAccounts, usedAudiences)
}

// writeTokenFile keeps the order of the fields, which sigs.k8s.io/yaml would sort.
func writeTokenFile(path string, file *TokenFile) error {
	file.Tokens = append([]Token{}, file.Tokens...)
	content, err := json.Marshal(file)
	if err != nil {
		return err
	}
	var document yaml.Node
	if err := yaml.Unmarshal(content, &document); err != nil {
		return err
	}
	clearStyles(&document)
	var output bytes.Buffer
	encoder := yaml.NewEncoder(&output)
	encoder.SetIndent(2)
	encoder.CompactSeqIndent()
	if err := errors.Join(encoder.Encode(&document), encoder.Close()); err != nil {
		return err
	}
	return replaceFile(path, output.Bytes(), 0o600)
}

func clearStyles(node *yaml.Node) {
	node.Style = 0
	for _, child := range node.Content {
		clearStyles(child)
	}
}
