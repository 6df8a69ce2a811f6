package wire

// NewOverdueFailure refuses a request because an overdue attempt, which may still be decided soon, locks the objects with keys.
func NewOverdueFailure(keys []string) *Failure {
	return &Failure{Code: Code_CODE_RETRY, Message: "an object is locked by an attempt whose decision is overdue", StaleKeys: keys}
}

// ListOverdueKeys returns the keys that f, which may be nil, names as locked by an overdue or pending attempt.
func (f *Failure) ListOverdueKeys() []string {
	if code := f.GetCode(); code == Code_CODE_RETRY || code == Code_CODE_UNAVAILABLE {
		return f.StaleKeys
	}
	return nil
}
