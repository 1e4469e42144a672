package main

import (
	"bytes"
	"context"
	_ "embed"
	"fmt"

	"github.com/open-policy-agent/opa/v1/ast"
	"github.com/open-policy-agent/opa/v1/metrics"
	"github.com/open-policy-agent/opa/v1/rego"
	"github.com/open-policy-agent/opa/v1/storage"
	"github.com/open-policy-agent/opa/v1/storage/inmem"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

//go:embed overcommit.rego
var policy string

// opaEngine runs a prepared query on parsed input. Its store holds Go values: a write to a store of AST values
// takes time in proportion to the size of the enclosing object (journal/studies/opa-comparison.md).
type opaEngine struct {
	store storage.Store
	query rego.PreparedEvalQuery
}

func newOPAEngine() (engine, error) {
	data := map[string]any{}
	for _, name := range []string{"limits", "usage", "devices", "holds", "pods", "claims"} {
		data[name] = map[string]any{}
	}
	store := inmem.NewFromObjectWithOpts(data, inmem.OptRoundTripOnWrite(false))
	compiled := rego.New(rego.Query("data.overcommit.decision"), rego.Module("overcommit.rego", policy), rego.Store(store))
	query, err := compiled.PrepareForEval(context.Background())
	return &opaEngine{store, query}, err
}

func (e *opaEngine) prepareBatch(actions []*action.Action) (func(answers) error, error) {
	inputs := make([]ast.Value, len(actions))
	for index, next := range actions {
		var err error
		if inputs[index], err = ast.ValueFromReader(bytes.NewReader(action.AppendJSON(nil, next))); err != nil {
			return nil, err
		}
		inputs[index].(ast.Object).Insert(ast.StringTerm("kind"), ast.StringTerm(next.Body.Kind().String()))
	}
	return func(found answers) error {
		for index, input := range inputs {
			rules, err := e.evaluateAction(context.Background(), input)
			if err != nil {
				return fmt.Errorf("evaluate %s: %w", actions[index].ID(), err)
			}
			found.addRules(actions[index].Version, rules)
		}
		return nil
	}, nil
}

func (e *opaEngine) evaluateAction(ctx context.Context, input ast.Value) ([]api.Rule, error) {
	results, err := e.query.Eval(ctx, rego.EvalParsedInput(input), rego.EvalMetrics(metrics.NoOp()))
	if err != nil {
		return nil, err
	}
	decision := results[0].Expressions[0].Value.(map[string]any)
	return toStrings[api.Rule](decision["rules"]), e.updateStore(ctx, decision)
}

func (e *opaEngine) updateStore(ctx context.Context, decision map[string]any) error {
	return storage.Txn(ctx, e.store, storage.WriteParams, func(transaction storage.Transaction) error {
		for _, write := range decision["writes"].([]any) {
			pair := write.([]any)
			if err := e.store.Write(ctx, transaction, storage.AddOp, toStrings[string](pair[0]), pair[1]); err != nil {
				return err
			}
		}
		for _, path := range decision["removals"].([]any) {
			if err := e.store.Write(ctx, transaction, storage.RemoveOp, toStrings[string](path), nil); err != nil {
				return err
			}
		}
		return nil
	})
}

func toStrings[T ~string](array any) (values []T) {
	for _, item := range array.([]any) {
		values = append(values, T(item.(string)))
	}
	return values
}
