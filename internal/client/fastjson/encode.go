package fastjson

import (
	"encoding/json"
	"math"
	"reflect"
	"strconv"
	"time"
	"unicode/utf8"
	"unsafe"
)

const initialOutputBytes = 256

// encoder's methods report false if encoding/json has to encode the whole value, usually for its error.
type encoder struct {
	output []byte
	depth  int
	// isAddressable tells whether encoding/json would call the pointer methods of the current value.
	isAddressable bool
}

// Marshal is json.Marshal.
func Marshal(value any) ([]byte, error) {
	reflected := reflect.ValueOf(value)
	if reflected.Kind() == reflect.Pointer && reflected.Type().Name() == "" {
		reflected = reflected.Elem()
	}
	if !reflected.IsValid() {
		return json.Marshal(value)
	}
	p := getPlan(reflected.Type())
	if p.kind == kindDelegated {
		return json.Marshal(value)
	}
	e := encoder{output: make([]byte, 0, initialOutputBytes), isAddressable: reflected.CanAddr()}
	if !e.isAddressable {
		copied := reflect.New(p.goType).Elem()
		copied.Set(reflected)
		reflected = copied
	}
	if !e.encodeValue(p, unsafe.Pointer(reflected.UnsafeAddr())) {
		return json.Marshal(value)
	}
	return e.output, nil
}

func (e *encoder) encodeValue(p *plan, source unsafe.Pointer) bool {
	switch p.kind {
	case kindString:
		if text := *(*string)(source); !needsEscapes(text) {
			e.output = append(append(append(e.output, '"'), text...), '"')
			return true
		}
	case kindInt:
		shift := 64 - 8*p.size
		e.output = strconv.AppendInt(e.output, int64(p.loadInteger(source))<<shift>>shift, 10)
		return true
	case kindUint:
		e.output = strconv.AppendUint(e.output, p.loadInteger(source), 10)
		return true
	case kindBool:
		e.output = strconv.AppendBool(e.output, *(*bool)(source))
		return true
	case kindFloat64:
		// Outside this range, encoding/json uses an exponent.
		if value := *(*float64)(source); value == 0 || math.Abs(value) >= 1e-6 && math.Abs(value) < 1e21 {
			e.output = strconv.AppendFloat(e.output, value, 'f', -1, 64)
			return true
		}
	case kindTime:
		output, err := (*time.Time)(source).AppendText(append(e.output, '"'))
		e.output = output
		e.output = append(e.output, '"')
		return err == nil
	case kindStruct:
		return e.encodeStruct(p, source)
	case kindPointer, kindSlice:
		return e.encodeIndirect(p, source)
	case kindDelegated:
	}
	return e.delegateValue(p, source)
}

func (e *encoder) delegateValue(p *plan, source unsafe.Pointer) bool {
	value := p.convertPointer(source)
	if !e.isAddressable {
		if value = value.Elem(); value.Kind() == reflect.Interface && value.NumMethod() > 0 {
			return false // the result can depend on the interface's type, which the conversion to any would drop
		}
	}
	encoded, err := json.Marshal(value.Interface())
	e.output = append(e.output, encoded...)
	return err == nil
}

// needsEscapes reports whether encoding/json would change any character of text.
func needsEscapes(text string) bool {
	offset := 0
	for ; offset+8 <= len(text); offset += 8 {
		word := loadWord(text, offset)
		angleBrackets, ampersands := (word|lowBits*2)^lowBits*'>', word^lowBits*'&'
		if (markSpecialBytes(word)|(angleBrackets-lowBits)|(ampersands-lowBits))&highBits != 0 {
			break
		}
	}
	for _, character := range text[offset:] {
		switch character {
		case '"', '\\', '<', '>', '&', '\u2028', '\u2029', utf8.RuneError:
			return true
		}
		if character < ' ' {
			return true
		}
	}
	return false
}

func (e *encoder) encodeStruct(p *plan, source unsafe.Pointer) bool {
	e.output = append(e.output, '{')
	for i := range p.fields {
		f := &p.fields[i]
		if value := unsafe.Add(source, f.offset); !f.isOmitted(value) {
			if e.output = append(e.output, f.prefix...); !e.encodeValue(f.plan, value) {
				return false
			}
			e.output = append(e.output, ',')
		}
	}
	e.closeList('}')
	return true
}

// closeList ends a list, each of whose items has been followed by a comma.
func (e *encoder) closeList(closing byte) {
	if last := len(e.output) - 1; e.output[last] == ',' {
		e.output[last] = closing
	} else {
		e.output = append(e.output, closing)
	}
}

func (f *field) isOmitted(value unsafe.Pointer) bool { return f.omitsEmpty && f.plan.isEmpty(value) }

// isEmpty implements the option omitempty.
func (p *plan) isEmpty(address unsafe.Pointer) bool {
	switch p.kind {
	case kindString:
		return *(*string)(address) == ""
	case kindBool, kindInt, kindUint:
		return p.loadInteger(address) == 0
	case kindSlice:
		return (*sliceHeader)(address).length == 0
	case kindPointer:
		return *(*unsafe.Pointer)(address) == nil
	default:
	}
	switch value := p.convertPointer(address).Elem(); value.Kind() {
	case reflect.Array, reflect.Map, reflect.Slice:
		return value.Len() == 0
	case reflect.Struct, reflect.Func, reflect.Chan, reflect.Complex64, reflect.Complex128, reflect.UnsafePointer:
		return false
	default:
		return value.IsZero()
	}
}

// encodeIndirect encodes a pointer or a slice.
func (e *encoder) encodeIndirect(p *plan, source unsafe.Pointer) (isEncoded bool) {
	data := *(*unsafe.Pointer)(source)
	if data == nil {
		e.output = append(e.output, "null"...)
		return true
	}
	inner := encoder{output: e.output, depth: e.depth + 1, isAddressable: true}
	if isEncoded = inner.depth <= maxDepth; p.kind == kindPointer {
		isEncoded = isEncoded && inner.encodeValue(p.element, data)
	} else {
		inner.output = append(inner.output, '[')
		for i := 0; isEncoded && i < (*sliceHeader)(source).length; i++ {
			isEncoded = inner.encodeValue(p.element, unsafe.Add(data, i*p.element.size))
			inner.output = append(inner.output, ',')
		}
		inner.closeList(']')
	}
	e.output = inner.output
	return isEncoded
}
