package wire

import "slices"

// ApplyRefEdits returns refs, which it modifies, with edits applied. It treats the references as a
// set, and keeps their order.
func ApplyRefEdits(refs []*Ref, edits []*RefEdit) []*Ref {
	type refID struct{ label, key string }
	isPresent := make(map[refID]bool, len(edits))
	for _, edit := range edits {
		isPresent[refID{edit.Ref.Label, edit.Ref.Key}] = !edit.Remove
	}
	isListed := make(map[refID]bool, len(edits))
	refs = slices.DeleteFunc(refs, func(ref *Ref) bool {
		present, isEdited := isPresent[refID{ref.Label, ref.Key}]
		if present {
			isListed[refID{ref.Label, ref.Key}] = true
		}
		return isEdited && !present
	})
	for _, edit := range edits {
		if id := (refID{edit.Ref.Label, edit.Ref.Key}); isPresent[id] && !isListed[id] {
			refs, isListed[id] = append(refs, edit.Ref), true
		}
	}
	return refs
}
