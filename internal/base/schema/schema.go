// Package schema checks values against JSON Schemas, in a bounded number of steps. It reads no file and no URL.
package schema

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"regexp"
	"regexp/syntax"
	"slices"
	"strings"
	"sync"

	"github.com/santhosh-tekuri/jsonschema/v6"
	"github.com/santhosh-tekuri/jsonschema/v6/kind"
	"golang.org/x/text/language"
	"golang.org/x/text/message"
)

const (
	// MaxDocumentBytes bounds the Compact text of one schema.
	MaxDocumentBytes = 64 << 10
	// MaxValueSteps bounds the check of one value against one schema. A step is about one subschema on one part of the value.
	MaxValueSteps = 1_000_000
	// maxPatternInstructions bounds the compiled regular expressions of one schema.
	maxPatternInstructions = 100_000
)

// ErrTooManySteps ends a check before it exceeds its budget. The value may be valid.
var ErrTooManySteps = errors.New("the check needs too many steps")

// Violation is one reason why a value is invalid.
type Violation struct {
	Path    string // a JSON Pointer; "" is the whole value
	Message string
	// Summary is a cause without any part of the value.
	Summary string
}

// newViolation takes a text without any part of the value.
func newViolation(path, text string) *Violation { return &Violation{path, text, text} }

func (v *Violation) Error() string { return fmt.Sprintf("at %.200q: %s", v.Path, v.Message) }

// Schema is a compiled document. It is immutable.
type Schema struct {
	root *jsonschema.Schema
	// declaredNames has the names in any "properties", as tokens of a JSON Pointer.
	declaredNames map[string]bool
}

// strictDialect is draft 2020-12 without what would be ignored silently, such as a misspelt keyword, and without
// the references and formats whose cost countSteps cannot bound.
const strictDialect = `{
	"$dynamicAnchor": "meta", "$ref": "https://json-schema.org/draft/2020-12/schema",
	"properties": {
		"$ref": {"pattern": "^#"}, "$dynamicRef": false, "$recursiveRef": false,
		"format": {"enum": ["date-time", "date", "time", "duration", "email", "hostname", "ipv4", "ipv6", "uri", "uri-reference", "uuid", "json-pointer"]}
	},
	"patternProperties": {"^x-": true}, "unevaluatedProperties": false
}`

var getDialect = sync.OnceValue(func() *jsonschema.Schema {
	document, _ := decodeValue(strictDialect, new(MaxValueSteps))
	dialect, err := compileDocument(jsonschema.NewCompiler(), document)
	if err != nil {
		panic("the dialect of schemas is invalid: " + err.Error())
	}
	return dialect
})

// Compact removes the insignificant spaces of text, unless that is not JSON.
func Compact(text string) string {
	var compacted bytes.Buffer
	if json.Compact(&compacted, []byte(text)) != nil {
		return text
	}
	return compacted.String()
}

// Compile returns an error that is meant for the document's author if that is invalid.
func Compile(text string) (*Schema, error) { return compileText(text, refuseOtherDialects) }

// dialectMode is the treatment of a "$schema" that only 65449ab accepted.
type dialectMode int

const (
	refuseOtherDialects  dialectMode = iota
	replaceOtherDialects             // by draft 2020-12
	keepOtherDialects
)

// compileStored keeps other dialects only if the document has no meaning in draft 2020-12, because it would refuse every value.
func compileStored(text string) (*Schema, error) {
	compiled, err := compileText(text, replaceOtherDialects)
	if err != nil {
		return compileText(text, keepOtherDialects)
	}
	return compiled, nil
}

func compileText(text string, mode dialectMode) (*Schema, error) {
	if text = Compact(text); len(text) > MaxDocumentBytes {
		return nil, fmt.Errorf("the schema has %d bytes; the limit is %d", len(text), MaxDocumentBytes)
	}
	document, err := decodeValue(text, new(MaxValueSteps))
	if err == nil {
		err = checkDialect(document)
	}
	var root *jsonschema.Schema
	declaredNames := map[string]bool{}
	if err == nil {
		root, err = compileStrictly(document, declaredNames, mode)
	}
	for mode == replaceOtherDialects && errors.Is(err, errOtherDialect) {
		root, err = compileStrictly(document, declaredNames, mode)
	}
	if err == nil && !countSteps(root, nil, walkPosition{}, new(MaxValueSteps)) {
		err = errors.New("its references form a cycle, or expand to too many subschemas")
	}
	if err != nil {
		return nil, fmt.Errorf("the schema is invalid: %w", err)
	}
	return &Schema{root, declaredNames}, nil
}

