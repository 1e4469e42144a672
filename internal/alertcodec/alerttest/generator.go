// Package alerttest generates random alerts and other documents for differential tests of their encodings.
package alerttest

import (
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/api"
)

// Generator sets every field by reflection, so a field that an encoder omits fails a comparison.
type Generator struct {
	*rand.Rand
	// names is the last list of strings, from which the next one differs a little, as the tenants of a counter do.
	names []string
}

// NewGenerator returns a Generator whose values depend only on seed.
func NewGenerator(seed uint64) *Generator { return &Generator{Rand: rand.New(rand.NewPCG(seed, 0))} }

var unusualTexts = []string{
	`"`, `\`, `a","b`, `"]}`, "<a&b>", "\x00", "\b\f\n\r\t", "\x7f", "é", "\u2028", "\ufffd", "\xff", "a\xe2\x80", "😀", "null", " ",
	string(slices.Repeat([]byte("long"), 40)),
}

// Fill sets the value at pointer.
func (g *Generator) Fill(pointer any) { g.fillValue(reflect.ValueOf(pointer).Elem()) }

func selectOne[T any](g *Generator, values ...T) T { return values[g.IntN(len(values))] }

func (g *Generator) generateText() string {
	if g.IntN(100) == 0 {
		return selectOne(g, unusualTexts...)
	}
	return fmt.Sprint("t", g.IntN(selectOne(g, 3, 3, 300)))
}

// generateNames returns a sorted set, or at times, if allowsDisorder, a list in any order with repetitions.
func (g *Generator) generateNames(allowsDisorder bool) []string {
	names := slices.Clone(g.names)
	for range g.IntN(4) {
		if g.IntN(5) < 3 {
			names = append(names, g.generateText())
		} else if len(names) > 0 {
			index := g.IntN(len(names))
			names = slices.Delete(names, index, index+1)
		}
	}
	slices.Sort(names)
	g.names = slices.Clone(slices.Compact(slices.Clone(names)))
	if allowsDisorder && g.IntN(10) == 0 {
		g.Shuffle(len(names), func(a, b int) { names[a], names[b] = names[b], names[a] })
		return names
	}
	return slices.Clone(g.names)
}

func (g *Generator) fillValue(value reflect.Value) {
	switch target := value.Addr().Interface().(type) {
	case *time.Time:
		*target = selectOne(g, time.Time{}, time.Unix(0, 0).UTC(), time.Unix(g.Int64N(1<<32), 0).UTC(), time.Unix(0, int64(g.Uint64())).UTC())
		return
	case *json.Number:
		*target = selectOne(g, "", "0", json.Number(fmt.Sprint(g.Uint32())), "340282366920938463463374607431768211455")
		return
	}
	if value.Kind() != reflect.Struct && g.IntN(4) == 0 {
		return
	}
	switch value.Kind() {
	case reflect.String:
		value.SetString(g.generateText())
	case reflect.Bool:
		value.SetBool(true)
	case reflect.Int, reflect.Int32, reflect.Int64:
		value.SetInt(selectOne(g, 1, -1, g.Int64N(1<<30), math.MaxInt64, math.MinInt64))
	case reflect.Uint32, reflect.Uint64:
		value.SetUint(selectOne(g, 1, g.Uint64(), math.MaxUint64))
	case reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
		g.fillValue(value.Elem())
	case reflect.Struct:
		for index := range value.NumField() {
			g.fillValue(value.Field(index))
		}
	case reflect.Slice:
		g.fillSlice(value)
	case reflect.Map:
	default:
		panic("alerttest cannot generate a value of type " + value.Type().String())
	}
}

func (g *Generator) fillSlice(value reflect.Value) {
	if value.Type().Elem() == reflect.TypeFor[string]() {
		value.Set(reflect.ValueOf(g.generateNames(value.Type() != reflect.TypeFor[api.NodeList]())).Convert(value.Type()))
		return
	}
	length := g.IntN(4)
	value.Set(reflect.MakeSlice(value.Type(), length, length))
	for index := range length {
		g.fillValue(value.Index(index))
	}
}
