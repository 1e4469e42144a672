// Package display renders alerts and findings as text that is safe to print on a terminal.
package display

import (
	"strconv"
	"strings"
)

// Escape replaces control characters and other unprintable runes by their Go escape sequences.
func Escape(text string) string {
	if !strings.ContainsFunc(text, func(character rune) bool { return character < ' ' || character > '~' }) {
		return text
	}
	var escaped strings.Builder
	for _, character := range text {
		if strconv.IsPrint(character) {
			escaped.WriteRune(character)
		} else {
			escaped.WriteString(strings.Trim(strconv.QuoteRune(character), "'"))
		}
	}
	return escaped.String()
}