func checkDialect(document any) error {
	return findViolation(getDialect().Validate(document), "the keyword is unknown or not supported")
}

var (
	draft7Pattern    = regexp.MustCompile(`^https?://json-schema\.org/draft-07/schema#?$`)
	draft2020Pattern = regexp.MustCompile(`^https?://json-schema\.org/(draft/2020-12/)?schema#?$`)

	errOtherDialect = errors.New(`"$schema" names neither draft 2020-12 nor, at the top level, draft-07`)
)

// compileStrictly takes a document that has passed checkDialect. It gives every subschema the rules of that dialect,
// because the library ignores the later keywords in an earlier draft, and lets "$ref" name any part of the document.
// Before it returns errOtherDialect, it removes at least one such "$schema" from document.
func compileStrictly(document any, declaredNames map[string]bool, mode dialectMode) (*jsonschema.Schema, error) {
	members, _ := document.(map[string]any)
	if draft, _ := members["$schema"].(string); draft7Pattern.MatchString(draft) {
		delete(members, "$schema")
	}
	compiler, sources := newPatternCompiler(), map[*jsonschema.Schema]map[string]any{}
	var targets []*jsonschema.Schema
	var hasOtherDialect bool
	visitSubschema := func(context *jsonschema.CompilerContext, source map[string]any) (extension jsonschema.SchemaExt, _ error) {
		s := context.Enqueue(nil)
		// A dialect such as meta/core has that draft's version, but only some of its keywords.
		dialect, isDeclared := source["$schema"].(string)
		if isDeclared && mode != keepOtherDialects && !draft2020Pattern.MatchString(dialect) && (s.DraftVersion != 2020 || !draft7Pattern.MatchString(dialect)) {
			delete(source, "$schema")
			hasOtherDialect = true
		}
		for name := range s.Properties {
			declaredNames[pointerEscaper.Replace(name)] = true
		}
		if sources[s] = source; s.Ref != nil {
			targets = append(targets, s.Ref)
		}
		if s.UniqueItems {
			s.UniqueItems, extension = false, uniqueItems{}
		}
		return extension, nil
	}
	compiler.RegisterVocabulary(&jsonschema.Vocabulary{URL: "qgraph:///vocabulary", Compile: visitSubschema})
	compiler.RegisterVocabulary(&jsonschema.Vocabulary{URL: "qgraph:///limits", Compile: compileLimits})
	compiler.AssertVocabs()
	root, err := compileDocument(compiler, document)
	if hasOtherDialect {
		return nil, errOtherDialect
	}
	for i := 0; i < len(targets) && err == nil; i++ {
		if source, isUnchecked := sources[targets[i]]; isUnchecked {
			delete(sources, targets[i])
			if err = checkDialect(source); err != nil {
				err = fmt.Errorf("in the target %q of a reference, %w", targets[i].Location, err)
			}
		}
	}
	return root, err
}

func compileLimits(context *jsonschema.CompilerContext, source map[string]any) (extension jsonschema.SchemaExt, _ error) {
	s := context.Enqueue(nil)
	if clampLimits(s, source); s.MinLength != nil || s.MaxLength != nil {
		s.MinLength, s.MaxLength, extension = nil, nil, lengthLimits{s.MinLength, s.MaxLength}
	}
	return extension, nil
}

// clampLimits corrects the limits of s that the library has truncated to an int. No value has that many parts.
func clampLimits(s *jsonschema.Schema, source map[string]any) {
	for keyword, limit := range map[string]*int{
		"minLength": s.MinLength, "maxLength": s.MaxLength, "minItems": s.MinItems, "maxItems": s.MaxItems,
		"minProperties": s.MinProperties, "maxProperties": s.MaxProperties, "minContains": s.MinContains, "maxContains": s.MaxContains,
	} {
		number, _ := source[keyword].(json.Number)
		if approximation, _ := number.Float64(); limit != nil && approximation >= math.MaxInt { // it is +Inf beyond the range
			*limit = math.MaxInt
		}
	}
}

// pattern is a regular expression whose match takes at most instructionCount operations per byte.
type pattern struct {
	*regexp.Regexp
	instructionCount int
	hasLoneSurrogate bool
}

