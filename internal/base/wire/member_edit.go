package wire

// NewMemberEdit returns an edit that turns previous into current. Each list has distinct keys.
func NewMemberEdit(previous, current []string) *MemberEdit {
	indexes := make(map[string]uint32, len(previous))
	for index, key := range previous {
		indexes[key] = uint32(index)
	}
	run := &MemberRun{}
	edit := &MemberEdit{Runs: []*MemberRun{run}}
	for _, key := range current {
		switch index, isKept := indexes[key]; {
		case !isKept:
			run.AddedKeys = append(run.AddedKeys, key)
		case index == run.KeptStart+run.KeptCount && len(run.AddedKeys) == 0:
			run.KeptCount++
		default:
			run = &MemberRun{KeptStart: index, KeptCount: 1}
			edit.Runs = append(edit.Runs, run)
		}
	}
	return edit
}

// Apply returns a new list. isValid is false if e names an index that previous lacks.
func (e *MemberEdit) Apply(previous []string) (current []string, isValid bool) {
	current = make([]string, 0, len(previous))
	for _, run := range e.Runs {
		start, end := int(run.KeptStart), int(run.KeptStart)+int(run.KeptCount)
		if end > len(previous) {
			return nil, false
		}
		current = append(append(current, previous[start:end]...), run.AddedKeys...)
	}
	return current, true
}
