package schema

import (
	"encoding/json"
	"regexp/syntax"
	"strings"

	"github.com/santhosh-tekuri/jsonschema/v6"
)

// The library cannot be interrupted, and a small schema can take exponential time. So countSteps first walks every pair
// of a subschema and a part of the value that the library could visit, and stops at the budget. The count depends on no
// clock, so all servers agree.

const (
	bytesPerStep = 64
	// maxNesting bounds the subschemas in progress, and so ends a cycle of references.
	maxNesting = 8 * maxDepth
	// The library's work for one subschema grows with the nesting.
	nestingPerStep = 16
)

// walkPosition describes the subschemas in progress.
type walkPosition struct {
	nesting int
	// isInCondition is set below an "if". Nothing is evaluated there, so all evaluations cost at most what has been counted.
	isInCondition bool
}

// countSteps subtracts an upper bound of the work of checking value against s, which may be nil. It returns false
// once remaining is exhausted.
func countSteps(s *jsonschema.Schema, value any, position walkPosition, remaining *int) bool {
	if s == nil {
		return true
	}
	*remaining -= 1 + position.nesting/nestingPerStep + countOwnSteps(s, value)
	if *remaining < 0 || position.nesting > maxNesting || s.DynamicRef != nil || s.RecursiveRef != nil {
		return false
	}
	position.nesting++
	isWithinBudget := countSteps(s.If, value, walkPosition{position.nesting, true}, remaining)
	visit := func(child any, subschemas ...*jsonschema.Schema) {
		for _, subschema := range subschemas {
			isWithinBudget = isWithinBudget && countSteps(subschema, child, position, remaining)
		}
	}
	switch {
	case !isWithinBudget || s.If == nil || position.isInCondition || !hasParts(value):
		visit(value, s.Then, s.Else)
	case s.If.Validate(value) == nil: // to count both branches would be exponential in a recursive schema
		visit(value, s.Then)
	default:
		visit(value, s.Else)
	}
	visit(value, s.Ref, s.Not)
	visit(value, s.AllOf...)
	visit(value, s.AnyOf...)
	visit(value, s.OneOf...)
	switch value := value.(type) {
	case map[string]any:
		for name, member := range value {
			if *remaining -= len(name) / bytesPerStep; *remaining < 0 { // each lookup hashes it
				return false
			}
			visit(value, s.DependentSchemas[name], castSchema(s.Dependencies[name]))
			visit(member, s.UnevaluatedProperties)
			if declared := s.Properties[name]; declared != nil {
				visit(member, declared)
			} else {
				visit(member, castSchema(s.AdditionalProperties))
			}
			if s.PropertyNames != nil {
				visit(name, s.PropertyNames)
			}
			for namePattern, subschema := range s.PatternProperties {
				if *remaining -= countMatchSteps(namePattern, name); *remaining < 0 {
					return false
				}
				visit(member, subschema)
			}
		}
	case []any:
		positional, isPositional := s.Items.([]*jsonschema.Schema)
		if !isPositional {
			positional = s.PrefixItems
		}
		for i, element := range value {
			visit(element, s.Items2020, s.Contains, s.UnevaluatedItems, castSchema(s.Items), castSchema(s.AdditionalItems))
			if i < len(positional) {
				visit(element, positional[i])
			}
		}
	}
	return isWithinBudget
}

func hasParts(value any) bool {
	switch value.(type) {
	case map[string]any, []any:
		return true
	}
	return false
}

// castSchema returns nil for the other forms of a keyword.
func castSchema(keyword any) *jsonschema.Schema {
	s, _ := keyword.(*jsonschema.Schema)
	return s
}

// countOwnSteps counts the keywords of s that have no subschemas.
func countOwnSteps(s *jsonschema.Schema, value any) (steps int) {
	const lookupsPerStep = 8
	if s.Const != nil {
		steps += measureValue(*s.Const) + measureValue(value)
	}
	if s.Enum != nil {
		if _, isString := value.(string); isString {
			steps += len(s.Enum.Values) / lookupsPerStep
		} else {
			steps += measureValue(s.Enum.Values) + len(s.Enum.Values)*measureValue(value)
		}
	}
	switch value := value.(type) {
	case string:
		if steps += len(value) / bytesPerStep; s.Format != nil {
			steps += 1 + len(value)/lookupsPerStep
		}
		if s.Pattern != nil {
			steps += countMatchSteps(s.Pattern, value)
		}
	case json.Number:
		steps += measureValue(value)
	case map[string]any:
		lookupCount := len(value) + len(s.Required) + len(s.DependentSchemas)
		for _, names := range s.DependentRequired {
			lookupCount += 1 + len(names)
		}
		for _, dependency := range s.Dependencies {
			names, _ := dependency.([]string)
			lookupCount += 1 + len(names)
		}
		steps += lookupCount / 2
	case []any:
		if steps += len(value) / 2; hasUniqueItems(s) {
			steps += 2 * measureValue(value)
		}
	}
	return steps
}

// measureValue returns the steps of comparing value with an equal one.
func measureValue(value any) (steps int) {
	switch value := value.(type) {
	case string:
		steps = len(value) / bytesPerStep
	case json.Number: // it becomes a fraction
		if steps = 1 + len(value)/4; strings.ContainsAny(string(value), "eE") {
			steps += 16
		}
	case map[string]any:
		for name, member := range value {
			steps += len(name)/bytesPerStep + measureValue(member)
		}
	case []any:
		for _, element := range value {
			steps += measureValue(element)
		}
	}
	return steps + 1
}

func countMatchSteps(compiled jsonschema.Regexp, text string) int {
	const operationsPerStep = 32
	return 1 + (len(text)+1)*compiled.(*pattern).instructionCount/operationsPerStep //nolint:forcetypeassert // newPatternCompiler has made it
}

// countInstructions returns about the size of the program for parsed, without building that.
func countInstructions(parsed *syntax.Regexp) int {
	count := 1
	if parsed.Op == syntax.OpLiteral {
		count = len(parsed.Rune)
	}
	for _, part := range parsed.Sub {
		count += countInstructions(part)
	}
	if parsed.Op == syntax.OpRepeat {
		count *= max(parsed.Min, parsed.Max, 1)
	}
	return count
}
