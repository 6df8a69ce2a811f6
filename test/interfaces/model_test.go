package interfaces

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// counterValues is indexed by key and counter name.
type counterValues map[[2]string]int64

// model is a sequential store that applies each operation at once.
type model struct {
	objects         map[string]object
	counters        counterValues
	deltaSums       counterValues // of the current request
	idempotencyKeys map[string]bool
}

func newModel() *model {
	return &model{map[string]object{}, counterValues{}, nil, map[string]bool{}}
}

// expectation is the model's result of a request.
type expectation struct {
	result result
	// errorNames has the error of each failed check. An interface may report any of them.
	errorNames []string
	// hasHiddenFailure: a put or delete follows a failed operation on its key. The client libraries
	// document that this discards the check.
	hasHiddenFailure bool
}

func (m *model) applyRequest(request transaction) (expected expectation) {
	if m.idempotencyKeys[request.IdempotencyKey] {
		return expectation{result: result{IsReplayed: true}}
	}
	next := model{maps.Clone(m.objects), maps.Clone(m.counters), counterValues{}, m.idempotencyKeys}
	failedKeys := map[string]bool{}
	for _, s := range request.Steps {
		if errorNames := checkArguments(s); len(errorNames) > 0 {
			expected.errorNames = append(expected.errorNames, errorNames...)
			continue
		}
		if failedKeys[s.Key] && (s.Kind == "put" || s.Kind == "delete") {
			expected.hasHiddenFailure = true
		}
		if s.Kind == "add" && !next.applyAdd(s) {
			expected.errorNames, failedKeys[s.Key] = append(expected.errorNames, "bound"), true
		}
		stepOutput := next.applyStep(s)
		if expected.result.Outputs = append(expected.result.Outputs, stepOutput); stepOutput.Error != "" {
			expected.errorNames, failedKeys[s.Key] = append(expected.errorNames, stepOutput.Error), true
		}
	}
	if len(expected.errorNames) == 0 {
		*m = next
		m.idempotencyKeys[request.IdempotencyKey] = request.IdempotencyKey != ""
	}
	return expected
}

func checkArguments(s step) (errorNames []string) {
	keys := slices.Clone(s.Keys)
	if s.Kind != "getMany" && s.Kind != "traverse" && s.Query == nil {
		keys = append(keys, s.Key)
	}
	for _, ref := range s.Refs {
		keys = append(keys, ref.Key)
	}
	for _, key := range keys {
		if hasTag := strings.Contains(key, "{"); key == oversizedKey {
			errorNames = append(errorNames, "too_large")
		} else if key == "" || key[0] == 0 || s.Kind == "scan" && !hasTag || s.Kind == "setGroup" && hasTag {
			errorNames = append(errorNames, "invalid")
		}
	}
	return errorNames
}

// applyAdd reports whether the counter stays within its bounds, and it and the request's sum of deltas
// within int64.
func (m *model) applyAdd(s step) bool {
	name, isExact := [2]string{s.Key, s.Counter}, true
	for _, sums := range []counterValues{m.counters, m.deltaSums} {
		previous := sums[name]
		sums[name] += s.Delta
		isExact = isExact && (sums[name] < previous) == (s.Delta < 0)
	}
	return isExact && (s.Min == nil || m.counters[name] >= *s.Min) && (s.Max == nil || m.counters[name] <= *s.Max)
}

// applyStep does all but the arithmetic of an add.
func (m *model) applyStep(s step) output {
	switch s.Kind {
	case "getMany":
		return m.readObjects(s.Keys, 0)
	case "getCounter":
		return output{Counter: fmt.Sprint(m.counters[[2]string{s.Key, s.Counter}])}
	case "scan":
		isExcluded := func(key string) bool { return !strings.HasPrefix(key, s.Key) || key <= s.After }
		return m.readObjects(slices.DeleteFunc(slices.Sorted(maps.Keys(m.objects)), isExcluded), s.Limit)
	case "scanTwoPages":
		return m.applyStep(step{Kind: "scan", Key: s.Key, Limit: 2 * s.Limit})
	case "query", "count":
		return m.applyQuery(s)
	case "traverse":
		return m.readObjects(m.listReachedKeys(s), s.Limit)
	case "put":
		m.objects[s.Key] = object{Exists: true, Value: s.Value, Refs: s.Refs}
		return output{}
	case "delete":
		delete(m.objects, s.Key)
		for _, counter := range counterNames {
			delete(m.counters, [2]string{s.Key, counter})
			delete(m.deltaSums, [2]string{s.Key, counter})
		}
		return output{}
	}
	stored := m.objects[s.Key]
	switch {
	case !stored.Exists:
		return output{Error: "not_found"}
	case s.Kind == "get":
		return m.readObjects([]string{s.Key}, 0)
	case s.Kind == "removeRef":
		stored.Refs = slices.DeleteFunc(slices.Clone(stored.Refs), func(ref reference) bool { return ref == s.Refs[0] })
	case s.Kind == "addRef" && !slices.Contains(stored.Refs, s.Refs[0]):
		stored.Refs = slices.Concat(stored.Refs, s.Refs)
	}
	m.objects[s.Key] = stored
	return output{}
}

// readObjects returns the objects of the first limit keys, or of all if limit is 0.
func (m *model) readObjects(keys []string, limit int) (read output) {
	if limit > 0 {
		keys = keys[:min(limit, len(keys))]
	}
	for _, key := range keys {
		stored := m.objects[key]
		stored.Key = key
		read.Objects = append(read.Objects, stored)
	}
	return read
}

func (m *model) listReachedKeys(s step) (reached []string) {
	level := s.Keys
	for range s.Depth + 1 {
		var nextLevel []string
		for _, key := range level {
			if slices.Contains(reached, key) {
				continue
			}
			reached = append(reached, key)
			for _, ref := range m.objects[key].Refs {
				if len(s.Labels) == 0 || slices.Contains(s.Labels, ref.Label) {
					nextLevel = append(nextLevel, ref.Key)
				}
			}
		}
		level = nextLevel
	}
	return reached
}
