package expression

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/google/cel-go/cel"
	"github.com/google/cel-go/checker"
	"github.com/google/cel-go/common/ast"
	"github.com/google/cel-go/common/operators"
	"github.com/google/cel-go/common/overloads"
	"github.com/google/cel-go/common/types"

	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// Limits of one expression. A unit of cost is about one field, comparison or iteration.
const (
	maxExpressionLength = 16384
	// maxEstimatedCost holds for objects of the sizes in sizeEstimator. Larger ones can fail at maxActualCost.
	maxEstimatedCost = 50_000
	maxActualCost    = 250_000
)

func listCommonOptions() []cel.EnvOption {
	return []cel.EnvOption{
		// A later version of a library would accept expressions that other nodes of the cell refuse.
		cel.OptionalTypes(cel.OptionalTypesVersion(2)),
		cel.ParserExpressionSizeLimit(maxExpressionLength),
		cel.ASTValidators(cel.ValidateRegexLiterals()),
	}
}

// getEnvironments returns the environment of each of SubjectKinds. A cell without own rules never builds them.
var getEnvironments = sync.OnceValue(func() (environments [rules.ObjectKindCount]*cel.Env) {
	for _, kind := range SubjectKinds {
		environment, err := cel.NewEnv(append(listCommonOptions(),
			func(standard *cel.Env) (*cel.Env, error) {
				return cel.CustomTypeProvider(typeProvider{standard.CELTypeProvider()})(standard)
			},
			cel.Variable(getVariable(kind), objectTypes[kind]),
			cel.Variable(clusterVariable, types.StringType),
		)...)
		if err != nil {
			panic(fmt.Errorf("declare the variables of a rule on a %s: %w", kind, err))
		}
		environments[kind] = environment
	}
	return environments
})

// term is one expression of a rule. Program is nil if the rule lacks it.
type term struct {
	cel.Program
	hasLoop bool
}

// compileExpression returns the program of text, and adds what it reads to reads.
func compileExpression(subject rules.ObjectKind, text string, expected *types.Type, reads *Reads) (term, error) {
	environment := getEnvironments()[subject]
	checked, issues := environment.Compile(text)
	if err := issues.Err(); err != nil {
		return term{}, err
	}
	if actual := checked.OutputType(); !actual.IsExactType(expected) {
		return term{}, fmt.Errorf("has the type %s, expected %s", actual, expected)
	}
	options := []cel.ProgramOption{cel.EvalOptions(cel.OptOptimize)}
	hasLoop := false
	for _, expression := range ast.MatchDescendants(ast.NavigateAST(checked.NativeRep()), ast.AllMatcher()) {
		if err := checkDeterminism(expression); err != nil {
			return term{}, err
		}
		reads.addExpression(expression)
		hasLoop = hasLoop || expression.Kind() == ast.ComprehensionKind
	}
	estimate, err := environment.EstimateCost(checked, sizeEstimator{})
	if err != nil {
		return term{}, err
	}
	if estimate.Max > maxEstimatedCost {
		return term{}, fmt.Errorf("can cost %d, and the limit is %d: use fewer nested loops", estimate.Max, maxEstimatedCost)
	}
	// Counting slows an evaluation severalfold, and without a loop the cost is linear in the size of the objects.
	if hasLoop {
		options = append(options, cel.CostLimit(maxActualCost))
	}
	program, err := environment.Program(checked, options...)
	return term{program, hasLoop}, err
}

// checkDeterminism refuses a node of an expression whose value could differ between nodes, or that could read a field
// which Reads does not see.
func checkDeterminism(expression ast.NavigableExpr) error {
	if kind := unwrapOptional(expression.Type()).Kind(); kind == types.DynKind && expression.Kind() != ast.LiteralKind {
		return errors.New("has a value whose type is unknown: do not use dyn, or mix types in a list or map")
	}
	children := expression.Children()
	switch expression.Kind() {
	case ast.StructKind:
		return errors.New("creates an object, which is not supported")
	case ast.ComprehensionKind:
		if iterated := children[0]; iterated.Type().Kind() == types.MapKind && !isFieldOfView(iterated) {
			return errors.New("iterates over a map that has no order: use a list, or a field such as labels")
		}
	case ast.CallKind:
		function := expression.AsCall().FunctionName()
		isComparison := function == operators.Equals || function == operators.NotEquals || function == operators.In
		if isComparison && slices.ContainsFunc(children, func(child ast.NavigableExpr) bool { return hasView(child.Type()) }) {
			return errors.New("compares objects: compare their names instead")
		}
		return checkTimeless(function)
	}
	return nil
}

// checkTimeless refuses times, whose zones differ between machines.
func checkTimeless(function string) error {
	if function == overloads.TypeConvertTimestamp || function == overloads.TypeConvertDuration {
		return fmt.Errorf("calls %s, but an expression cannot depend on time", function)
	}
	return nil
}

func isFieldOfView(expression ast.NavigableExpr) bool {
	return expression.Kind() == ast.SelectKind && expression.Children()[0].Type().Kind() == types.StructKind
}

func hasView(checked *types.Type) bool {
	return checked.Kind() == types.StructKind || slices.ContainsFunc(checked.Parameters(), hasView)
}

// sizeEstimator has the sizes of large but ordinary objects.
type sizeEstimator struct{}

func (sizeEstimator) EstimateSize(element checker.AstNode) *checker.SizeEstimate {
	switch estimated := element.Type(); {
	case estimated.Kind() == types.MapKind:
		return &checker.SizeEstimate{Max: 64}
	case estimated.IsExactType(fromClaims.getType()):
		return &checker.SizeEstimate{Max: 8}
	case estimated.IsExactType(fromEntries.getType()):
		return &checker.SizeEstimate{Max: 32}
	case estimated.Kind() == types.ListKind, estimated.Kind() == types.StringKind:
		return &checker.SizeEstimate{Max: 256}
	default:
		return &checker.SizeEstimate{Min: 1, Max: 1}
	}
}

func (sizeEstimator) EstimateCallCost(string, string, *checker.AstNode, []checker.AstNode) *checker.CallEstimate {
	return nil
}
