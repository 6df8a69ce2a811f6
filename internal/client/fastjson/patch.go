package fastjson

import (
	"bytes"
	"reflect"
	"unsafe"
)

// MergeFunction returns original with the differences between baseline and modified applied. Each argument, and
// the result, is nil for a value that is absent.
type MergeFunction func(original, baseline, modified []byte) ([]byte, error)

// DecodeForPatch decodes text into target, which is zero, and into an independent copy for Patch. It reports false
// unless T is a struct in which no type has its own encoding, no type is dynamic, and text is usual.
func DecodeForPatch[T any](text []byte, target, baseline *T) bool {
	p := getPlan(reflect.TypeFor[T]())
	if !p.isPatchable || !tryDecode(p, text, target) {
		return false
	}
	if p.hasIndirection() {
		return tryDecode(p, text, baseline)
	}
	*baseline = *target
	return true
}

func (p *plan) hasIndirection() bool {
	for i := range p.fields {
		if p.fields[i].plan.hasIndirection() {
			return true
		}
	}
	return p.element != nil
}

// Patch returns text with the fields replaced in which modified differs from baseline, the result of
// DecodeForPatch. It calls merge for a field that is neither a scalar nor a struct. It returns nil after an error.
func Patch[T any](text []byte, baseline, modified *T, merge MergeFunction) []byte {
	p := patcher{input: newScanner(text), merge: merge}
	p.encoder = encoder{output: make([]byte, 0, len(text)+len(text)/8+16), isAddressable: true}
	switch {
	case p.input.peekToken() != '{':
		return nil
	case !p.patchStruct(getPlan(reflect.TypeFor[T]()), unsafe.Pointer(baseline), unsafe.Pointer(modified)):
		return nil
	case p.changeCount == 0:
		return text
	}
	return p.output
}

// patcher copies a text that has been decoded before, and so is valid.
type patcher struct {
	encoder
	input       scanner
	merge       MergeFunction
	changeCount int
}

func (p *patcher) patchStruct(structure *plan, baseline, modified unsafe.Pointer) bool {
	var seen fieldSet
	p.input.beginList('{')
	p.output = append(p.output, '{')
	for i, index := 0, -1; p.input.hasItem(i, '}'); i++ {
		var name string
		name, index, _ = p.input.scanMemberName(structure, index+1, &seen)
		memberStart := len(p.output)
		p.output = append(append(append(p.output, '"'), name...), '"', ':')
		if index < 0 {
			p.output = append(p.output, p.input.scanValue()...)
		} else if !p.patchMember(&structure.fields[index], baseline, modified) {
			return false
		}
		p.endMember(memberStart)
	}
	for i := range structure.fields {
		if f, memberStart := &structure.fields[i], len(p.output); seen&(1<<i) == 0 {
			if p.output = append(p.output, f.prefix...); !p.patchValue(f, nil, baseline, modified) {
				return false
			}
			p.endMember(memberStart)
		}
	}
	p.closeList('}')
	return p.input.endList('}')
}

// endMember appends a comma, or removes the member from memberStart on if it has no value.
func (p *patcher) endMember(memberStart int) {
	if p.output[len(p.output)-1] == ':' {
		p.output = p.output[:memberStart]
	} else {
		p.output = append(p.output, ',')
	}
}

// patchMember is patchValue for the next value of the input.
func (p *patcher) patchMember(f *field, baseline, modified unsafe.Pointer) bool {
	if f.plan.kind != kindStruct || p.input.peekToken() != '{' {
		return p.patchValue(f, p.input.scanValue(), baseline, modified)
	}
	inputStart, outputStart, changeCount := p.input.offset, len(p.output), p.changeCount
	if !p.patchStruct(f.plan, unsafe.Add(baseline, f.offset), unsafe.Add(modified, f.offset)) {
		return false
	}
	if p.changeCount == changeCount { // keep its white space too
		p.output = append(p.output[:outputStart], p.input.getTextFrom(inputStart)...)
	}
	return true
}

// patchValue appends the new value, if any, of the field f of the structs at baseline and modified.
func (p *patcher) patchValue(f *field, original []byte, baseline, modified unsafe.Pointer) bool {
	baseline, modified = unsafe.Add(baseline, f.offset), unsafe.Add(modified, f.offset)
	var isEqual bool
	switch f.plan.kind {
	case kindString:
		isEqual = *(*string)(baseline) == *(*string)(modified)
	case kindBool, kindInt, kindUint, kindFloat64:
		isEqual = f.plan.loadInteger(baseline) == f.plan.loadInteger(modified)
	default:
		return p.mergeValue(f, original, baseline, modified)
	}
	if isEqual {
		p.output = append(p.output, original...)
		return true
	}
	p.changeCount++
	return f.isOmitted(modified) || p.encodeValue(f.plan, modified)
}

// mergeValue is patchValue for the fields at baseline and modified, which it compares by their encodings.
func (p *patcher) mergeValue(f *field, original []byte, baseline, modified unsafe.Pointer) bool {
	before, after := encoder{isAddressable: true}, encoder{isAddressable: true}
	if !f.isOmitted(baseline) && !before.encodeValue(f.plan, baseline) ||
		!f.isOmitted(modified) && !after.encodeValue(f.plan, modified) {
		return false
	}
	var err error
	if !bytes.Equal(before.output, after.output) {
		p.changeCount++
		original, err = p.merge(original, before.output, after.output)
	}
	p.output = append(p.output, original...)
	return err == nil
}
