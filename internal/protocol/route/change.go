package route

// HasChanged reports what TakeChange would.
func (t *Table) HasChanged() bool { return t.hasChanged }