// newPatternCompiler returns a compiler for one document, which checks formats and measures patterns.
func newPatternCompiler() *jsonschema.Compiler {
	compiler, patterns, instructionCount := jsonschema.NewCompiler(), map[string]*pattern{}, 0
	compiler.AssertFormat()
	registerFormats(compiler)
	compiler.UseRegexpEngine(func(text string) (jsonschema.Regexp, error) {
		if known := patterns[text]; known != nil {
			return known, nil
		}
		source := escapeLoneSurrogates(text)
		parsed, err := syntax.Parse(source, syntax.Perl)
		if err != nil { // 65449ab read each as U+FFFD, and so accepted a range that ends below its start
			source = strings.ToValidUTF8(text, "\uFFFD")
			parsed, err = syntax.Parse(source, syntax.Perl)
		}
		if err != nil {
			return nil, err
		}
		compiled := &pattern{instructionCount: countInstructions(parsed), hasLoneSurrogate: source != text}
		if instructionCount += compiled.instructionCount; instructionCount > maxPatternInstructions {
			return nil, fmt.Errorf("the patterns have over %d instructions", maxPatternInstructions)
		}
		compiled.Regexp, err = regexp.Compile(source)
		patterns[text] = compiled
		return compiled, err
	})
	return compiler
}

func compileDocument(compiler *jsonschema.Compiler, document any) (*jsonschema.Schema, error) {
	const location = "qgraph:///schema"
	compiler.UseLoader(jsonschema.SchemeURLLoader{}) // the default one reads files
	compiler.DefaultDraft(jsonschema.Draft2020)
	if err := compiler.AddResource(location, document); err != nil {
		return nil, err
	}
	return compiler.Compile(location)
}

// Check returns nil, a *Violation or ErrTooManySteps. It subtracts the steps that it takes from remainingSteps.
// A value that alone needs over MaxValueSteps is a violation.
func (s *Schema) Check(value string, remainingSteps *int) error {
	budget := min(*remainingSteps, MaxValueSteps)
	remaining := budget
	decoded, err := decodeValue(value, &remaining)
	if err == nil && !countSteps(s.root, decoded, walkPosition{}, &remaining) {
		err = ErrTooManySteps
	}
	switch *remainingSteps -= budget - remaining; {
	case errors.Is(err, ErrTooManySteps) && budget == MaxValueSteps:
		return newViolation("", fmt.Sprintf("its check would take over %d steps", MaxValueSteps))
	case err != nil:
		return err
	}
	return findViolation(s.root.Validate(decoded), "no value is allowed here")
}

var pointerEscaper = strings.NewReplacer("~", "~0", "/", "~1")

func formatPointer(path []string) string {
	var pointer strings.Builder
	for _, name := range path {
		pointer.WriteString("/" + pointerEscaper.Replace(name))
	}
	return pointer.String()
}

// summarizePath replaces each index, and each name that only the value has, by "*".
func (s *Schema) summarizePath(path string) string {
	tokens := strings.Split(path, "/")
	for i := 1; i < len(tokens); i++ {
		if !s.declaredNames[tokens[i]] {
			tokens[i] = "*"
		}
	}
	return strings.Join(tokens, "/")
}

// findViolation returns nil or the *Violation for a result of Validate. It selects the deepest cause, which in a failed
// "anyOf" belongs to the closest alternative. The library reports causes in the random order of maps, so ties go by their texts.
func findViolation(err error, falseSchemaMessage string) error {
	root, isInvalid := errors.AsType[*jsonschema.ValidationError](err)
	if !isInvalid {
		return err
	}
	var selected *jsonschema.ValidationError
	var visit func(*jsonschema.ValidationError)
	visit = func(e *jsonschema.ValidationError) {
		for _, cause := range e.Causes {
			visit(cause)
		}
		if len(e.Causes) == 0 && (selected == nil || compareCauses(e, selected) < 0) {
			selected = e
		}
	}
	visit(root)
	text := selected.ErrorKind.LocalizedString(message.NewPrinter(language.English))
	if text == "false schema" {
		text = falseSchemaMessage
	}
	violation := newViolation(formatPointer(selected.InstanceLocation), truncateText(text))
	switch selected.ErrorKind.(type) {
	case *kind.Type, *kind.Required, *kind.FalseSchema: // their texts are from the schema
	default:
		violation.Summary = "it does not fit"
		if keywords := selected.ErrorKind.KeywordPath(); len(keywords) > 0 {
			violation.Summary += fmt.Sprintf(" the keyword %q", keywords[0])
		}
	}
	return violation
}

func compareCauses(a, b *jsonschema.ValidationError) int {
	order := cmp.Or(len(b.InstanceLocation)-len(a.InstanceLocation), slices.Compare(a.InstanceLocation, b.InstanceLocation))
	if order != 0 {
		return order
	}
	return cmp.Or(strings.Compare(a.SchemaURL, b.SchemaURL), slices.Compare(a.ErrorKind.KeywordPath(), b.ErrorKind.KeywordPath()))
}
