package fastjson

import (
	"encoding/json"
	"math"
	"reflect"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"
	"unsafe"
)

// Unmarshal is json.Unmarshal for a target that is the zero T.
func Unmarshal[T any](text []byte, target *T) error {
	if p := getPlan(reflect.TypeFor[T]()); p.kind != kindDelegated && tryDecode(p, text, target) {
		return nil
	}
	return json.Unmarshal(text, target)
}

// tryDecode reports whether the fast path has decoded text. If not, target is zero again.
func tryDecode[T any](p *plan, text []byte, target *T) bool {
	if s := newScanner(text); s.decodeValue(p, unsafe.Pointer(target)) && s.isAtEnd() {
		return true
	}
	*target = *new(T)
	return false
}

// decodeValue decodes the next value into the zero value at target.
func (s *scanner) decodeValue(p *plan, target unsafe.Pointer) bool {
	token := s.peekToken()
	if token == 'n' && p.kind != kindDelegated {
		return s.consumeLiteral("null")
	}
	switch p.kind {
	case kindString:
		return token == '"' && s.decodeString((*string)(target))
	case kindInt, kindUint:
		return s.decodeInteger(p, target)
	case kindStruct:
		return s.decodeStruct(p, target)
	case kindSlice:
		return s.decodeSlice(p, target)
	case kindBool:
		*(*bool)(target) = token == 't'
		return s.consumeLiteral("true") || s.consumeLiteral("false")
	case kindFloat64:
		value, err := strconv.ParseFloat(string(s.scanValue()), 64)
		*(*float64)(target) = value
		return err == nil
	case kindPointer:
		element := p.element.allocateValue()
		*(*unsafe.Pointer)(target) = element
		return s.decodeValue(p.element, element)
	case kindTime:
		return (*time.Time)(target).UnmarshalJSON(s.scanValue()) == nil
	default:
		return json.Unmarshal(s.scanValue(), p.convertPointer(target).Interface()) == nil
	}
}

func (s *scanner) decodeString(target *string) bool {
	start := s.offset
	content, isPlain, isValid := s.scanString()
	if isPlain || isValid && !strings.Contains(content, `\`) && utf8.ValidString(content) {
		*target = strings.Clone(content)
		return true
	}
	return isValid && json.Unmarshal(s.getTextFrom(start), target) == nil
}

// decodeInteger leaves a fraction or an exponent unconsumed, so that its caller fails.
func (s *scanner) decodeInteger(p *plan, target unsafe.Pointer) bool {
	const maxExactDigits = 19
	limit, isNegative := uint64(math.MaxUint64)>>(64-8*p.size), false
	if p.kind == kindInt {
		limit, isNegative = limit/2, s.consumeEither('-', '-')
	}
	count, magnitude := s.scanDigits()
	if count == 0 || count > maxExactDigits || magnitude > limit || count > 1 && s.text[s.offset-count] == '0' {
		return false
	}
	if isNegative {
		magnitude = -magnitude
	}
	p.storeInteger(target, magnitude)
	return true
}

func (s *scanner) decodeStruct(p *plan, target unsafe.Pointer) bool {
	var seen fieldSet
	isValid := s.beginList('{')
	for i, index := 0, -1; isValid && s.hasItem(i, '}'); i++ {
		if _, index, isValid = s.scanMemberName(p, index+1, &seen); index < 0 {
			isValid = s.skipValue()
		} else {
			isValid = isValid && s.decodeValue(p.fields[index].plan, unsafe.Add(target, p.fields[index].offset))
		}
	}
	return isValid && s.endList('}')
}

func (s *scanner) decodeSlice(p *plan, target unsafe.Pointer) bool {
	const minGrowth = 4
	slice, header := p.convertPointer(target).Elem(), (*sliceHeader)(target)
	isValid := s.beginList('[')
	for i := 0; isValid && s.hasItem(i, ']'); i++ {
		if i == header.capacity {
			slice.Grow(minGrowth)
		}
		header.length++
		isValid = s.decodeValue(p.element, unsafe.Add(header.data, i*p.element.size))
	}
	if header.length == 0 {
		slice.Set(reflect.MakeSlice(p.goType, 0, 0))
	}
	return isValid && s.endList(']')
}
