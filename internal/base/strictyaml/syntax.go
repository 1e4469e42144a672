package strictyaml

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"unicode"

	"go.yaml.in/yaml/v3"
)

var (
	// versionDirective matches "%YAML 1.2" before the first document. The parser reads that version, but accepts only the number 1.1.
	versionDirective = regexp.MustCompile(`\A((?:\s|#.*\n)*%YAML[ \t]+1\.)2\b`)
	tabIndentation   = regexp.MustCompile(`(?m)^ *\t`)
	// unicodeSeparator matches a space other than U+0020 in an indentation, or directly after the "-" of an item or the ":" of a key.
	unicodeSeparator = regexp.MustCompile(`(?m)^[ -]*(?:[\w./-]+:)?[^\P{Zs} ]`)
	markdownFence    = regexp.MustCompile("(?m)^(?:```|~~~)")
	// jsonOnlySyntax matches what the YAML parser refuses or alters in valid JSON, and an escaped backslash, which starts none of that.
	jsonOnlySyntax = regexp.MustCompile(`\\[\\/]|\\u(?i:d[89ab]..)\\u(?i:d[c-f]..)|[\t\x7f-\x9f\x{2028}\x{2029}\x{fffe}\x{ffff}]`)
	standardTags   = []string{"!!str", "!!int", "!!float", "!!bool", "!!null", "!!timestamp", "!!map", "!!seq", "!!merge"}
)

// parseDocument returns the root of the only document in content that is not empty, or nil.
func parseDocument(content []byte) (root *yaml.Node, err error) {
	if json.Valid(content) {
		content = jsonOnlySyntax.ReplaceAllFunc(content, convertJSONSyntax)
	}
	content = versionDirective.ReplaceAll(content, []byte("${1}1"))
	source := newSourceText(content)
	for decoder := yaml.NewDecoder(bytes.NewReader(content)); ; {
		var document yaml.Node
		if err := decoder.Decode(&document); errors.Is(err, io.EOF) {
			return root, nil
		} else if err != nil {
			return nil, appendCause(err, content, tabIndentation, "is indented with a tab: use spaces")
		}
		if err := source.checkTags(document.Content[0]); err != nil {
			return nil, err
		}
		if isNull(document.Content[0]) {
			continue
		}
		if root != nil {
			return nil, fmt.Errorf("line %d: the file has more than one YAML document: merge them", document.Line)
		}
		root = document.Content[0]
	}
}

// appendCause adds description to err if a line of content matches pattern.
func appendCause(err error, content []byte, pattern *regexp.Regexp, description string) error {
	match := pattern.FindIndex(content)
	if err == nil || match == nil {
		return err
	}
	return fmt.Errorf("%w (line %d %s)", err, 1+bytes.Count(content[:match[0]], []byte("\n")), description)
}

// appendPasteCauses explains err by what a copy from a web page leaves in content. YAML reads that as text, so any error can follow.
func appendPasteCauses(err error, content []byte) error {
	err = appendCause(err, content, markdownFence, "is a Markdown code fence: remove it")
	return appendCause(err, content, unicodeSeparator, "has a no-break or other Unicode space: use ordinary spaces")
}

// convertJSONSyntax returns the YAML for a match of jsonOnlySyntax.
func convertJSONSyntax(match []byte) []byte {
	var text string
	if json.Unmarshal(fmt.Appendf(nil, `"%s"`, match), &text) != nil {
		return []byte(" ") // A tab, which is valid only between tokens.
	}
	return fmt.Appendf(nil, `\U%08X`, []rune(text)[0])
}

// sourceText finds the text of a node. It is empty for a file without a "!".
type sourceText struct {
	characters []rune
	// lineOffsets has the index in characters of each line's start.
	lineOffsets []int
}

func newSourceText(content []byte) sourceText {
	if !bytes.ContainsRune(content, '!') {
		return sourceText{}
	}
	source := sourceText{bytes.Runes(content), []int{0}}
	for index, character := range source.characters {
		isBeforeLineFeed := index+1 < len(source.characters) && source.characters[index+1] == '\n'
		if character == '\n' || character == '\r' && !isBeforeLineFeed || character == '\u0085' || character == '\u2028' || character == '\u2029' {
			source.lineOffsets = append(source.lineOffsets, index+1)
		}
	}
	return source
}

// checkTags refuses a "!" that YAML would remove from the start of a value, such as the negation of an expression.
func (s sourceText) checkTags(node *yaml.Node) error {
	isTagged := node.Style&yaml.TaggedStyle != 0
	if isTagged && !slices.Contains(standardTags, node.Tag) || !isTagged && node.Kind == yaml.ScalarNode && s.startsWithTag(node) {
		return fmt.Errorf(`line %d: YAML reads the "!" at the start of a value as a tag: put the whole value in quotes`, node.Line)
	}
	for _, child := range node.Content {
		if err := s.checkTags(child); err != nil {
			return err
		}
	}
	return nil
}

// startsWithTag detects the non-specific tag "!", of which the parser keeps no record in node.
func (s sourceText) startsWithTag(node *yaml.Node) bool {
	if node.Line > len(s.lineOffsets) {
		return false
	}
	text := s.characters[min(s.lineOffsets[node.Line-1]+node.Column-1, len(s.characters)):]
	if node.Anchor != "" && len(text) > len(node.Anchor) && text[0] == '&' {
		text = text[1+len(node.Anchor):]
		for isComment := false; len(text) > 0 && (isComment || text[0] == '#' || unicode.IsSpace(text[0])); text = text[1:] {
			isComment = text[0] == '#' || isComment && text[0] != '\n'
		}
	}
	return len(text) > 0 && text[0] == '!'
}
