package model

// Schema is a rule for values that is set and dropped at any time.
type Schema struct {
	// IsInvalid reports whether the rule refuses the value of body.
	IsInvalid func(body Body) bool
	// IsEnforced reports whether every shard had the rule at a lock point. Before that, a write may still commit.
	IsEnforced func(LockPoint) bool
}

// mayRefuse reports whether s, which may be nil, has to refuse t if that is committed, or otherwise may.
func (s *Schema) mayRefuse(t *Transaction, before, after []Object) bool {
	if s == nil || t.LockPoint != nil && !s.IsEnforced(*t.LockPoint) {
		return false
	}
	for key, object := range after {
		if object.Value != before[key].Value && s.IsInvalid(object.Body) {
			return true
		}
	}
	return false
}
