package expression

import (
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"sync"

	"github.com/google/cel-go/cel"
	"github.com/google/cel-go/common/ast"
	"github.com/google/cel-go/common/types"
	"github.com/google/cel-go/common/types/ref"
	"github.com/google/cel-go/common/types/traits"
	"k8s.io/apimachinery/pkg/api/resource"
)

// MappingDefinition is the text of the expressions that take amounts from a JSON object. When and Each may be empty.
type MappingDefinition struct{ When, Each, Counter, Amount string }

// Mapping is a compiled MappingDefinition. Its result depends only on the object.
type Mapping struct{ when, each, counter, amount cel.Program }

// MappedAmount is a limit of one counter, or a charge on it.
type MappedAmount struct {
	Counter string
	Amount  resource.Quantity
}

var getMappingEnvironment = sync.OnceValues(func() (*cel.Env, error) {
	return cel.NewEnv(append(listCommonOptions(), cel.Variable("object", types.DynType), cel.Variable("item", types.DynType))...)
})

// CompileMapping checks the syntax and the determinism of a definition. An error starts with the name of its field.
func CompileMapping(definition MappingDefinition) (*Mapping, error) {
	if cached, found := compiledDefinitions.Get(definition); found {
		return cached.(*Mapping), nil
	}
	mapping := new(Mapping)
	for _, part := range [...]struct {
		name, text string
		expected   []types.Kind
		program    *cel.Program
	}{
		{"when", definition.When, []types.Kind{types.BoolKind}, &mapping.when},
		{"each", definition.Each, []types.Kind{types.ListKind}, &mapping.each},
		{"counter", definition.Counter, []types.Kind{types.StringKind}, &mapping.counter},
		{"amount", definition.Amount, []types.Kind{types.IntKind, types.DoubleKind, types.StringKind}, &mapping.amount},
	} {
		if part.text == "" && (part.program == &mapping.when || part.program == &mapping.each) {
			continue
		}
		program, err := compileUntyped(part.text, part.expected)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", part.name, err)
		}
		*part.program = program
	}
	compiledDefinitions.Add(definition, mapping)
	return mapping, nil
}

func compileUntyped(text string, expected []types.Kind) (cel.Program, error) {
	environment, err := getMappingEnvironment()
	if err != nil {
		return nil, err
	}
	checked, issues := environment.Compile(text)
	if err := issues.Err(); err != nil {
		return nil, err
	}
	if actual := checked.OutputType(); actual.Kind() != types.DynKind && !slices.Contains(expected, actual.Kind()) {
		return nil, fmt.Errorf("cannot have the type %s", actual)
	}
	root := ast.NavigateAST(checked.NativeRep())
	for _, call := range ast.MatchDescendants(root, ast.KindMatcher(ast.CallKind)) {
		if err := checkTimeless(call.AsCall().FunctionName()); err != nil {
			return nil, err
		}
	}
	// Without types, any loop could be over that map.
	if len(ast.MatchDescendants(root, ast.KindMatcher(ast.MapKind))) > 0 && len(ast.MatchDescendants(root, ast.KindMatcher(ast.ComprehensionKind))) > 0 {
		return nil, errors.New("has a loop and a map literal, which has no order")
	}
	return environment.Program(checked, cel.EvalOptions(cel.OptOptimize), cel.CostLimit(maxActualCost))
}

// convertJSON returns a decoded JSON value, whose maps iterate in the order of their keys.
func convertJSON(value any) ref.Val {
	switch typed := value.(type) {
	case map[string]any:
		return newSortedMap(slices.Sorted(maps.Keys(typed)), func(key string) (string, ref.Val) { return key, convertJSON(typed[key]) })
	case map[string]string:
		return newSortedMap(slices.Sorted(maps.Keys(typed)), func(key string) (string, ref.Val) { return key, types.String(typed[key]) })
	case []any:
		elements := make([]ref.Val, len(typed))
		for index := range typed {
			elements[index] = convertJSON(typed[index])
		}
		return types.NewRefValList(types.DefaultTypeAdapter, elements)
	default:
		return types.DefaultTypeAdapter.NativeToValue(value)
	}
}

// evaluateAs runs program, whose result must have the type T.
func evaluateAs[T ref.Val](program cel.Program, variables map[string]any) (typed T, err error) {
	value, _, err := program.Eval(variables)
	typed, hasType := value.(T)
	if err == nil && !hasType {
		err = fmt.Errorf("a value has the unexpected type %s", value.Type().TypeName())
	}
	return typed, err
}

// Evaluate returns the amounts of a decoded JSON object.
func (m *Mapping) Evaluate(object map[string]any) (amounts []MappedAmount, err error) {
	variables := map[string]any{"object": convertJSON(object)}
	if m.when != nil {
		if isSelected, err := evaluateAs[types.Bool](m.when, variables); err != nil || !isSelected {
			return nil, err
		}
	}
	items := types.NewRefValList(types.DefaultTypeAdapter, []ref.Val{types.NullValue})
	if m.each != nil {
		if items, err = evaluateAs[traits.Lister](m.each, variables); err != nil {
			return nil, err
		}
	}
	for iterator := items.Iterator(); iterator.HasNext() == types.True; {
		variables["item"] = iterator.Next()
		counter, counterErr := evaluateAs[types.String](m.counter, variables)
		amount, amountErr := m.evaluateAmount(variables)
		if err := errors.Join(counterErr, amountErr); err != nil {
			return nil, err
		}
		amounts = append(amounts, MappedAmount{string(counter), amount})
	}
	return amounts, nil
}

// quantityPattern leaves out the exponents that would take resource.ParseQuantity minutes.
var quantityPattern = regexp.MustCompile(`^[0-9.]{1,40}([eE][+-]?[0-9]{1,2}|[numkMGTPE]|[KMGTPE]i)?$`)

func (m *Mapping) evaluateAmount(variables map[string]any) (resource.Quantity, error) {
	value, _, err := m.amount.Eval(variables)
	if err != nil {
		return resource.Quantity{}, err
	}
	text, _ := value.ConvertToType(types.StringType).(types.String)
	if !quantityPattern.MatchString(string(text)) {
		return resource.Quantity{}, fmt.Errorf("the amount %.40q is negative, or no number or quantity", text)
	}
	return resource.ParseQuantity(string(text))
}
