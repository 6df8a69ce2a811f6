package fastjson

import (
	"reflect"
	"unsafe"
)

// DecodeFlat decodes text into target, which is zero. It reports false unless text is a usual object, and T is a struct of
// only booleans, numbers and strings.
func DecodeFlat[T any](text []byte, target *T) bool {
	p, s := getPlan(reflect.TypeFor[T]()), newScanner(text)
	return p.isFlat && s.peekToken() == '{' && tryDecode(p, text, target)
}

// PatchFlat returns text with the fields of modified. baseline is the result of DecodeFlat. An unknown member stays, and so does
// that of an unchanged field, unless it is null and the field is not omitted. The result is nil if a field has no encoding.
func PatchFlat[T any](text []byte, baseline, modified *T) []byte {
	p, s := getPlan(reflect.TypeFor[T]()), newScanner(text)
	e := encoder{output: append(make([]byte, 0, len(text)+len(text)/8+16), '{'), isAddressable: true}
	var seen fieldSet
	s.beginList('{')
	for i, index := 0, -1; s.hasItem(i, '}'); i++ {
		var name string
		name, index, _ = s.scanMemberName(p, index+1, &seen)
		stored, memberStart := s.scanValue(), len(e.output)
		e.output = append(append(append(e.output, '"'), name...), '"', ':')
		if index < 0 || p.fields[index].keepsText(stored, unsafe.Pointer(baseline), unsafe.Pointer(modified)) {
			e.output = append(append(e.output, stored...), ',')
		} else if !e.finishMember(&p.fields[index], unsafe.Pointer(modified), memberStart) {
			return nil
		}
	}
	for index := range p.fields {
		if seen&(1<<index) != 0 {
			continue
		}
		memberStart := len(e.output)
		e.output = append(e.output, p.fields[index].prefix...)
		if !e.finishMember(&p.fields[index], unsafe.Pointer(modified), memberStart) {
			return nil
		}
	}
	e.closeList('}')
	return e.output
}

// keepsText reports whether stored stays as the text of f, given the structs at baseline and modified.
func (f *field) keepsText(stored []byte, baseline, modified unsafe.Pointer) bool {
	baseline, modified = unsafe.Add(baseline, f.offset), unsafe.Add(modified, f.offset)
	switch {
	case f.isOmitted(modified):
		return f.isOmitted(baseline)
	case stored[0] == 'n':
		return false
	case f.plan.kind == kindString:
		return *(*string)(baseline) == *(*string)(modified)
	}
	return f.plan.loadInteger(baseline) == f.plan.loadInteger(modified)
}

// finishMember appends the value of f in the struct at source or, if that is omitted, removes the name from memberStart on.
func (e *encoder) finishMember(f *field, source unsafe.Pointer, memberStart int) bool {
	value := unsafe.Add(source, f.offset)
	if f.isOmitted(value) {
		e.output = e.output[:memberStart]
		return true
	}
	isEncoded := e.encodeValue(f.plan, value)
	e.output = append(e.output, ',')
	return isEncoded
}
